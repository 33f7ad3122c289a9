package scenario

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"harbor/api"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/crosschain/provider"
	"harbor/internal/host/devnet"
	"harbor/internal/host/supervisor"
	"harbor/internal/lab/figures"
	"harbor/internal/lab/load"
	"harbor/internal/lab/netview"
	"harbor/internal/lab/usage"
)

var overload = &Scenario{
	Name:    "overload",
	Summary: "one sender floods a consumer with more than it can take",
	// The first third is left out, since a node's record of ids and its caches are still filling.
	sizes:           Sizes{Validators: 4, Consumers: 1, Duration: 3 * chain.MaxTxLifetime.Std()},
	leastValidators: 4,
	prepare: func(o *devnet.Options, _ Sizes) {
		o.Settings.BlockInterval = overloadInterval
		o.Settings.TrustPeriod, o.Settings.UnbondingPeriod = 5*chain.Minute, 10*chain.Minute
	},
	play: playOverload,
}

const (
	// overloadInterval lowers a ledger's capacity until one machine can sign more.
	overloadInterval = 10 * chain.Second
	// overloadRate is five sixths of what the largest blocks hold, so it is the nodes' pools that must refuse.
	// At three times as much, a busy machine sends the flood after it has expired, and the ledger stays idle.
	overloadRate = 32_768.0
	// From the flood's second third to its last, the peak of resident memory and the mean heap may grow so much.
	// The heap is the steadier, and so shows a smaller leak.
	residentRisePercent = 15
	heapRisePercent     = 13
)

func playOverload(s *stage) error {
	victim, offender := s.consumers[0], devnet.Name(s.Validators-1)
	s.traffic.Drain = 4 * overloadInterval.Std()
	if err := s.startLoad(offender); err != nil {
		return err
	}
	heavy, err := s.home.Key(devnet.Users[0])
	if err != nil {
		return err
	}
	config := load.DefaultConfig()
	config.Seed, config.Duration, config.Lifetime, config.Drain, config.Impatient = s.Seed, s.Duration, 30*time.Second, 0, true
	config.Targets = []load.Target{{
		Ledger: victim.Ledger, Terms: victim.Record.Terms, Rate: overloadRate,
		Accounts: load.NewAccounts(1, func(int) chain.PrivateKey { return heavy }),
	}}
	s.say("flooding %s with %.0f transactions a second", victim.Name(), overloadRate)
	flood, err := load.Start(s.ctx, config)
	if err != nil {
		return err
	}
	s.result.Faults++
	from := time.Now()
	err = underFlood(s, victim, offender, from)
	flood.Stop()
	to, summary := time.Now(), flood.Wait()
	if err != nil {
		return err
	}
	s.stopLoad()
	judgeFlood(s, summary.Report(summary.Whole(), false).Ledgers[0], s.over(from, to).Ledger(victim.Name()))
	return nil
}

// underFlood watches memory, while a stake change and evidence try to get through.
func underFlood(s *stage, victim netview.Ledger, offender string, from time.Time) error {
	third := s.Duration / 3
	if err := s.sleep(third); err != nil {
		return err
	}
	nodes, err := s.faults.Nodes(s.ctx, on(victim))
	if err != nil {
		return err
	}
	var thirds [2]memory
	var watch errgroup.Group
	watch.Go(func() error {
		for elapsed := time.Since(from); elapsed < 3*third; elapsed = time.Since(from) {
			for _, node := range nodes {
				if err := thirds[elapsed/third-1].sample(s.ctx, node); err != nil {
					return fmt.Errorf("the memory of %s of %s cannot be read: %w", node.Ledger, node.Validator, err)
				}
			}
			if err := s.sleep(500 * time.Millisecond); err != nil {
				return err
			}
		}
		return nil
	})
	if err := cmp.Or(expectDeliveries(s, victim, offender), watch.Wait()); err != nil {
		return err
	}
	expectFlat := func(what string, before, after, percent uint64) {
		s.expectPace(after*100 <= before*(100+percent),
			"the nodes' %s was %d MiB in the flood's second third and %d MiB in its last (bound: %d%% more)", what, before>>20, after>>20, percent)
	}
	expectFlat("peak memory", thirds[0].peak, thirds[1].peak, residentRisePercent)
	expectFlat("mean heap", thirds[0].meanHeap(), thirds[1].meanHeap(), heapRisePercent)
	return nil
}

// memory sums up the samples of some nodes.
type memory struct{ peak, heaps, samples uint64 }

func (m *memory) sample(ctx context.Context, node supervisor.Node) error {
	_, resident, err := usage.Of(node.PID)
	if err != nil {
		return err
	}
	// The collector's goal is a multiple of what was live, so garbage does not move it.
	heap, err := usage.Metric(ctx, node.API, "go_memstats_next_gc_bytes")
	*m = memory{max(m.peak, resident), m.heaps + uint64(heap), m.samples + 1}
	return err
}

func (m *memory) meanHeap() uint64 { return m.heaps / max(m.samples, 1) }

func expectDeliveries(s *stage, victim netview.Ledger, offender string) error {
	staked, err := s.do(order(s.operators[0], provider.Delegate.With(provider.StakeChange{Validator: devnet.Name(0), Amount: 12_345})))
	if err != nil {
		return err
	}
	offence, err := s.faults.DoubleSign(s.ctx, offender, victim)
	if err != nil {
		return err
	}
	s.result.Faults++
	followed, err := s.awaitFollowing(victim, offence.Height, staked)
	if err != nil {
		return err
	}
	recorded, err := s.firstBlock("the evidence is in the outbox", victim, client.BlockRange{From: offence.Height}, recoverWithin,
		func(b *client.Block) (bool, error) { return b.Header.Log.Length > 0, nil })
	if err != nil {
		return err
	}
	packet, evidence := followed.Header.Height-offence.Height+1, recorded.Header.Height-offence.Height+1
	s.expectPace(max(packet, evidence) <= catchUpBlocks,
		"beside %d transactions a packet got in within %d blocks, and evidence within %d (bound: %d)", followed.Header.TxCount, packet, evidence, catchUpBlocks)
	return nil
}

func judgeFlood(s *stage, heavy, honest figures.LedgerReport) {
	interval := uint64(overloadInterval)
	s.expect(heavy.Refusals[api.RefusedPoolFull] > 0,
		"to the flood's %d transactions, nodes said %d times that their pool was full", heavy.Sent, heavy.Refusals[api.RefusedPoolFull])
	s.expectPace(honest.LongestGapMs <= interval*3/2, "blocks came at most %d ms apart (bound: %d)", honest.LongestGapMs, interval*3/2)
	s.expect(honest.Saved == honest.Sent, "%d of %d honest transactions were saved", honest.Saved, honest.Sent)
	s.expectPace(honest.P99Ms <= interval*5/2, "their p99 was %d ms, with a block every %d (bound: %d)", honest.P99Ms, interval, interval*5/2)
}
