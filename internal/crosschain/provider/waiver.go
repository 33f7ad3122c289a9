package provider

import (
	"harbor/app"
	"harbor/chain"
	"harbor/codec"
	"harbor/internal/crosschain/provider/stake"
	"harbor/internal/crosschain/provider/validators"
)

func (r *role) Waives(v *app.View, tx *chain.Tx) bool {
	if len(tx.Operations) != 1 {
		return false
	}
	switch operation := tx.Operations[0]; operation.Kind {
	case Undelegate.Kind():
		return v.Rules >= chain.StrictRules && isWholeHolding(v, tx.Sender, operation.Body)
	case Close.Kind():
		return v.Rules >= chain.ProvenRules && r.isNewClosing(v, tx.Sender, operation.Body)
	}
	return false
}

// ProvesItself is true of a new closing from its courier, whose key anyone has and could replace.
func (r *role) ProvesItself(v *app.View, tx *chain.Tx) bool {
	return v.Rules >= chain.GuardedRules && len(tx.Operations) == 1 && tx.Operations[0].Kind == Close.Kind() && r.Waives(v, tx)
}

// isWholeHolding lets a holder with no funds but its stake leave. Only a whole holding goes free, and making another costs a fee.
func isWholeHolding(v *app.View, holder chain.Address, undelegation []byte) bool {
	change, err := codec.DecodeShared[StakeChange](undelegation)
	if err != nil {
		return false
	}
	from, err := validators.Named(v, change.Validator)
	return err == nil && change.Amount == stake.PositionOf(v, from.Number, holder, 0).Bonded
}

func (r *role) isNewClosing(v *app.View, sender chain.Address, body []byte) bool {
	closing, err := codec.DecodeShared[Closing](body)
	if err != nil || sender != Courier(&closing).Address() {
		return false
	}
	_, err = closing.Weigh(v, r.sets.After)
	return err == nil
}
