package scenario

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/app"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/crosschain/provider"
	"harbor/internal/host/devnet"
	"harbor/internal/host/supervisor"
	"harbor/internal/lab/abuse"
	"harbor/internal/lab/fault"
)

const (
	repeatedTxs = 1024
	// admitWithin is how long a node without peers may go on saying that it is current.
	admitWithin = 10 * time.Second
)

// floodLinks aims at two validators, which a ledger of five cannot do without.
func floodLinks(flood abuse.LinkFlood) func(*siege) error {
	return func(s *siege) error {
		nodes, err := s.faults.Nodes(s.ctx, on(s.victim))
		if err != nil {
			return err
		}
		return s.expectUnharmed(func() error {
			ctx, cancel := context.WithTimeout(s.ctx, s.Duration)
			defer cancel()
			var made [2]int64
			var running sync.WaitGroup
			for i := range made {
				running.Go(func() { made[i] = flood.Run(ctx, s.victim.Domain(), nodes[i].Peer) })
			}
			running.Wait()
			s.expect(min(made[0], made[1]) > 0, "two validators got %v keyless links with %s", made, flood.Name)
			return s.ctx.Err()
		})
	}
}

func repeatAsFollower(s *siege) error { return s.repeatForward("") }

func repeatAsValidator(s *siege) error {
	last := s.Validators - 1
	name := devnet.Name(last)
	from, err := s.height(s.victim)
	if err != nil {
		return err
	}
	left, err := s.do(order(s.operators[last], provider.Undelegate.With(provider.StakeChange{Validator: name, Amount: s.plan.Stake(last) - 1})))
	if err != nil {
		return err
	}
	if _, err := s.awaitFollowing(s.victim, from, left); err != nil {
		return err
	}
	return s.repeatForward(name)
}

// repeatForward has payments saved, and then forwards them for ever. They outlive the step, so they never count as expired.
func (s *siege) repeatForward(validator string) error {
	txs, err := s.payments(devnet.Users[0], repeatedTxs, longestLifetime, afterNothing)
	if err != nil {
		return err
	}
	if _, err := s.awaitSuccess(send(s.victim, txs, client.SenderOptions{}), recoverWithin); err != nil {
		return err
	}
	return s.expectUnharmed(func() error {
		ctx, cancel := context.WithTimeout(s.ctx, s.Duration)
		defer cancel()
		sent, err := s.faults.RepeatForward(ctx, validator, s.victim, rawOf(txs))
		s.expect(sent > 0, "%s sent %d copies of a forward of %d saved payments", cmp.Or(validator, "a follower"), sent, len(txs))
		return err
	})
}

func cutOffNode(s *siege) error {
	alone, others := s.plan.Names()[:1], s.plan.Names()[1:]
	node, err := s.victimNode(alone[0])
	if err != nil {
		return err
	}
	s.result.Faults++
	if _, err := s.faults.Partition(s.ctx, [][]string{alone, others}, namesOf(s.victim)); err != nil {
		return err
	}
	if err := cmp.Or(s.expectCatchingUp(node), s.mend((*fault.Devnet).Heal, on(s.victim))); err != nil {
		return err
	}
	if _, err := s.awaitWork(on(s.victim)); err != nil {
		return err
	}
	code, err := s.readiness(node)
	used := s.useHonestly(node)
	s.expect(code == http.StatusOK && used == nil, "with its peers back, its /readyz says %d (due: 200), and it serves a caller%s", code, because(used))
	return err
}

// expectCatchingUp asks a node that is cut off about a payment that the others have saved since.
func (s *siege) expectCatchingUp(node supervisor.Node) error {
	began := time.Now()
	txs, err := s.payments(devnet.Users[0], 2, time.Minute, afterNothing)
	if err != nil {
		return err
	}
	admitted := s.await("the node says that it is not ready", admitWithin, func() (bool, error) {
		code, err := s.readiness(node)
		return code == http.StatusServiceUnavailable, err
	})
	s.expect(admitted == nil, "/readyz of a node without peers was asked for %d ms until it failed (bound: %v)%s", time.Since(began).Milliseconds(), admitWithin, because(admitted))
	receipt, err := s.victim.Send(s.ctx, txs[0])
	if err != nil {
		return err
	}
	stale := s.staleAnswers(node, receipt, txs[1])
	s.expect(len(stale) == 0, "%d of its calls answered as if it were current (due: none) %v", len(stale), stale)
	return nil
}

// staleAnswers names the calls in which a node does not say that it is catching up.
func (s *siege) staleAnswers(node supervisor.Node, missed *client.Receipt, fresh *chain.Tx) (stale []string) {
	connection := api.NewHTTPClient()
	defer connection.CloseIdleConnections()
	service := api.Dial(connection, node.API)
	check := func(call string, admits bool) {
		if !admits {
			stale = append(stale, call)
		}
	}
	unavailable := func(_ any, err error) bool { return connect.CodeOf(err) == connect.CodeUnavailable }
	balance := fmt.Sprintf(`{"account":%q}`, s.operators[0].Address())
	check("Query", unavailable(service.Query(s.ctx, &harborv1.QueryRequest{Name: app.Balance.Name(), RequestJson: balance})))
	check("GetTransaction", unavailable(service.GetTransaction(s.ctx, &harborv1.GetTransactionRequest{Id: missed.ID.String()})))
	check("GetHeader", unavailable(service.GetHeader(s.ctx, &harborv1.GetHeaderRequest{Height: missed.Height})))
	check("GetInbox", unavailable(service.GetInbox(s.ctx, &harborv1.GetInboxRequest{})))
	status, err := service.GetStatus(s.ctx, &harborv1.GetStatusRequest{})
	check("GetStatus", err == nil && !status.Node.CaughtUp)
	progress, err := service.Submit(s.ctx, &harborv1.SubmitRequest{Transactions: [][]byte{fresh.Raw}})
	check("Submit", err == nil && len(progress.Refusals) == 1 && progress.Refusals[0].Code == api.RefusedCatchingUp)
	return stale
}

func (s *siege) readiness(node supervisor.Node) (code int, _ error) {
	request, err := http.NewRequestWithContext(s.ctx, http.MethodGet, node.API+"/readyz", nil)
	if err != nil {
		return 0, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, err
	}
	return response.StatusCode, response.Body.Close()
}
