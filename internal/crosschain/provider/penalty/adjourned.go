package penalty

import (
	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider/validators"
)

// An adjournment is downtime that outweighs what is known of its offender's ban, while a sweep may still raise that.
type adjournment struct {
	// Proof is the heaviest so far. The others wait among the excused.
	Proof Proof
	// Sweep is the ban's last when the first came. Later evidence puts nothing off.
	Sweep uint64
}

// adjourned is kept by offender, from version 6 of the rules. It holds the horizon.
var adjourned = app.NewMap[string, adjournment]("adjourned")

// awaitedSweep returns the sweep that will find the sum of the peaks behind v's ban, or 0 if that is known.
func awaitedSweep(c *app.View, v *validators.Record) uint64 {
	if c.Rules < chain.GuardedRules {
		return 0
	}
	if d, _ := dockets.Get(c, v.DoubleSignPenalty); d.Heights > 1 && len(d.Sweeps) > 0 {
		return d.LastSweep
	}
	return 0
}

func adjourn(c *app.Context, v *validators.Record, proof *Proof) {
	sweep := awaitedSweep(&c.View, v)
	if sweep == 0 {
		return
	}
	if earlier, found := adjourned.Get(c, v.Name); !found {
		adjourned.Set(c, v.Name, adjournment{*proof, sweep})
	} else if proof.outweighs(&earlier.Proof) {
		adjourned.Set(c, v.Name, adjournment{*proof, earlier.Sweep})
	}
}

// Resume weighs the downtime whose sweep has ended. It comes before Settle.
func Resume(c *app.Context, settings *chain.Settings) {
	if c.Rules < chain.GuardedRules {
		return
	}
	for name, a := range adjourned.All(c) {
		v := validators.Get(c, name)
		if d, _ := dockets.Get(c, v.DoubleSignPenalty); len(d.Sweeps) > 0 && d.Sweeps[0].Number <= a.Sweep {
			continue
		}
		adjourned.Delete(c, name)
		if v.DowntimePenalty == 0 && outweighsBan(&c.View, v, settings.DowntimeSlash.Of(a.Proof.Stake)) {
			Impose(c, v, &a.Proof, settings)
		}
	}
}
