package scenario

import (
	"cmp"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"harbor/api"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/devnet"
	"harbor/internal/provider"
	"harbor/lab/figures"
	"harbor/lab/load"
	"harbor/lab/netview"
	"harbor/lab/usage"
)

var overload = &Scenario{
	Name:    "overload",
	Summary: "one sender floods a consumer with ten times what its blocks can hold",
	// A node remembers ids for so long, so its memory is compared only once they have filled up.
	sizes:           Sizes{Validators: 4, Consumers: 1, Duration: 3 * chain.MaxTxLifetime.Std()},
	leastValidators: 4,
	prepare: func(o *devnet.Options, _ Sizes) {
		o.Settings.BlockInterval = overloadInterval
		o.Settings.TrustPeriod, o.Settings.UnbondingPeriod = 5*chain.Minute, 10*chain.Minute
	},
	play: playOverload,
}

const (
	// overloadInterval lowers a ledger's capacity until one machine can sign ten times as much.
	overloadInterval = 10 * chain.Second
	overloadRate     = 10 * chain.MaxBlockTxs * float64(chain.Second) / float64(overloadInterval)
	// memoryRise is how much a node's peak memory may grow from the second third of the flood to the last.
	memoryRise = 1.25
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
	err = s.underFlood(victim, offender, from)
	flood.Stop()
	to, summary := time.Now(), flood.Wait()
	if err != nil {
		return err
	}
	s.stopLoad()
	s.judgeFlood(summary.Report(summary.Whole(), false).Ledgers[0], s.over(from, to).Ledger(victim.Name()))
	return nil
}

// underFlood watches memory, while a stake change and evidence try to get through.
func (s *stage) underFlood(victim netview.Ledger, offender string, from time.Time) error {
	third := s.Duration / 3
	if err := s.sleep(third); err != nil {
		return err
	}
	nodes, err := s.faults.Nodes(s.ctx, on(victim))
	if err != nil {
		return err
	}
	var peaks [2]uint64
	var watch errgroup.Group
	watch.Go(func() error {
		for elapsed := time.Since(from); elapsed < 3*third; elapsed = time.Since(from) {
			for _, node := range nodes {
				_, memory, err := usage.Of(node.PID)
				if err != nil {
					return fmt.Errorf("the memory of %s of %s cannot be read: %w", node.Ledger, node.Validator, err)
				}
				peaks[elapsed/third-1] = max(peaks[elapsed/third-1], memory)
			}
			if err := s.sleep(500 * time.Millisecond); err != nil {
				return err
			}
		}
		return nil
	})
	if err := cmp.Or(s.expectDeliveries(victim, offender), watch.Wait()); err != nil {
		return err
	}
	s.expectPace(float64(peaks[1]) <= memoryRise*float64(peaks[0]),
		"a node's peak memory was %d MiB in the flood's second third and %d MiB in its last (bound: 25%% more)", peaks[0]>>20, peaks[1]>>20)
	return nil
}

func (s *stage) expectDeliveries(victim netview.Ledger, offender string) error {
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

func (s *stage) judgeFlood(heavy, honest figures.LedgerReport) {
	interval := uint64(overloadInterval)
	s.expect(heavy.Refusals[api.RefusedPoolFull] > 0,
		"to the flood's %d transactions, nodes said %d times that their pool was full", heavy.Sent, heavy.Refusals[api.RefusedPoolFull])
	s.expectPace(honest.LongestGapMs <= interval*3/2, "blocks came at most %d ms apart (bound: %d)", honest.LongestGapMs, interval*3/2)
	s.expect(honest.Saved == honest.Sent, "%d of %d honest transactions were saved", honest.Saved, honest.Sent)
	s.expectPace(honest.P99Ms <= interval*5/2, "their p99 was %d ms, with a block every %d (bound: %d)", honest.P99Ms, interval, interval*5/2)
}
