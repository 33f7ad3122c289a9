package provider

import (
	"errors"
	"fmt"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider/history"
	"harbor/internal/crosschain/provider/ledgers"
	"harbor/internal/crosschain/provider/penalty"
	"harbor/internal/crosschain/provider/validators"
	"harbor/internal/ledger"
)

// downtime takes a report that scene has certified, or that the provider has made of itself.
func (q *inquiry) downtime(scene *ledgers.Record, report *chain.Downtime) error {
	if err := chain.CheckName(report.Validator); err != nil {
		return err
	}
	offender, err := validators.Named(q.c, report.Validator)
	if err != nil {
		return err
	}
	if report.FirstProviderHeight > report.ProviderHeight {
		return fmt.Errorf("the downtime window of %s ends before it begins", offender.Name)
	}
	o := outage{inquiry: q, scene: scene, offender: offender, height: report.Height}
	if report.FirstProviderHeight < offender.UnjailedAt {
		if o.served, err = penalty.OfPastOutage(&q.c.View, offender, report.FirstProviderHeight, report.ProviderHeight); err != nil {
			return err
		}
	}
	if report.FirstTime < scene.GraceEnd(q.c, q.settings) {
		return fmt.Errorf("%w: the window began within launch_grace", ledger.ErrRedundant)
	}
	err = o.charge(report.ProviderHeight)
	if q.c.Rules < chain.StrictRules || err != nil && !errors.Is(err, ledger.ErrRedundant) {
		return err
	}
	// Holders who left during the window pay too. A long one may have begun with stake that is no longer liable.
	if first := max(onset(q.c, report), history.Cutoff(q.c)); first < report.ProviderHeight && o.charge(first) == nil {
		return nil
	}
	return err
}

// onset returns the P a tenth of the way through a window, without its pauses. A stray miss can open one long before the outage, but
// under 5% of it is attended, so by then the validator has missed more of its blocks than it has signed.
func onset(c *app.Context, report *chain.Downtime) uint64 {
	return history.PartWay(c, report.Validator, report.FirstProviderHeight, report.ProviderHeight, 10)
}

// An outage is a window of downtime that ended at a height of its scene.
type outage struct {
	*inquiry
	scene    *ledgers.Record
	offender *validators.Record
	height   uint64
	// served is its penalty if the offender has since left jail, or else nil.
	served *penalty.Record
}

// charge makes the offender's stake after one provider block pay for the outage.
func (o *outage) charge(providerHeight uint64) error {
	set, err := o.dutySet(o.scene, providerHeight)
	if err != nil {
		return err
	}
	index, seated := set.ByName(o.offender.Name)
	if !seated {
		return fmt.Errorf("%s was not in the set after provider block %d", o.offender.Name, providerHeight)
	}
	proof := &penalty.Proof{
		Offence: penalty.Downtime, Ledger: o.scene.ID, Height: o.height, ProviderHeight: providerHeight,
		Stake: set.Members()[index].Power,
	}
	if o.served != nil {
		return o.served.Raise(o.c, o.offender, proof)
	}
	if err := penalty.Weigh(&o.c.View, o.offender, proof, o.settings); err != nil {
		return err
	}
	penalty.Impose(o.c, o.offender, proof, o.settings)
	return nil
}
