package network

import (
	"context"

	"harbor/client"
	"harbor/internal/crosschain/provider"
)

// FollowPeriods returns an edit that fits a profile's trust to the provider's periods, which a vote can change. It lowers
// any profile's, and raises it only if the checkpoint is of the block that was read: an earlier set may have been paid
// under shorter periods, and a later one may be under them. Trust for ever stays that.
func FollowPeriods(ctx context.Context, from *client.Ledger) (edit func(*client.Profile), _ error) {
	trust, err := client.Query(ctx, from, provider.TrustQuery, struct{}{})
	return func(p *client.Profile) {
		if at := p.Checkpoint.ProviderHeight; p.TrustFor != 0 && p.Checkpoint.Set != nil && (at == trust.Height || at+1 == trust.Height) {
			p.TrustFor = max(p.TrustFor, trust.Value.Least)
		}
		p.TrustFor = min(p.TrustFor, trust.Value.Most)
	}, err
}
