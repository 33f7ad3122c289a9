package audit

import (
	"fmt"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
)

// release checks that the horizon passes only heights that are an unbonding period old in time and in
// blocks, that every consumer has acknowledged and that no open penalty needs; that only stake which
// left at or below it is paid; and that no consumer stops counting before its time.
type release struct {
	counter
	book      *book
	timeline  *timeline
	assembly  *assembly
	penalties *penalties
	// ran is the sum of block_interval over the blocks up to each height.
	ran []chain.Duration
	// strictSince is the first block under chain.StrictRules, or 0.
	strictSince uint64
}

func (r *release) check(b *block) error {
	r.ran = append(r.ran, r.ran[b.Height-1]+r.timeline.moments[b.Height-1].settings.BlockInterval)
	if b.rules >= chain.AssetRules && *r.timeline.newest().settings != *r.timeline.moments[b.Height-1].settings {
		r.timeline.changes = append(r.timeline.changes, b.Height)
	}
	if r.strictSince == 0 && b.rules >= chain.StrictRules {
		r.strictSince = b.Height
	}
	if err := r.checkRetirements(b); err != nil {
		return err
	}
	if b.MaturedThrough != r.book.horizon {
		if err := r.checkHorizon(b); err != nil {
			return fmt.Errorf("the horizon went to %d, but %w", b.MaturedThrough, err)
		}
		r.book.advance(b.MaturedThrough)
	}
	for _, event := range b.ownEvents() {
		if event.Kind == provider.EventPayout {
			if err := r.checkPayout(event); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *release) checkHorizon(b *block) error {
	horizon := b.MaturedThrough
	at, err := r.timeline.at(horizon)
	switch {
	case err != nil:
		return err
	case horizon < r.book.horizon:
		return fmt.Errorf("it stood at %d", r.book.horizon)
	case b.Time.Since(at.time) < at.settings.UnbondingPeriod:
		return fmt.Errorf("that block is only %v old", b.Time.Since(at.time))
	case horizon > r.penalties.lowestOpen():
		return fmt.Errorf("a penalty on the stake of block %d is not settled", r.penalties.lowestOpen())
	}
	for height := r.book.horizon + 1; b.rules >= chain.AssetRules && height <= horizon; height++ {
		since := r.timeline.liableSince(height)
		period := r.timeline.longest(since, b.Height, func(s *chain.Settings) chain.Duration { return s.UnbondingPeriod })
		if age := min(b.Time.Since(r.timeline.moments[since].time), r.ran[b.Height]-r.ran[since]); age < period {
			return fmt.Errorf("block %d has had only %v of its %v, in time and in blocks", height, age, period)
		}
	}
	for _, c := range r.timeline.consumers {
		if c.isSecured(b.Height) && c.acknowledged < horizon {
			return fmt.Errorf("%s has acknowledged only %d", c.name, c.acknowledged)
		}
	}
	return nil
}

func (r *release) checkPayout(event chain.Event) error {
	v, err := r.book.named(event.Subject)
	if err != nil {
		return err
	}
	exits := v.exits[event.To]
	switch {
	case len(exits) == 0:
		return fmt.Errorf("%v was paid %d, and has no withdrawal from %s", event.To, event.Amount, v.Name)
	case exits[0].height > r.book.horizon:
		return fmt.Errorf("%v was paid for stake that left at height %d, above the horizon %d", event.To, exits[0].height, r.book.horizon)
	case exits[0].amount != event.Amount:
		return fmt.Errorf("%v was paid %d for a withdrawal of %d", event.To, event.Amount, exits[0].amount)
	}
	r.checked++
	r.book.total -= event.Amount
	return v.reduceExit(event.To, exits[0].height, event.Amount)
}

func (r *release) checkRetirements(b *block) error {
	for _, event := range b.ownEvents() {
		for id, c := range r.timeline.consumers {
			if c.name != event.Subject || !c.isSecured(b.Height) {
				continue
			}
			switch event.Kind {
			case provider.EventRetiring:
				settings := r.timeline.newest().settings
				if c.noticed = b.Height; !r.assembly.votedOut[id] && !r.hasPassed(c.acknowledged+1, settings.MaturityPeriod+settings.RetireAfter) {
					return fmt.Errorf("%s was given notice, though it was neither overdue nor voted out", c.name)
				}
			case provider.EventRetired:
				if c.retired = b.Height; c.noticed == 0 || !r.hasPassed(c.noticed, r.hold(c.noticed, b.Height)) {
					return fmt.Errorf("%s was retired before its last lease and its window for evidence had ended", c.name)
				}
			}
		}
	}
	return nil
}

// isStrict reports whether a wait began under chain.StrictRules.
func (r *release) isStrict(since uint64) bool { return r.strictSince > 0 && since >= r.strictSince }

// hold returns the least wait between a notice and a retirement. Under the strict rules each period counts at its longest in between.
func (r *release) hold(noticed, retired uint64) chain.Duration {
	if !r.isStrict(noticed) {
		retired = noticed
	}
	var trust, allowance, maturity chain.Duration
	for _, m := range r.timeline.moments[noticed : retired+1] {
		trust, allowance, maturity = max(trust, m.settings.TrustPeriod), max(allowance, m.settings.ClockAllowance), max(maturity, m.settings.MaturityPeriod)
	}
	return trust + allowance + maturity
}

// hasPassed reports whether a period has gone by since a provider block, in time and in blocks.
func (r *release) hasPassed(since uint64, period chain.Duration) bool {
	now, height := r.timeline.newest(), uint64(len(r.timeline.moments)-1)
	if since > height {
		return false
	}
	then := &r.timeline.moments[since]
	ran := r.ran[height]-r.ran[since] >= period
	counted := height-since >= min(blocksIn(period, then.settings), blocksIn(period, now.settings))
	// Older rules fixed a number of blocks. A wait that began under them may end under the strict ones.
	return now.time.Since(then.time) >= period && (r.strictSince > 0 && ran || !r.isStrict(since) && counted)
}
