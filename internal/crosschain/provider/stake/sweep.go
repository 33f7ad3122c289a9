package stake

import (
	"cmp"
	"iter"
	"slices"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider/validators"
)

const (
	// instalmentWeight bounds the holdings over which one charge is spread, at about 4,000 lots. A holder
	// with more pays from as many at a time, so that a block can end between two instalments.
	instalmentWeight = 500
	// maxPast bounds the past of a holding that sweep after sweep charges. Beyond it a charge is not
	// dated, so later evidence finds the burned funds gone since the last change that is.
	maxPast = 3 * MaxEntries
)

// A Loss is one holder's part in one penalty. It is kept for ever.
type Loss struct {
	// Peak is the most that it had bonded at any proven height, and Height such a height.
	Peak, Height uint64
	// Paid is less than Owed only during a sweep, or if other slashes left the holder too little.
	Owed, Paid uint64
}

type lossKey struct {
	Holder  chain.Address
	Penalty uint64
}

var losses = app.NewMap[lossKey, Loss]("loss")

// Losses yields a holder's parts in the penalties numbered from first on, oldest first.
func Losses(s app.State, holder chain.Address, first uint64) iter.Seq2[uint64, Loss] {
	return func(yield func(uint64, Loss) bool) {
		for key, loss := range losses.Within(s, lossKey{holder, first}, 1) {
			if !yield(key.Penalty, loss) {
				return
			}
		}
	}
}

// A Sweeper takes one penalty through the offender's holders, in order of address, as often as new
// heights are proven.
//
// A holder whose peak has risen adds the rise to Peaks, and owes what that adds to Fraction of Peaks. So
// the sum is rounded once, whatever the number of sweeps, and a holder whose peak stays owes nothing more.
type Sweeper struct {
	Penalty  uint64
	Fraction chain.Fraction
	Peaks    uint64
	// Next is the first address that this sweep has not finished with. That holder has already paid from
	// its redelegations to the validators numbered up to Followed.
	Next     chain.Address
	Followed validators.Number
}

// Sweep goes on while budget lasts. Peaks are raised to the stake at the fresh heights, which the horizon
// must not pass until it is done, and taken from any stake that was bonded at a proven one.
func (s *Sweeper) Sweep(c *app.Context, offender *validators.Record, fresh, proven Heights, budget *int) (_ *Takings, done bool) {
	t := newTakings(c, offender, proven, budget)
	for key, h := range holdings.Within(c, holdingKey{offender.Number, s.Next}, 1) {
		if key.Holder != s.Next {
			s.Next, s.Followed = key.Holder, 0
		}
		for {
			if *budget <= 0 {
				return t, false
			}
			*budget -= h.weight()
			if s.visit(t, key, h, fresh) {
				break
			}
			h, _ = holdings.Get(c, key)
		}
	}
	s.Next, s.Followed = chain.Address{}, 0
	return t, true
}

// visit takes one instalment from a holder, and reports whether that was its last.
func (s *Sweeper) visit(t *Takings, key holdingKey, h holding, fresh Heights) (last bool) {
	peak, height := h.peak(fresh)
	if peak == 0 {
		return true
	}
	stored, found := losses.Get(t.c, lossKey{key.Holder, s.Penalty})
	loss := stored
	if !found {
		// The holder may have paid under earlier rules.
		loss.Paid, _ = payments.Get(t.c, paymentKey{s.Penalty, key.Holder})
	}
	if peak > loss.Peak {
		before := s.Fraction.Of(s.Peaks)
		s.Peaks += peak - loss.Peak
		loss.Peak, loss.Height, loss.Owed = peak, height, loss.Owed+s.Fraction.Of(s.Peaks)-before
	}
	last = true
	if loss.Paid < loss.Owed {
		var instalment trail
		instalment, last = s.trace(t, editOf(key, h, t.horizon))
		loss.Paid += t.charge(instalment, loss.Owed-loss.Paid)
	}
	if loss != stored {
		losses.Set(t.c, lossKey{key.Holder, s.Penalty}, loss)
	}
	return last || loss.Paid >= loss.Owed
}

// trace finds the lots of the next instalment. One that does not meet the debt empties them all, so
// between blocks the holder has nothing liable to move to where the sweep has already been.
func (s *Sweeper) trace(t *Takings, own *edit) (_ trail, last bool) {
	found, weight := t.begin(own), 0
	last = true
	for _, m := range slices.SortedFunc(slices.Values(own.Moves), func(a, b move) int { return cmp.Compare(a.To, b.To) }) {
		if m.To <= s.Followed {
			continue
		}
		if weight >= instalmentWeight {
			last = false
			break
		}
		weight, s.Followed = weight+t.follow(&found, m), m.To
	}
	for _, e := range found.edits {
		e.undated = len(e.Past) >= maxPast
	}
	return found, last
}

// peak returns the most that was bonded after any of some heights, and the first at which it was.
func (h *holding) peak(heights Heights) (most, at uint64) {
	var from uint64
	weigh := func(amount, until uint64) {
		if amount > most {
			if height, found := heights(from, until); found {
				most, at = amount, height
			}
		}
		from = until
	}
	for _, c := range h.Past {
		weigh(c.Before, c.Height)
	}
	weigh(h.bonded(), never)
	return most, at
}
