package history

import (
	"harbor/app"
	"harbor/chain"
)

// A halted consumer's last set can sign until it hands over, however long after its P that is, and a vote has no time. So from
// version 7 of the rules, stake that left during a halt counts its unbonding period from the P with which the consumer resumed.

// A halt holds the blocks after one height until the period of a later block has ended.
type halt struct {
	After, Until uint64
	Block        Block
}

// halts has each under its Until.
var halts = app.NewMap[uint64, halt]("halt")

// mostHalts bounds those of one consumer in an unbonding period, since shorter ones do not count.
const mostHalts = 64

// NoteAcknowledgement is for a consumer that had matured through one height, and now has through a later one. A consumer
// acknowledges each P that has signed, so a long step shows a halt. It may also be that nobody brought the steps between.
func NoteAcknowledgement(c *app.Context, before, after uint64, settings *chain.Settings) {
	// A network with retire_after has chosen a bound on every withdrawal, which this wait could pass.
	if c.Rules < chain.WideRules || settings.RetireAfter != chain.Never || after <= before {
		return
	}
	resumed := At(c, after)
	if resumed.Time.Since(At(c, before).Time) <= max(settings.TrustPeriod, settings.UnbondingPeriod/mostHalts) {
		return
	}
	if other, found := halts.Get(c, after); found {
		before = min(before, other.After)
	}
	halts.Set(c, after, halt{before, after, resumed})
}

// haltsAboveHorizon returns them in order of Until.
func haltsAboveHorizon(v *app.View) (all []halt) {
	if v.Rules < chain.WideRules {
		return nil
	}
	for _, h := range halts.From(v, Horizon(v)+1) {
		all = append(all, h)
	}
	return all
}
