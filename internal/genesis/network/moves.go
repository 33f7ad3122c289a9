package network

import (
	"context"
	"slices"
	"time"

	"harbor/chain"
	"harbor/client"
	"harbor/internal/host/home"
	"harbor/light"
)

const (
	// lookEvery is how often a profile that is in use looks for a move that the set does not show.
	lookEvery = time.Hour
	// lookWithin bounds what a look adds to a command.
	lookWithin = 2 * time.Second
)

// FollowMoves keeps a home able to find the network while validators come, go and move, and its
// trust within their periods. It is called before the client's checkpoint is saved, and mostly asks nothing.
func FollowMoves(ctx context.Context, h home.Home, c *client.Client) error {
	stored, err := h.Profile()
	if err != nil || len(stored.Published) == 0 || !mayHaveMoved(stored.Checkpoint, c.Profile().Checkpoint) {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, lookWithin)
	defer cancel()
	published, err := PublishedURLs(ctx, c.Provider())
	if err != nil {
		return err
	}
	shorten, err := FollowPeriods(ctx, c.Provider())
	if err != nil {
		return err
	}
	return h.EditProfile(func(profile *client.Profile) {
		profile.Follow(published)
		shorten(profile)
	})
}

func mayHaveMoved(before, after light.Checkpoint) bool {
	samePlace := func(a, b chain.Validator) bool { return a.Name == b.Name && a.Address == b.Address }
	return after.ProviderHeight > before.ProviderHeight &&
		(after.Time.Std().Truncate(lookEvery).After(before.Time.Std()) || !slices.EqualFunc(before.Set.Members(), after.Set.Members(), samePlace))
}
