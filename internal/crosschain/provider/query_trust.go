package provider

import (
	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider/history"
)

// Trust bounds how long a checkpoint is good for.
type Trust struct {
	// Most is what the settings in force allow.
	Most chain.Duration
	// Least is safe for a checkpoint of this block. It is lower while a consumer may still date sets under earlier settings.
	Least chain.Duration
}

// TrustQuery is for clients only. It reads a part of what OverviewQuery does, under that name, so every node can prove it.
var TrustQuery = app.NewQuery(OverviewQuery.Name(), func(v *app.View, _ struct{}) (Trust, error) {
	settings := settingsOf(v)
	// A longer unbonding period holds all stake that is not yet paid, so only the consumers' periods linger.
	worst := *settings
	for _, era := range history.Eras(v) {
		worst.TrustPeriod = min(max(worst.TrustPeriod, era.Settings.TrustPeriod), worst.UnbondingPeriod)
		worst.MaturityPeriod = min(worst.MaturityPeriod, era.Settings.MaturityPeriod)
	}
	return Trust{Most: settings.TrustFor(), Least: worst.TrustFor()}, nil
})
