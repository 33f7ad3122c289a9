package provider

import (
	"errors"
	"fmt"

	"harbor/chain"
	"harbor/internal/crosschain/provider/history"
	"harbor/internal/crosschain/provider/ledgers"
	"harbor/internal/crosschain/provider/penalty"
	"harbor/internal/crosschain/provider/validators"
	"harbor/internal/ledger"
)

var errUnseated = errors.New("was not in the set")

// downtime takes a report that scene has certified, or that the provider has made of itself.
func (q *inquiry) downtime(scene *ledgers.Record, report *chain.Downtime) error {
	o, err := q.outageOf(scene, report)
	if err != nil {
		return err
	}
	return o.charge(report.ProviderHeight)
}

// onset makes the holders pay who left during an outage. A long one may have begun with stake that is no longer liable,
// and been paused at the first height that is.
func (q *inquiry) onset(scene *ledgers.Record, onset *chain.Onset) error {
	o, err := q.outageOf(scene, &onset.Window)
	if err != nil {
		return err
	}
	first, last := max(onset.ProviderHeight, history.Cutoff(q.c)), onset.Window.ProviderHeight
	if onset.ProviderHeight < onset.Window.FirstProviderHeight || first >= last {
		return fmt.Errorf("the outage of %s began on no liable stake before its window's end", o.offender.Name)
	}
	// A ban may have excused the report, and not excuse the larger stake of its onset.
	wasExcused := o.served == nil && o.offender.DowntimePenalty == 0
	if err = o.charge(first); errors.Is(err, errUnseated) {
		if next, found := history.NextSeating(q.c, o.offender.Name, first); found && next < last {
			err = o.charge(next)
		}
	}
	if err == nil && wasExcused {
		return o.charge(last)
	}
	return err
}

// outageOf returns a report's window, if that counts.
func (q *inquiry) outageOf(scene *ledgers.Record, report *chain.Downtime) (*outage, error) {
	if err := chain.CheckName(report.Validator); err != nil {
		return nil, err
	}
	offender, err := validators.Named(q.c, report.Validator)
	if err != nil {
		return nil, err
	}
	if report.FirstProviderHeight > report.ProviderHeight {
		return nil, fmt.Errorf("the downtime window of %s ends before it begins", offender.Name)
	}
	o := &outage{inquiry: q, scene: scene, offender: offender, height: report.Height}
	if report.FirstProviderHeight < offender.UnjailedAt {
		if o.served, err = penalty.OfPastOutage(&q.c.View, offender, report.FirstProviderHeight, report.ProviderHeight); err != nil {
			return nil, err
		}
	}
	if report.FirstTime < scene.GraceEnd(q.c, q.settings) {
		return nil, fmt.Errorf("%w: the window began within launch_grace", ledger.ErrRedundant)
	}
	return o, nil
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
		return fmt.Errorf("%s %w after provider block %d", o.offender.Name, errUnseated, providerHeight)
	}
	proof := &penalty.Proof{
		Offence: penalty.Downtime, Ledger: o.scene.ID, Height: o.height, ProviderHeight: providerHeight,
		Stake: set.Members()[index].Power,
	}
	if o.served != nil {
		return o.served.Raise(o.c, o.offender, proof)
	}
	if err := penalty.Weigh(&o.c.View, o.offender, proof, o.settings); err != nil {
		if errors.Is(err, penalty.ErrExcused) {
			penalty.Excuse(o.c, o.offender, proof)
		}
		return err
	}
	penalty.Impose(o.c, o.offender, proof, o.settings)
	return nil
}
