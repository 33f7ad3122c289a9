package scenario

import (
	"cmp"
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"harbor/chain"
	"harbor/client"
	"harbor/internal/crosschain/provider"
	"harbor/internal/host/devnet"
	"harbor/internal/lab/fault"
)

var downtime = &Scenario{
	Name:            "downtime",
	Summary:         "an absent validator is banned, or jailed and returns; a slow or restarted one is not punished",
	sizes:           Sizes{Validators: 7, Consumers: 12, Duration: 30 * time.Second},
	leastValidators: 5,
	prepare: func(o *devnet.Options, sizes Sizes) {
		o.Settings.DowntimeWindow = max(uint64(sizes.Duration.Seconds()), 10)
	},
	play: playDowntime,
}

func playDowntime(s *stage) error {
	banned, jailed := devnet.Name(s.Validators-1), devnet.Name(s.Validators-2)
	slow, restarted := devnet.Name(0), devnet.Name(1)
	if err := s.startLoad(banned); err != nil {
		return err
	}
	// The slow one drags for as long as the absent one takes to be punished, which is over a window.
	dragging, stopDragging := context.WithCancel(s.ctx)
	var dragger errgroup.Group
	s.result.Faults++
	dragger.Go(func() error { return drag(dragging, s, slow) })
	err := expectPunished(s, banned, provider.StatusBanned)
	stopDragging()
	if err := cmp.Or(err, dragger.Wait()); err != nil {
		return err
	}

	s.say("voting for jail, and restarting %s", restarted)
	if err := s.pass(provider.Motion{Settings: []provider.SettingChange{{Name: "downtime_outcome", Value: chain.OutcomeJail}}}); err != nil {
		return err
	}
	if err := s.inject((*fault.Devnet).Restart, of(restarted)); err != nil {
		return err
	}
	if err := expectPunished(s, jailed, provider.StatusJailed); err != nil {
		return err
	}
	if err := expectReturn(s, jailed); err != nil {
		return err
	}
	// A report that was late, or whose window began before the unjailing, would show within one more.
	if err := s.sleep(time.Duration(s.plan.Settings.DowntimeWindow+5) * time.Second); err != nil {
		return err
	}
	penalties, err := s.net.Penalties(s.ctx)
	s.expect(len(penalties) == 2, "there are %d penalties in all (due: 2), so %s, which was slow, and %s, which restarted, have none", len(penalties), slow, restarted)
	return err
}

// drag freezes a validator's nodes for most of the time, out of step with the blocks.
func drag(ctx context.Context, s *stage, name string) error {
	for ctx.Err() == nil {
		err := s.mend((*fault.Devnet).Pause, of(name))
		time.Sleep(470 * time.Millisecond)
		if err := cmp.Or(err, s.mend((*fault.Devnet).Resume, of(name))); err != nil {
			return err
		}
		time.Sleep(200 * time.Millisecond)
	}
	return nil
}

func expectPunished(s *stage, name, status string) error {
	scenes := s.consumers[:min(len(s.consumers), 4)]
	s.say("killing the nodes of %s on %d consumers", name, len(scenes))
	if err := s.inject((*fault.Devnet).Kill, of(name, scenes...)); err != nil {
		return err
	}
	v, err := s.awaitPenalty(name, true, 2*s.Duration+recoverWithin)
	if err != nil {
		return err
	}
	penalty := v.Penalties[0]
	s.expect(len(v.Penalties) == 1 && v.Status == status && penalty.Offence == provider.OffenceDowntime && penalty.Burned == penalty.Stake/10_000,
		"%s is %s (due: %s) with %d penalty, for %s: %d burned of %d", name, v.Status, status, len(v.Penalties), penalty.Offence, penalty.Burned, penalty.Stake)
	return s.mend((*fault.Devnet).Revive, of(name))
}

func expectReturn(s *stage, name string) error {
	if _, err := s.awaitWork(of(name)); err != nil {
		return err
	}
	unjailed, err := s.do(order(s.operators[s.Validators-2], provider.Unjail.With(provider.ValidatorName{Validator: name})))
	if err != nil {
		return err
	}
	for _, ledger := range s.ledgers {
		var parent *client.Block
		_, err := s.firstBlock(name+" signs on "+ledger.Name()+" again", ledger, client.BlockRange{From: ledger.Seen(), Body: true}, recoverWithin,
			func(b *client.Block) (attended bool, _ error) {
				if parent != nil && parent.Header.ProviderHeight >= unjailed {
					index, seated := parent.Signers.ByName(name)
					attended = seated && b.Body.Attendance.Has(index)
				}
				parent = b
				return attended, nil
			})
		if err != nil {
			return err
		}
	}
	v, err := s.validator(name)
	s.expect(v.Status == provider.StatusActive, "after its unjailing %s is %s, and signs on all %d ledgers", name, v.Status, len(s.consumers)+1)
	return err
}
