package penalty

import (
	"fmt"
	"slices"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider/history"
	"harbor/internal/crosschain/provider/validators"
	"harbor/internal/ledger"
)

// ErrExcused is for downtime whose slash would be no larger than that of the offender's ban.
var ErrExcused = fmt.Errorf("%w: the validator is banned", ledger.ErrRedundant)

// maxExcused has room for a report and an onset from each ledger.
const maxExcused = 2 * chain.MaxLedgers

type excuses struct {
	Proofs []Proof `max:"64"`
}

// excused holds what a ban has excused, by validator. Had a larger outage been reported first, these would have
// joined its penalty, so they do when it comes later.
var excused = app.NewMap[string, excuses]("excused")

// Excuse keeps a genuine proof that Weigh has refused with ErrExcused.
func Excuse(c *app.Context, v *validators.Record, proof *Proof) {
	if c.Rules < chain.StrictRules {
		return
	}
	kept := stillLiable(c, v)
	if len(kept) < maxExcused && !slices.ContainsFunc(kept, func(p Proof) bool { return p.ProviderHeight == proof.ProviderHeight }) {
		excused.Set(c, v.Name, excuses{append(kept, *proof)})
	}
}

func stillLiable(c *app.Context, v *validators.Record) []Proof {
	kept, _ := excused.Get(c, v.Name)
	cutoff := history.Cutoff(c)
	return slices.DeleteFunc(slices.Clone(kept.Proofs), func(p Proof) bool { return p.ProviderHeight < cutoff })
}

// takeExcused adds them to a penalty for downtime that has just begun.
func (r *Record) takeExcused(c *app.Context, v *validators.Record) {
	if c.Rules < chain.StrictRules || r.Offence != Downtime || !excused.Has(c, v.Name) {
		return
	}
	for _, proof := range stillLiable(c, v) {
		if r.isNew(&c.View, v, &proof) {
			r.prove(c, &proof)
		}
	}
	excused.Delete(c, v.Name)
}
