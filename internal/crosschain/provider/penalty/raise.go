package penalty

import (
	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider/history"
	"harbor/internal/crosschain/provider/stake"
	"harbor/internal/crosschain/provider/validators"
)

// forgottenPerBlock bounds the holders' payments that one block drops.
const forgottenPerBlock = 2000

// A Stage is a penalty as it stood before a raise.
type Stage struct {
	Ledger                        chain.LedgerID
	Height, ProviderHeight, Stake uint64
	SlashHeight, Burned           uint64
}

func (r *Record) stage() Stage {
	return Stage{r.Ledger, r.Height, r.ProviderHeight, r.Stake, r.SlashHeight, r.Collection.Burned}
}

func (s *Stage) proof(offence string) Proof {
	return Proof{Offence: offence, Ledger: s.Ledger, Height: s.Height, ProviderHeight: s.ProviderHeight, Stake: s.Stake}
}

// A sequel is the part of a penalty that raising it needs. Version 1 of the rules stored none.
type sequel struct {
	// Earlier is oldest first, and has at most maxStages.
	Earlier []Stage
	Tab     stake.Tab
}

// A review is a penalty whose tab may be dropped once the horizon has passed Height.
type review struct{ Height, Penalty uint64 }

var (
	sequels = app.NewMap[uint64, sequel]("penalty-sequel")
	reviews = app.NewMap[review, struct{}]("penalty-review")
)

// Earlier returns the stages that the penalty was raised from, oldest first.
func (r *Record) Earlier(s app.State) []Stage {
	rest, _ := sequels.Get(s, r.Number)
	return rest.Earlier
}

// GraverStake returns the least stake on which evidence may raise the penalty once its slash is
// fixed, or 0 if none can any more.
func (r *Record) GraverStake(v *app.View, offender *validators.Record) uint64 {
	horizon := history.Horizon(v)
	switch {
	case v.Rules < chain.AssetRules || !r.takesReports(v, offender, horizon):
		return 0
	case !offender.Seated && offender.UnseatedAt <= horizon:
		return 0
	case r.Collection.Burned > 0 && r.ProviderHeight < horizon && !sequels.Has(v, r.Number) && !dockets.Has(v, r.Number):
		// Nothing tells any more who paid it under version 1, so someone might pay twice.
		return 0
	case v.Rules >= chain.FairRules:
		return 1
	}
	return r.Stake + r.Stake/10 + 1
}

// openSequel returns the penalty's sequel, and begins one if there is none. The caller stores it.
func (r *Record) openSequel(c *app.Context) sequel {
	rest, found := sequels.Get(c, r.Number)
	if !found {
		rest.Tab.Penalty = r.Number
		rest.Tab.Recall(&r.Collection)
		reviews.Set(c, review{c.Height, r.Number}, struct{}{})
	}
	return rest
}

// replace puts a heavier proof in the place of the penalty's, before version 3. If the slash was fixed, that
// opens the penalty again, and ends any collection that is under way.
func (r *Record) replace(c *app.Context, proof *Proof) {
	if fixed := c.Height > r.SlashHeight; fixed || sequels.Has(c, r.Number) {
		rest := r.openSequel(c)
		if fixed {
			rest.Earlier = append(rest.Earlier, r.stage())
			r.SlashHeight, r.Settled = c.Height+SlashDelay, false
			unsettled.Set(c, r.Number, struct{}{})
			c.Emit(chain.Event{Kind: EventGraver, Subject: r.Validator})
		}
		rest.Tab.Restart(&r.Collection, proof.ProviderHeight)
		sequels.Set(c, r.Number, rest)
	}
	r.Proof, r.Collection.Height = *proof, proof.ProviderHeight
	r.save(c)
}

// closeTabs drops the payments toward penalties that nothing can raise any more.
func closeTabs(c *app.Context) {
	budget, horizon := forgottenPerBlock, history.Horizon(c)
	for due := range reviews.All(c) {
		if budget--; due.Height >= horizon || budget <= 0 {
			return
		}
		if r := Get(c, due.Penalty); !r.Settled || r.GraverStake(&c.View, validators.Get(c, r.Validator)) > 0 {
			reviews.Set(c, review{c.Height, r.Number}, struct{}{})
		} else if !stake.ForgetPayments(c, r.Number, &budget) {
			return
		}
		reviews.Delete(c, due)
	}
}
