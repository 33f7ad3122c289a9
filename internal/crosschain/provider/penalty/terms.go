package penalty

import (
	"fmt"
	"iter"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider/history"
	"harbor/internal/crosschain/provider/validators"
	"harbor/internal/ledger"
)

// A term is a validator's time from one unjailing, or from its start, up to the next. All its outages share
// one penalty, which takes their reports for as long as stake that backed them is liable.
type term struct{ Since, Penalty uint64 }

type termEnd struct {
	Validator string
	Height    uint64
}

// pastTerms has those that ended under chain.StrictRules.
var pastTerms = app.NewMap[termEnd, term]("past-term")

func endTerm(c *app.Context, v *validators.Record) {
	if c.Rules >= chain.StrictRules {
		pastTerms.Set(c, termEnd{v.Name, c.Height}, term{v.UnjailedAt, v.DowntimePenalty})
	}
}

// termsEndedAfter yields them oldest first. Above the horizon there are about maxRecent at most.
func termsEndedAfter(s *app.View, v *validators.Record, height uint64) iter.Seq[term] {
	return func(yield func(term) bool) {
		if s.Rules < chain.StrictRules || v.UnjailedAt <= height {
			return
		}
		for _, t := range pastTerms.Within(s, termEnd{v.Name, height + 1}, 1) {
			if !yield(t) {
				return
			}
		}
	}
}

// takesReports tells whether the penalty is that of the offender's present term, or of one that is still liable.
func (r *Record) takesReports(s *app.View, offender *validators.Record, horizon uint64) bool {
	if *answered(offender, r.Offence) == r.Number {
		return true
	}
	for t := range termsEndedAfter(s, offender, horizon) {
		if t.Penalty == r.Number {
			return true
		}
	}
	return false
}

// OfPastOutage returns the penalty for a window of downtime, from one provider height to another, that
// began before v's last unjailing. A window that spans an unjailing has none.
func OfPastOutage(s *app.View, v *validators.Record, first, last uint64) (*Record, error) {
	for t := range termsEndedAfter(s, v, last) {
		if first < t.Since {
			break
		}
		return new(Get(s, t.Penalty)), nil
	}
	return nil, fmt.Errorf("%w: the window began before an unjailing", ledger.ErrRedundant)
}

// Raise adds a genuine proof to the penalty of a past outage, and jails nobody.
func (r *Record) Raise(c *app.Context, v *validators.Record, proof *Proof) error {
	err := r.weigh(&c.View, v, proof)
	if err == nil {
		r.prove(c, proof)
	}
	return err
}

// isSweepingPastOutage reports whether the penalty of an earlier term is part way through v's holders.
func isSweepingPastOutage(s *app.View, v *validators.Record) bool {
	if s.Rules < chain.StrictRules || v.UnjailedAt == 0 {
		return false
	}
	for t := range termsEndedAfter(s, v, history.Horizon(s)) {
		if d, _ := dockets.Get(s, t.Penalty); len(d.Sweeps) > 0 && d.Sweeps[0].Begun {
			return true
		}
	}
	return false
}
