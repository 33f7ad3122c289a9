package network

import (
	"context"

	"harbor/chain"
	"harbor/client"
	"harbor/internal/crosschain/provider"
)

// trustUnder returns how long a checkpoint is good for. The last third of the unbonding period is
// left for evidence against a lying set to arrive. A set that a consumer's header dates may have
// left a trust period before, but stays liable until that header matures.
func trustUnder(s *chain.Settings) chain.Duration {
	return max(min(s.UnbondingPeriod/3*2, max(s.UnbondingPeriod-s.TrustPeriod, s.MaturityPeriod)), chain.Millisecond)
}

// FollowPeriods returns an edit that shortens a profile's trust to what the provider's settings allow
// now, since a vote can shorten the unbonding period. Trust for ever stays that.
func FollowPeriods(ctx context.Context, from *client.Ledger) (edit func(*client.Profile), _ error) {
	overview, err := client.Query(ctx, from, provider.OverviewQuery, struct{}{})
	return func(p *client.Profile) { p.TrustFor = min(p.TrustFor, trustUnder(&overview.Value.Settings)) }, err
}
