package network

import (
	"context"
	"slices"
	"time"

	"harbor/chain"
	"harbor/client"
	"harbor/internal/host/home"
	"harbor/internal/sleep"
	"harbor/light"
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

// An OwnNode is a node of the provider that runs in the home.
type OwnNode struct {
	URL string
	// Checkpoint returns what it has verified, by which even a profile that has expired can be renewed.
	Checkpoint func() (light.Checkpoint, error)
	// CheckHistory fails if its block of a height names another set.
	CheckHistory func(providerHeight uint64, set chain.Hash) error
}

// KeepRenewed keeps a home's checkpoint, trust and URLs up to date until the context ends. The provider is asked at own,
// if there is one, before the profile's URLs. Each round starts from the stored profile, so a join takes effect.
func KeepRenewed(ctx context.Context, h home.Home, own *OwnNode, onFailure func(error)) {
	for pause, waiting := time.Duration(0), false; sleep.For(ctx, pause); {
		profile, err := h.Profile()
		expired := err == nil && profile.TooOld()
		if pause = time.Minute; err == nil {
			own.inform(profile)
			pause, err = RenewEvery(profile.TrustFor), renew(ctx, h, *profile, own)
		}
		if err != nil && ctx.Err() == nil && !waiting {
			onFailure(err)
		}
		// After a standstill, commands wait for the first new block to renew the profile.
		if waiting = err != nil && expired && own != nil; waiting {
			pause = time.Second
		}
	}
}

func (own *OwnNode) inform(profile *client.Profile) {
	if own == nil {
		return
	}
	profile.Providers = slices.Concat([]string{own.URL}, profile.Providers)
	if verified, err := own.Checkpoint(); err == nil && verified.Network == profile.Network {
		profile.Checkpoint = profile.Checkpoint.Merge(verified)
	}
}

// agrees keeps a node on a false history from undoing the join that is to bring it back.
func (own *OwnNode) agrees(stored light.Checkpoint) error {
	if own == nil {
		return nil
	}
	return own.CheckHistory(stored.ProviderHeight, stored.Set.Hash())
}

func renew(ctx context.Context, h home.Home, profile client.Profile, own *OwnNode) error {
	c, err := client.New(profile, client.Options{})
	if err != nil {
		return err
	}
	defer c.Close()
	ctx, cancel := context.WithTimeout(ctx, client.DefaultPatience)
	defer cancel()
	return look(ctx, h, c, own)
}
