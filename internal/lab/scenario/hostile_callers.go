package scenario

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"time"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/app"
	"harbor/internal/host/devnet"
	"harbor/internal/host/supervisor"
	"harbor/internal/lab/abuse"
	"harbor/internal/lab/fault"
	"harbor/internal/lab/usage"
)

const (
	maxNodeMemory = 300 << 20
	// abandonMemory ends a flood early, to spare the machine a node that has no bound at all.
	abandonMemory = 10 * maxNodeMemory
)

func floodAPI(s *siege) error {
	// The blocks must hold enough to fill a page.
	if err := s.sleep(s.Duration / 2); err != nil {
		return err
	}
	node, err := s.victimNode(devnet.Name(0))
	if err != nil {
		return err
	}
	turns := []time.Time{time.Now()}
	for _, flood := range abuse.Floods {
		if err := s.underAbuse(flood, node, s.Duration/2, apiAddress(node)); err != nil {
			return err
		}
		turns = append(turns, time.Now())
	}
	s.stopLoad()
	for i, flood := range abuse.Floods {
		s.say("under %s the honest load's p99 was %d ms", flood.Name, s.over(turns[i], turns[i+1]).Ledger(s.victim.Name()).P99Ms)
	}
	return nil
}

func holdIdleConnections(s *siege) error {
	target := of(devnet.Name(1), s.victim)
	if err := s.inject((*fault.Devnet).LimitFiles, target); err != nil {
		return err
	}
	if _, err := s.awaitWork(target); err != nil {
		return err
	}
	node, err := s.victimNode(devnet.Name(1))
	if err != nil {
		return err
	}
	if err := s.underAbuse(abuse.IdleConnections, node, s.Duration, apiAddress(node), node.Peer); err != nil {
		return err
	}
	after, err := s.victimNode(devnet.Name(1))
	s.expect(after.PID == node.PID, "under a limit of %d files, the node ended %d times (due: never)", fault.UsualFileLimit, after.Crashes-node.Crashes)
	return err
}

func apiAddress(node supervisor.Node) string { return strings.TrimPrefix(node.API, "http://") }

// underAbuse floods some ports of a node, and meanwhile watches its memory and uses it as an honest
// caller on the flood's own host.
func (s *siege) underAbuse(flood abuse.Flood, node supervisor.Node, span time.Duration, addresses ...string) error {
	ctx, cancel := context.WithTimeout(s.ctx, span)
	var running sync.WaitGroup
	s.result.Faults++
	for _, address := range addresses {
		running.Go(func() { flood.Run(ctx, address) })
	}
	var tried, served int
	var slowest time.Duration
	var refused error
	running.Go(func() {
		for ; ctx.Err() == nil && s.sleep(200*time.Millisecond) == nil; tried++ {
			began := time.Now()
			if err := s.useHonestly(node); err != nil {
				refused = err
			} else {
				served, slowest = served+1, max(slowest, time.Since(began))
			}
		}
	})
	var peak, resident uint64
	var err error
	for ; ctx.Err() == nil && err == nil && peak < abandonMemory; time.Sleep(20 * time.Millisecond) {
		_, resident, err = usage.Of(node.PID)
		peak = max(peak, resident)
	}
	cancel()
	running.Wait()
	if err != nil {
		s.expect(false, "under %s the node has ended, or its memory cannot be read: %v", flood.Name, err)
		return s.ctx.Err()
	}
	s.expect(peak < maxNodeMemory, "under %s the node had at most %d MiB (bound: %d)", flood.Name, peak>>20, maxNodeMemory>>20)
	s.expect(refused == nil, "beside them %d of %d honest callers were served, within %d ms%s", served, tried, slowest.Milliseconds(), because(refused))
	return s.ctx.Err()
}

func because(err error) string {
	if err == nil {
		return ""
	}
	return " (" + err.Error() + ")"
}

// useHonestly connects afresh, has a payment saved and reads the state, through one node and with no second try.
func (s *siege) useHonestly(node supervisor.Node) error {
	ctx, cancel := context.WithTimeout(s.ctx, api.MaxWait)
	defer cancel()
	txs, err := s.payments(devnet.Users[1], 1, time.Minute, afterNothing)
	if err != nil {
		return err
	}
	connection := api.NewHTTPClient()
	defer connection.CloseIdleConnections()
	service := api.Dial(connection, node.API)
	progress, err := service.Submit(ctx, &harborv1.SubmitRequest{Transactions: rawOf(txs), WaitMs: 20_000})
	if err != nil {
		return err
	}
	if len(progress.Receipts) == 0 {
		return fmt.Errorf("a payment got no receipt, and the refusals %v", progress.Refusals)
	}
	_, err = service.Query(ctx, &harborv1.QueryRequest{Name: app.Supply.Name(), RequestJson: "{}"})
	return err
}
