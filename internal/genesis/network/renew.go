package network

import (
	"context"
	"slices"
	"time"

	"harbor/chain"
	"harbor/client"
	"harbor/internal/host/home"
	"harbor/internal/sleep"
)

// RenewEvery is how often a host that runs nodes renews its profile, so that one which loses its disk finds a
// checkpoint that is still good.
func RenewEvery(trustFor chain.Duration) time.Duration {
	const longest = 10 * time.Minute
	if trustFor == 0 {
		return longest
	}
	return max(min(longest, trustFor.Std()/5), time.Second)
}

// KeepRenewed keeps a home's checkpoint, trust and URLs up to date until the context ends. The provider is asked at own
// before the profile's URLs. Each round starts from the stored profile, so a join takes effect.
func KeepRenewed(ctx context.Context, h home.Home, own []string, onFailure func(error)) {
	for pause := time.Duration(0); sleep.For(ctx, pause); {
		profile, err := h.Profile()
		if pause = time.Minute; err == nil {
			profile.Providers = slices.Concat(own, profile.Providers)
			pause, err = RenewEvery(profile.TrustFor), renew(ctx, h, *profile)
		}
		if err != nil && ctx.Err() == nil {
			onFailure(err)
		}
	}
}

func renew(ctx context.Context, h home.Home, profile client.Profile) error {
	c, err := client.New(profile, client.Options{})
	if err != nil {
		return err
	}
	defer c.Close()
	ctx, cancel := context.WithTimeout(ctx, client.DefaultPatience)
	defer cancel()
	return look(ctx, h, c)
}
