package penalty

import (
	"fmt"
	"math/bits"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider/history"
	"harbor/internal/crosschain/provider/stake"
	"harbor/internal/crosschain/provider/validators"
)

const (
	// heightsPerBlock bounds the certificates that one key's evidence makes every node check in a block. It
	// is over 1, so an offender runs out of heights long before the horizon reaches the one that it fears.
	heightsPerBlock = 16
	// maxStages bounds the raises that a penalty lists. Version 2 of the rules could reach 146.
	maxStages = 160
)

// A docket is a penalty's proven heights and the sweeps that they still call for. Every penalty that
// version 3 of the rules has worked on has one.
type docket struct {
	Sweeper stake.Sweeper
	// Sweeps has at most the one that has begun, and one for all that was proven since.
	Sweeps    []sweep
	LastSweep uint64
	// Heights counts those proven, and Lately those of them that came in block LatelyAt.
	Heights, Lately, LatelyAt uint64
	// Heaviest is the stake behind the record's Proof, and Fixed whether the slash has been announced.
	Heaviest uint64
	Fixed    bool
	// Unlisted is what was burned under earlier rules.
	Unlisted uint64
}

type sweep struct {
	Number uint64
	// Start is the block in which it began, or the first in which it may.
	Start uint64
	Begun bool
	// Lowest is the lowest of its heights, and Heaviest the proof with the most stake.
	Lowest   uint64
	Heaviest Proof
	// Staged means that the penalty lists its state before this sweep, or had none.
	Staged bool
}

var dockets = app.NewMap[uint64, docket]("docket")

// Heights returns how many provider heights are proven, and Unlisted what was burned before holders'
// losses were kept.
func (r *Record) Heights(s app.State) (count, unlisted uint64) {
	if d, found := dockets.Get(s, r.Number); found {
		return d.Heights, d.Unlisted
	}
	return uint64(1 + len(r.Earlier(s))), r.Collection.Burned
}

// CheckRoom refuses evidence that a later block can take. Evidence in an outbox cannot wait, and has
// a bound of its own.
func CheckRoom(v *app.View, offender *validators.Record) error {
	if d, _ := dockets.Get(v, offender.DoubleSignPenalty); d.LatelyAt == v.Height && d.Lately >= heightsPerBlock {
		return fmt.Errorf("the block holds as much evidence against %s as it may", offender.Name)
	}
	return nil
}

// openDocket returns the penalty's docket, or begins one with all that was proven before. The caller
// stores it and the record.
func (r *Record) openDocket(c *app.Context) *docket {
	if d, found := dockets.Get(c, r.Number); found {
		return &d
	}
	d := &docket{
		Sweeper: stake.Sweeper{Penalty: r.Number, Fraction: r.Collection.Fraction},
		Fixed:   r.SlashHeight < c.Height, Unlisted: r.Collection.Burned,
	}
	latest, start, earlier := r.Proof, r.SlashHeight, r.Earlier(c)
	if r.Collection.Burned > 0 || len(earlier) > 0 {
		rest := r.openSequel(c)
		if last := len(earlier) - 1; last >= 0 && !d.Fixed {
			// The first sweep announces the raise that was about to be fixed.
			r.Proof, r.SlashHeight = earlier[last].proof(r.Offence), earlier[last].SlashHeight
			rest.Earlier, d.Fixed = earlier[:last], true
		}
		sequels.Set(c, r.Number, rest)
	}
	d.Heaviest = r.Stake
	for _, stage := range earlier {
		d.enter(c, r, new(stage.proof(r.Offence)), start)
	}
	d.enter(c, r, &latest, start)
	if start < c.Height && len(d.Sweeps) > 0 {
		// On their own, these heights give the shares that the holders have paid, to the unit.
		d.begin(c, r)
	}
	return d
}

// prove adds a height to the penalty.
func (r *Record) prove(c *app.Context, proof *Proof) {
	d := r.openDocket(c)
	d.enter(c, r, proof, c.Height+SlashDelay)
	if !d.Fixed {
		r.Proof = d.Sweeps[0].Heaviest
		d.Heaviest = r.Stake
	}
	r.Settled = false
	unsettled.Set(c, r.Number, struct{}{})
	d.save(c, r)
}

func (d *docket) save(c *app.Context, r *Record) {
	dockets.Set(c, r.Number, *d)
	r.save(c)
}

// enter gives a new height to the sweep that has not begun, or to a new one that may begin at start.
func (d *docket) enter(c *app.Context, r *Record, proof *Proof, start uint64) {
	height := proof.ProviderHeight
	if height < history.Horizon(c) || isMarked(c, r.Number, height) {
		return
	}
	if len(d.Sweeps) == 0 || d.Sweeps[len(d.Sweeps)-1].Begun {
		d.LastSweep++
		d.Sweeps = append(d.Sweeps, sweep{Number: d.LastSweep, Start: start, Lowest: height, Heaviest: *proof, Staged: !d.Fixed})
	}
	s := &d.Sweeps[len(d.Sweeps)-1]
	if s.Lowest = min(s.Lowest, height); proof.outweighs(&s.Heaviest) {
		s.Heaviest = *proof
	}
	if d.LatelyAt != c.Height {
		d.Lately, d.LatelyAt = 0, c.Height
	}
	d.Heights, d.Lately = d.Heights+1, d.Lately+1
	addMark(c, mark{r.Number, s.Number, height})
	c.Emit(chain.Event{Kind: EventProven, Subject: fmt.Sprintf("%s/%s/%d", r.Validator, r.Offence, height)})
}

// begin closes the first sweep to further heights.
func (d *docket) begin(c *app.Context, r *Record) {
	d.Sweeps[0].Begun, d.Sweeps[0].Start = true, c.Height
	c.Emit(chain.Event{Kind: EventSweep, Subject: r.Validator + "/" + r.Offence})
}

// sweep does this block's part of the first sweep, which has begun.
func (d *docket) sweep(c *app.Context, r *Record, budget *int) error {
	offender, s := validators.Get(c, r.Validator), &d.Sweeps[0]
	if rest, _ := sequels.Get(c, r.Number); rest.Tab.Unrecorded != nil {
		rest.Tab.Reckon(c, offender.Number, budget)
		sequels.Set(c, r.Number, rest)
	}
	takings, done := d.Sweeper.Sweep(c, offender, marked(c, r.Number, s.Number), marked(c, r.Number, everySweep), budget)
	d.announce(c, r, r.Collection.Burned+takings.Amount)
	r.Collection.Burned += takings.Amount
	if done {
		d.Sweeps = d.Sweeps[1:]
	}
	if r.Settled = len(d.Sweeps) == 0; r.Settled {
		unsettled.Delete(c, r.Number)
	}
	return takings.Burn()
}

// announce raises the record's stake to what is known of the sum of the peaks. No height has more stake
// than that sum, and neither has what was paid for heights that the horizon passed under earlier rules.
func (d *docket) announce(c *app.Context, r *Record, burned uint64) {
	s, before := &d.Sweeps[0], r.Amount()
	if known := max(d.Sweeper.Peaks, s.Heaviest.Stake, stakeBehind(burned, r.Collection.Fraction)); known > r.Stake {
		if !s.Staged {
			r.addStage(c)
			r.SlashHeight, s.Staged = c.Height, true
		}
		if s.Heaviest.Stake > d.Heaviest {
			r.Proof, d.Heaviest = s.Heaviest, s.Heaviest.Stake
		}
		r.Stake = known
	}
	if !d.Fixed {
		d.Fixed = true
		c.Emit(chain.Event{Kind: EventSlash, Amount: r.Amount(), Subject: r.Validator})
	} else if r.Amount() > before {
		c.Emit(chain.Event{Kind: EventRaise, Amount: r.Amount() - before, Subject: r.Validator})
	}
}

func (r *Record) addStage(c *app.Context) {
	rest, _ := sequels.Get(c, r.Number)
	if len(rest.Earlier) < maxStages {
		rest.Earlier = append(rest.Earlier, r.stage())
		sequels.Set(c, r.Number, rest)
	}
}

// stakeBehind returns the least stake of which a slash is that fraction.
func stakeBehind(slash uint64, fraction chain.Fraction) uint64 {
	if slash == 0 {
		return 0
	}
	high, low := bits.Mul64(slash, uint64(chain.Whole))
	quotient, remainder := bits.Div64(high, low, uint64(fraction))
	return quotient + min(remainder, 1)
}
