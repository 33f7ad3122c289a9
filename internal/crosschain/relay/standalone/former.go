package standalone

import (
	"cmp"
	"context"
	"slices"
	"time"

	"harbor/chain"
	"harbor/client"
	"harbor/client/staking"
)

// formerEvery is how soon a validator that has left the set is noticed. The list of all validators is long.
const formerEvery = 10 * time.Second

// formerValidators returns those who have left the set, and whose last sets are still liable. A ledger that stopped
// before they left may have no other nodes. The first to leave come first, since later churn must not push them out.
func formerValidators(ctx context.Context, provider *client.Ledger) ([]staking.Validator, error) {
	newest, err := provider.Header(ctx, 0)
	if err != nil {
		return nil, err
	}
	all, err := staking.Validators(ctx, provider)
	former := slices.DeleteFunc(all, func(v staking.Validator) bool {
		return v.InSet || v.API == "" || v.LeftSetAt <= newest.Header.MaturedThrough
	})
	slices.SortStableFunc(former, func(a, b staking.Validator) int { return cmp.Compare(a.LeftSetAt, b.LeftSetAt) })
	return former[:min(len(former), chain.MaxValidators)], err
}

// formerURLs returns where those of them who were seated after a ledger's launch would serve it.
func (f *finder) formerURLs(l *client.Ledger, launch uint64) []string {
	var providers []string
	for _, v := range f.former {
		if v.LeftSetAt > launch {
			providers = append(providers, "http://"+v.API)
		}
	}
	return slices.DeleteFunc(l.URLsBeside(providers), func(url string) bool { return slices.Contains(l.Nodes(), url) })
}
