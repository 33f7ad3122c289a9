package penalty

import (
	"fmt"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider/history"
	"harbor/internal/crosschain/provider/validators"
	"harbor/internal/ledger"
)

// ErrExcused is for downtime whose slash would be no larger than that of the offender's ban, or may yet prove to be.
var ErrExcused = fmt.Errorf("%w: the validator is banned", ledger.ErrRedundant)

// joinedPerBlock bounds the excused proofs that all penalties together take in one block.
const joinedPerBlock = 1000

type excuse struct {
	Validator string
	Height    uint64
}

type excuseAge struct {
	Height    uint64
	Validator string
}

var (
	// excused holds what bans have excused, one proof for each provider height. Had a larger outage been reported
	// first, these would have joined its penalty, so they do when it comes later.
	excused = app.NewMap[excuse, Proof]("excuse")
	// excuseAges has them in the order in which the horizon passes them.
	excuseAges = app.NewMap[excuseAge, struct{}]("excuse-age")
	// joining has the lowest height that a penalty has yet to take, until it has taken all. That holds the horizon.
	joining = app.NewMap[uint64, uint64]("excuses-joining")
)

// Excuse keeps a genuine proof that Weigh has refused with ErrExcused.
func Excuse(c *app.Context, v *validators.Record, proof *Proof) {
	adjourn(c, v, proof)
	if key := (excuse{v.Name, proof.ProviderHeight}); c.Rules >= chain.StrictRules && !excused.Has(c, key) {
		excused.Set(c, key, *proof)
		excuseAges.Set(c, excuseAge{key.Height, key.Validator}, struct{}{})
	}
}

func (e excuse) forget(c *app.Context) {
	if excused.Has(c, e) {
		excused.Delete(c, e)
		excuseAges.Delete(c, excuseAge{e.Height, e.Validator})
	}
}

// claimExcused gives a penalty for downtime that has just begun all those that are still liable.
func (r *Record) claimExcused(c *app.Context) {
	if c.Rules >= chain.StrictRules && r.Offence == Downtime {
		joining.Set(c, r.Number, history.Cutoff(c))
	}
}

// joinExcused adds some of them to their penalties, lowest first.
func joinExcused(c *app.Context) {
	budget := joinedPerBlock
	for number, from := range joining.All(c) {
		r := Get(c, number)
		offender := validators.Get(c, r.Validator)
		for key, proof := range excused.Within(c, excuse{r.Validator, from}, 1) {
			if budget--; budget < 0 {
				joining.Set(c, number, key.Height)
				return
			}
			if key.forget(c); r.isNew(&c.View, offender, &proof) {
				r.prove(c, &proof)
			}
		}
		joining.Delete(c, number)
	}
}

// dropExcused forgets those that the horizon has passed.
func dropExcused(c *app.Context) {
	budget, horizon := expiredPerBlock, history.Horizon(c)
	for old := range excuseAges.All(c) {
		if budget--; old.Height >= horizon || budget < 0 {
			return
		}
		excuse{old.Validator, old.Height}.forget(c)
	}
}
