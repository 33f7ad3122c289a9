// Package penalty turns any number of proofs of an offence into one ban and one slash.
//
// A penalty records the provider heights that are proven (heights.go), and each holder pays on the most
// that it held at any of them. A sweep through the holders serves every height that was proven before it
// began (docket.go). Versions 1 and 2 of the rules charged the stake of one height, and blocks under them
// still replay (raise.go).
package penalty

import (
	"fmt"
	"iter"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider/history"
	"harbor/internal/crosschain/provider/stake"
	"harbor/internal/crosschain/provider/validators"
	"harbor/internal/ledger"
)

// The offences. Each is also the kind of the event that marks its first proof.
const (
	DoubleSign = "double_sign"
	Downtime   = "downtime"
)

// The other kinds of event. The Subject of all of them is the validator.
const (
	EventBan    = "ban"
	EventJail   = "jail"
	EventUnjail = "unjail"
	// EventSlash gives the amount, in the block that fixes it.
	EventSlash = "slash"
	// EventRaise gives a rise in the amount. Under version 2 of the rules, an EventGraver came SlashDelay blocks before.
	EventRaise  = "slash_raised"
	EventGraver = "graver_offence"
)

// EventProven marks each height that a penalty records, with the Subject "validator/offence/height".
// EventSweep, with "validator/offence", marks the start of a sweep for those so far.
const (
	EventProven = "offence_proven"
	EventSweep  = "sweep"
)

// SlashDelay is how many blocks a sweep waits after its first proof, so that one sweep serves a whole flood.
const SlashDelay = 5

// maxRecent caps a validator's penalties above the horizon, by keeping it in jail. Each slash adds
// an entry to the holdings that it charges, and that cannot be refused at the time.
const maxRecent = 32

// ErrUnsettled refuses what must wait for a validator's penalty.
var ErrUnsettled = app.NewFailure("penalty_being_settled")

// A Proof is an offence and the stake that backed it.
type Proof struct {
	Offence        string
	Ledger         chain.LedgerID
	Height         uint64
	ProviderHeight uint64
	Stake          uint64
	// Votes are the two that conflict. Downtime has none.
	Votes []chain.Vote
}

func (p *Proof) outweighs(other *Proof) bool {
	return p.Stake > other.Stake || p.Stake == other.Stake && p.ProviderHeight < other.ProviderHeight
}

// A Record is one penalty. It is kept for ever.
type Record struct {
	// Number counts the network's penalties from 1.
	Number    uint64
	Validator string
	// Proof is the one with the most stake. Its Stake grows to the sum of the holders' peaks.
	Proof
	// SlashHeight is the block that fixes the slash, or its latest raise.
	SlashHeight uint64
	Collection  stake.Collection
	Settled     bool
}

// The keys are inverted, so that the newest comes first.
type ofValidator struct {
	Validator      string
	InvertedNumber uint64
}

var (
	records     = app.NewMap[uint64, Record]("penalty")
	byValidator = app.NewMap[ofValidator, struct{}]("penalty-of")
	count       = app.NewCell[uint64]("penalty-count")
)

// Get returns a penalty that exists.
func Get(s app.State, number uint64) Record {
	r, _ := records.Get(s, ^number)
	return r
}

func (r *Record) save(c *app.Context) { records.Set(c, ^r.Number, *r) }

// Amount returns the slash.
func (r *Record) Amount() uint64 { return r.Collection.Fraction.Of(r.Stake) }

// Newest yields the penalties numbered up to last, newest first.
func Newest(s app.State, last uint64) iter.Seq[Record] {
	return func(yield func(Record) bool) {
		for _, r := range records.From(s, ^last) {
			if !yield(r) {
				return
			}
		}
	}
}

// Against returns a validator's newest penalties, up to limit, newest first.
func Against(s app.State, validator string, limit int) (found []Record) {
	for key := range byValidator.Within(s, ofValidator{Validator: validator}, 1) {
		if found = append(found, Get(s, ^key.InvertedNumber)); len(found) == limit {
			break
		}
	}
	return found
}

func answered(v *validators.Record, offence string) *uint64 {
	if offence == DoubleSign {
		return &v.DoubleSignPenalty
	}
	return &v.DowntimePenalty
}

// Weigh returns ledger.ErrRedundant if the proof, were it genuine, would change nothing, and
// history.ErrTooOld if only a penalty has kept the horizon from passing it.
func Weigh(c *app.View, v *validators.Record, proof *Proof, settings *chain.Settings) error {
	number := *answered(v, proof.Offence)
	if number == 0 {
		if proof.Offence == Downtime && v.Banned && (awaitedSweep(c, v) > 0 || !outweighsBan(c, v, settings.DowntimeSlash.Of(proof.Stake))) {
			return ErrExcused
		}
		return nil
	}
	return new(Get(c, number)).weigh(c, v, proof)
}

func (r *Record) weigh(c *app.View, v *validators.Record, proof *Proof) error {
	if !r.isNew(c, v, proof) {
		return fmt.Errorf("%w: %s has its penalty for that offence", ledger.ErrRedundant, v.Name)
	}
	// Otherwise a key could hold the horizon for as long as it has heights to confess to.
	if first := history.Cutoff(c); proof.ProviderHeight < first {
		return fmt.Errorf("%w: further evidence against %s must be from provider height %d on", history.ErrTooOld, v.Name, first)
	}
	return nil
}

func (r *Record) isNew(v *app.View, offender *validators.Record, proof *Proof) bool {
	graver := r.GraverStake(v, offender)
	if v.Rules < chain.FairRules {
		return proof.outweighs(&r.Proof) && (v.Height <= r.SlashHeight || graver > 0 && proof.Stake >= graver)
	}
	return graver > 0 && proof.ProviderHeight != r.ProviderHeight && !isMarked(v, r.Number, proof.ProviderHeight)
}

// outweighsBan reports whether a slash for downtime is larger than the one that came with v's ban. A
// banned validator may stop its nodes, but not buy off an outage by double-signing on a trifle.
func outweighsBan(c *app.View, v *validators.Record, slash uint64) bool {
	if c.Rules < chain.AssetRules {
		return false
	}
	ban := Get(c, v.DoubleSignPenalty)
	if c.Rules >= chain.StrictRules {
		// Graver evidence counts from its arrival, though its raise waits for a sweep.
		d, _ := dockets.Get(c, ban.Number)
		for _, s := range d.Sweeps {
			ban.Stake = max(ban.Stake, s.Heaviest.Stake)
		}
	}
	return slash > ban.Amount()
}

// Impose acts on a genuine proof that Weigh has accepted.
func Impose(c *app.Context, v *validators.Record, proof *Proof, settings *chain.Settings) {
	if proof.Offence == Downtime {
		excuse{v.Name, proof.ProviderHeight}.forget(c)
	}
	number := answered(v, proof.Offence)
	if *number != 0 {
		if r := Get(c, *number); c.Rules < chain.FairRules {
			r.replace(c, proof)
		} else {
			r.prove(c, proof)
		}
		return
	}
	r := Record{
		Number: count.Get(c) + 1, Validator: v.Name, Proof: *proof, SlashHeight: c.Height + SlashDelay,
		Collection: stake.Collection{Fraction: settings.DoubleSignSlash, Height: proof.ProviderHeight},
	}
	if proof.Offence == Downtime {
		r.Collection.Fraction = settings.DowntimeSlash
	}
	r.save(c)
	count.Set(c, r.Number)
	byValidator.Set(c, ofValidator{v.Name, ^r.Number}, struct{}{})
	unsettled.Set(c, r.Number, struct{}{})

	c.Emit(chain.Event{Kind: proof.Offence, Subject: v.Name})
	v.Change(c, func() {
		*number = r.Number
		if proof.Offence == Downtime && settings.DowntimeOutcome == chain.OutcomeJail {
			v.Jailed = true
			c.Emit(chain.Event{Kind: EventJail, Subject: v.Name})
		} else if !v.Banned {
			v.Banned = true
			c.Emit(chain.Event{Kind: EventBan, Subject: v.Name})
		}
	})
	if c.Rules >= chain.FairRules {
		r.prove(c, proof)
		r.claimExcused(c)
	}
}

// Unjail lets a jailed validator compete for a seat again. A later outage is a new offence, and a late
// report of this one still raises its penalty (terms.go).
func Unjail(c *app.Context, v *validators.Record) error {
	if !v.Jailed {
		return app.ErrNotAllowed.Because("%s is not in jail", v.Name)
	}
	if !Get(c, v.DowntimePenalty).Settled || joining.Has(c, v.DowntimePenalty) {
		return ErrUnsettled.Because("the slash of %s is not collected yet; try again in a few blocks", v.Name)
	}
	if recent := Against(c, v.Name, maxRecent); len(recent) == maxRecent && recent[maxRecent-1].SlashHeight > history.Horizon(c) {
		return app.ErrNotAllowed.Because("%s has had %d penalties lately; wait until the horizon passes the first", v.Name, maxRecent)
	}
	endTerm(c, v)
	v.Change(c, func() { v.Jailed, v.DowntimePenalty, v.UnjailedAt = false, 0, c.Height })
	c.Emit(chain.Event{Kind: EventUnjail, Subject: v.Name})
	return nil
}
