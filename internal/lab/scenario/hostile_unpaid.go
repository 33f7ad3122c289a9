package scenario

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/apps/payments"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/crosschain/provider"
	"harbor/internal/host/devnet"
	"harbor/internal/lab/usage"
)

// unpaidTxs is how many transactions that pay nothing come after each block.
const unpaidTxs = 4000

// A volley is what a flood sends after one block: first something to one node, then the rest to all the others.
type volley struct{ first, rest []*chain.Tx }

// An unpaidFlood signs the volley of an account that holds funds, for the block of some time.
type unpaidFlood struct {
	funds uint64
	sign  func(pay func(amount uint64, expiry chain.Time) *chain.Tx, block chain.Time) volley
}

var (
	// Each account can pay one fee.
	brokeSenders = unpaidFlood{1, func(pay func(uint64, chain.Time) *chain.Tx, block chain.Time) volley {
		return volley{rest: manyOf(pay, block.Add(10*chain.Second))}
	}}
	// Each account could pay every fee, but another node is told to empty it.
	drainedSenders = unpaidFlood{2 * unpaidTxs, func(pay func(uint64, chain.Time) *chain.Tx, block chain.Time) volley {
		expiry := block.Add(10 * chain.Second)
		return volley{[]*chain.Tx{pay(2*unpaidTxs-1, expiry)}, manyOf(pay, expiry)}
	}}
	shortExpiries = unpaidFlood{2 * unpaidTxs, func(pay func(uint64, chain.Time) *chain.Tx, block chain.Time) volley {
		return volley{rest: manyOf(pay, block-100)}
	}}
)

func manyOf(pay func(uint64, chain.Time) *chain.Tx, expiry chain.Time) []*chain.Tx {
	txs := make([]*chain.Tx, unpaidTxs)
	for i := range txs {
		txs[i] = pay(1, expiry)
	}
	return txs
}

func (flood unpaidFlood) play(s *siege) error {
	if err := s.setFee(1); err != nil {
		return err
	}
	keys, err := s.fundAccounts(int(s.Duration.Seconds()), flood.funds)
	if err != nil {
		return err
	}
	newest, err := s.victim.Header(s.ctx, 0)
	if err != nil {
		return err
	}
	// They are signed before the calm, so that signing slows neither half of the comparison.
	const signingTime = 5 * time.Second
	start := newest.Header.Time.Add(chain.DurationOf((s.Duration + signingTime).Truncate(time.Second)))
	volleys := make([]volley, len(keys))
	for i, key := range keys {
		volleys[i] = flood.sign(func(amount uint64, expiry chain.Time) *chain.Tx {
			tx, failure := chain.SignTx(s.victim.Domain().Network, key, chain.TxBody{
				Ledger: s.victim.Record.ID, MaxFee: 1, Guard: chain.Guard{Expiry: expiry, Salt: s.rng.Uint32()},
				Operations: []chain.Operation{payments.Pay.With(payments.Payment{To: s.operators[0].Address(), Amount: amount})},
			})
			err = cmp.Or(err, failure)
			return tx
		}, start.Add(chain.Duration(i+1)*chain.Second))
	}
	if err := cmp.Or(err, s.sleep(time.Until(start.Std())-s.Duration)); err != nil {
		return err
	}
	before, err := s.ignoredMessages()
	if err := cmp.Or(err, s.expectUnharmed(func() error { return s.fire(volleys, start.Std()) })); err != nil {
		return err
	}
	after, err := s.ignoredMessages()
	s.expect(after == before, "validators passed over %.0f of each other's messages (due: none)", after-before)
	return cmp.Or(err, s.setFee(0))
}

// fire sends a volley soon after each second from start.
func (s *siege) fire(volleys []volley, start time.Time) error {
	connection := api.NewHTTPClient()
	defer connection.CloseIdleConnections()
	var accepted, sent atomic.Int64
	submit := func(url string, txs []*chain.Tx) {
		for batch := range slices.Chunk(txs, api.MaxBatch) {
			sent.Add(int64(len(batch)))
			// A node may hang up on such a caller.
			if progress, err := api.Dial(connection, url).Submit(s.ctx, &harborv1.SubmitRequest{Transactions: rawOf(batch)}); err == nil {
				accepted.Add(int64(len(progress.Accepted)))
			}
		}
	}
	var running sync.WaitGroup
	nodes := s.victim.Nodes()
	for i, v := range volleys {
		if s.sleep(time.Until(start.Add(time.Duration(i)*time.Second+150*time.Millisecond))) != nil {
			break
		}
		running.Go(func() {
			if len(v.first) > 0 {
				// It must reach the leader before the rest, or those would be saved and paid for.
				submit(nodes[0], v.first)
				time.Sleep(400 * time.Millisecond)
			}
			for _, url := range nodes[1:] {
				running.Go(func() { submit(url, v.rest) })
			}
		})
	}
	running.Wait()
	s.say("nodes took %d of the %d transactions that they were sent", accepted.Load(), sent.Load())
	return s.sleep(time.Second)
}

// setFee has the validators vote for a fee on the attacked ledger. It is in force within a few blocks.
func (s *siege) setFee(fee uint64) error {
	return s.pass(provider.Motion{Terms: &provider.TermsChange{Ledger: s.victim.Record.ID, Fee: &fee}})
}

// fundAccounts opens new accounts on the attacked ledger.
func (s *siege) fundAccounts(count int, funds uint64) (keys []chain.PrivateKey, _ error) {
	payer, err := s.home.Key(devnet.Users[0])
	txs := make([]*chain.Tx, count)
	for i := 0; i < count && err == nil; i++ {
		keys = append(keys, chain.NewPrivateKey())
		pay := payments.Pay.With(payments.Payment{To: keys[i].Address(), Amount: funds})
		txs[i], err = client.Sign(s.victim.Domain(), payer, client.Draft{Operations: []chain.Operation{pay}, MaxFee: 1})
	}
	if err == nil {
		_, err = s.awaitSuccess(send(s.victim, txs, client.SenderOptions{Persist: true}), recoverWithin)
	}
	return keys, err
}

// ignoredMessages is how many messages the attacked ledger's nodes have passed over, since their senders were in debt.
func (s *siege) ignoredMessages() (sum float64, _ error) {
	for _, url := range s.victim.Nodes() {
		count, err := usage.Metric(s.ctx, url, "harbor_peer_messages_ignored_total")
		if err != nil {
			return 0, err
		}
		sum += count
	}
	return sum, nil
}
