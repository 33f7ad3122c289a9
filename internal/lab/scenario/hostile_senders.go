package scenario

import (
	"cmp"
	"slices"
	"time"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/host/devnet"
	"harbor/internal/lab/fault"
)

const (
	parkedTxs  = 32_768
	chainedTxs = 36_000
	// The chain is sent during an outage, and must be saved within chainWithin of its end.
	outage      = 12 * time.Second
	chainWithin = 15 * time.Second
)

func parkBehindAfter(s *siege) error {
	// They are signed before the calm, so that signing slows neither half of the comparison.
	lifetime := min(2*s.Duration+10*time.Second, longestLifetime)
	unsent, err := s.payments(devnet.Users[0], 1, lifetime, afterNothing)
	if err != nil {
		return err
	}
	parked, err := s.payments(devnet.Users[0], parkedTxs, lifetime, func([]*chain.Tx) *chain.TxID { return &unsent[0].ID })
	if err != nil {
		return err
	}
	err = s.expectUnharmed(func() error {
		end := time.Now().Add(s.Duration)
		return cmp.Or(s.park(parked), s.expectHonestAfter(end))
	})
	// The next step starts with empty pools.
	return cmp.Or(err, s.sleep(time.Until(parked[len(parked)-1].ID.Expiry().Std())))
}

// park hands transactions to every node, and awaits none.
func (s *siege) park(txs []*chain.Tx) error {
	connection := api.NewHTTPClient()
	defer connection.CloseIdleConnections()
	nodes, accepted := s.victim.Nodes(), 0
	for batch := range slices.Chunk(txs, api.MaxBatch) {
		for _, url := range nodes {
			progress, err := api.Dial(connection, url).Submit(s.ctx, &harborv1.SubmitRequest{Transactions: rawOf(batch)})
			if err != nil {
				return err
			}
			accepted += len(progress.Accepted)
		}
	}
	s.say("a node took on average %d of %d transactions that follow one that never comes", accepted/len(nodes), len(txs))
	return nil
}

// expectHonestAfter has another user send pairs of payments, of which the second follows the first.
func (s *siege) expectHonestAfter(until time.Time) error {
	var sent, saved int
	var first error
	for more := true; more; more = first == nil && time.Now().Before(until) {
		pair, err := s.payments(devnet.Users[1], 2, time.Minute, afterTheLast)
		if err != nil {
			return err
		}
		var count int
		count, first = s.awaitSuccess(send(s.victim, pair, client.SenderOptions{}), s.Duration)
		sent, saved = sent+len(pair), saved+count
	}
	s.expect(saved == sent, "%d of another user's %d payments with `after` were saved%s", saved, sent, because(first))
	return nil
}

func chainAcrossOutage(s *siege) error {
	txs, err := s.payments(devnet.Users[2], chainedTxs, client.DefaultLifetime, afterTheLast)
	if err != nil {
		return err
	}
	if err := s.inject((*fault.Devnet).Kill, on(s.victim)); err != nil {
		return err
	}
	down := time.Now()
	out := send(s.victim, txs, client.SenderOptions{Persist: true})
	if err := cmp.Or(s.sleep(outage-time.Since(down)), s.mend((*fault.Devnet).Revive, on(s.victim))); err != nil {
		out.Close()
		return err
	}
	back := time.Now()
	saved, err := s.awaitSuccess(out, recoverWithin)
	took := time.Since(back).Round(100 * time.Millisecond)
	s.expect(saved == len(txs), "%d of a chain of %d payments were saved after an outage of %v%s", saved, len(txs), outage, because(err))
	s.expectPace(took <= chainWithin, "the last had its outcome %v after the nodes were started (bound: %v)", took, chainWithin)
	return nil
}
