package provider

import (
	"harbor/app"
	"harbor/chain"
	"harbor/codec"
	"harbor/internal/crosschain/provider/stake"
	"harbor/internal/crosschain/provider/validators"
)

// Waives lets a holder with no funds but its stake leave. Only a whole holding goes free, and making another costs a fee.
func (*role) Waives(v *app.View, tx *chain.Tx) bool {
	if v.Rules < chain.StrictRules || len(tx.Operations) != 1 || tx.Operations[0].Kind != Undelegate.Kind() {
		return false
	}
	change, err := codec.DecodeShared[StakeChange](tx.Operations[0].Body)
	if err != nil {
		return false
	}
	from, err := validators.Named(v, change.Validator)
	return err == nil && change.Amount == stake.PositionOf(v, from.Number, tx.Sender, 0).Bonded
}
