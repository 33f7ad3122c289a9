package network

import (
	"context"

	"harbor/client"
	"harbor/internal/crosschain/provider"
)

// FollowPeriods returns an edit that shortens a profile's trust to what the provider's settings allow
// now, since a vote can shorten the unbonding period. Trust for ever stays that.
func FollowPeriods(ctx context.Context, from *client.Ledger) (edit func(*client.Profile), _ error) {
	overview, err := client.Query(ctx, from, provider.OverviewQuery, struct{}{})
	return func(p *client.Profile) { p.TrustFor = min(p.TrustFor, overview.Value.Settings.TrustFor()) }, err
}
