package scenario

import (
	"time"

	"harbor/api"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/host/devnet"
	"harbor/internal/lab/burst"
	"harbor/internal/lab/fault"
	"harbor/internal/lab/netview"
)

var updateStorm = &Scenario{
	Name:            "update-storm",
	Summary:         "5,000 stake changes in one block and more in each, while relays are down for three minutes",
	sizes:           Sizes{Validators: 7, Consumers: 12, Duration: 3 * time.Minute, Size: 5000},
	leastValidators: 1,
	prepare: func(o *devnet.Options, sizes Sizes) {
		o.Accounts = max(o.Accounts, sizes.Size)
		o.Settings.TrustPeriod = min(max(chain.DurationOf(sizes.Duration/3), 3*chain.Second), o.Settings.UnbondingPeriod)
	},
	play: playUpdateStorm,
}

// catchUpBlocks is how many blocks a consumer may take to apply a backlog.
const catchUpBlocks = 3

func playUpdateStorm(s *stage) error {
	if err := s.startLoad(); err != nil {
		return err
	}
	if err := s.sleep(3 * time.Second); err != nil {
		return err
	}
	s.say("stopping every relay for %v", s.Duration)
	if err := s.inject((*fault.Devnet).StopRelays, fault.Selection{}); err != nil {
		return err
	}
	cut := time.Now()
	if err := storm(s); err != nil {
		return err
	}
	if err := s.sleep(time.Until(cut.Add(s.Duration))); err != nil {
		return err
	}
	stood, err := expectHalted(s)
	if err != nil {
		return err
	}
	if err := expectCatchUp(s, stood); err != nil {
		return err
	}
	end := time.Now()
	s.stopLoad()
	s.expectSteady("the provider kept its pace", []netview.Ledger{s.provider}, cut, end)
	return nil
}

// storm sends bursts of delegations until one lands in a single block. The honest load supplies the
// changes that follow.
func storm(s *stage) error {
	const attempts = 5
	largest := 0
	for attempt := 0; attempt < attempts && largest < s.Size; attempt++ {
		orders, err := burst.Delegations(s.plan, s.plan.Names(), s.Size, s.rng)
		if err != nil {
			return err
		}
		landing, err := burst.Send(s.ctx, s.provider.Ledger, orders, true)
		if err != nil {
			return err
		}
		s.result.Faults++
		largest = max(largest, landing.Largest)
	}
	s.expectPace(largest == s.Size, "%d of a burst of %d stake changes landed in one provider block", largest, s.Size)
	return nil
}

// expectHalted checks that no consumer has a block past its lease, and returns where each stands.
func expectHalted(s *stage) ([]*client.Status, error) {
	stood, halted := make([]*client.Status, len(s.consumers)), 0
	for i, consumer := range s.consumers {
		var err error
		if stood[i], err = consumer.Status(s.ctx); err != nil {
			return nil, err
		}
		if stood[i].State == api.StateHalted && stood[i].Time <= stood[i].LeaseEnd {
			halted++
		}
	}
	s.expect(halted == len(s.consumers), "%d of %d consumers halted with no block past their lease", halted, len(s.consumers))
	return stood, nil
}

func expectCatchUp(s *stage, stood []*client.Status) error {
	backlog, err := s.provider.Header(s.ctx, 0)
	if err != nil {
		return err
	}
	s.say("starting the relays")
	if err := s.mend((*fault.Devnet).StartRelays, fault.Selection{}); err != nil {
		return err
	}
	returned := chain.TimeOf(time.Now())
	var blocks uint64
	var resumed chain.Duration
	for i, consumer := range s.consumers {
		caughtUp, err := s.awaitFollowing(consumer, stood[i].Height+1, backlog.Header.Height)
		if err != nil {
			return err
		}
		busy, err := s.firstBlock(consumer.Name()+" saves transactions again", consumer, client.BlockRange{From: stood[i].Height + 1}, recoverWithin,
			func(b *client.Block) (bool, error) { return b.Header.TxCount > 0, nil })
		if err != nil {
			return err
		}
		blocks, resumed = max(blocks, caughtUp.Header.Height-stood[i].Height), max(resumed, busy.Header.Time.Since(returned))
	}
	s.expect(blocks <= catchUpBlocks, "every consumer applied a backlog of %d updates within %d blocks of its relay's return (bound: %d), and saved transactions again by itself within %v",
		backlog.Header.Log.Length-stood[0].Updates, blocks, catchUpBlocks, resumed)
	return nil
}
