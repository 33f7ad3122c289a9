package network

import (
	"cmp"
	"context"
	"slices"
	"time"

	"harbor/client"
	"harbor/internal/host/home"
	"harbor/internal/sleep"
)

// lookWithin bounds what a look adds to a command, and spaces the checks of one that runs for long.
const lookWithin = 2 * time.Second

// FollowMoves keeps a home able to find the network while validators come, go and move, and its
// trust within their periods. It mostly asks nothing.
func FollowMoves(ctx context.Context, h home.Home, c *client.Client) error {
	stored, err := h.Profile()
	if err != nil || len(stored.Published) == 0 || !home.IsLookDue(stored, c.Profile().Checkpoint) {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, lookWithin)
	defer cancel()
	return look(ctx, h, c, nil)
}

// AwaitMove is FollowMoves for as long as a command runs. It reports true once the home has other URLs, another
// trust or another origin than the client, whoever found them, and false when the context ends. Without a sign
// of a move it looks once in lookEvery.
func AwaitMove(ctx context.Context, h home.Home, c *client.Client, lookEvery time.Duration) bool {
	// The client follows moves too, but its caller may have copied the URLs.
	started := c.Profile().Providers
	for looked := time.Now(); sleep.For(ctx, lookWithin); {
		stored, err := h.Profile()
		if err != nil {
			continue
		}
		own := c.Profile()
		if !slices.Equal(stored.Providers, started) || stored.TrustFor != own.TrustFor || stored.Origin != own.Origin {
			return true
		}
		// A quiet consumer's headers seldom date the checkpoint, so the time is by the clock too.
		isDue := home.IsLookDue(stored, own.Checkpoint) || time.Since(looked) > lookEvery
		if len(stored.Published) > 0 && isDue && look(ctx, h, c, nil) == nil {
			looked = time.Now()
		}
	}
	return false
}

// look stores what a client learns. Own is the node whose word the client has taken, if any.
func look(ctx context.Context, h home.Home, c *client.Client, own *OwnNode) error {
	// A move that the client learns of from here on is left for the next look.
	basis := c.Profile()
	published, err := PublishedURLs(ctx, c.Provider())
	if err != nil {
		return err
	}
	lookedHeight := c.Provider().Seen()
	fitTrust, err := FollowPeriods(ctx, c.Provider())
	if err != nil {
		return err
	}
	var dispute error
	err = h.EditProfileFrom(basis.Origin, func(profile *client.Profile) {
		if dispute = own.agrees(profile.Checkpoint); dispute != nil {
			return
		}
		// A profile that has never looked has only its user's URLs.
		if len(profile.Published) > 0 {
			profile.Follow(published)
			profile.LookedHeight = lookedHeight
		}
		profile.MergeProven(basis)
		profile.LookDue = false
		newest := c.Profile()
		profile.LookDue = home.IsLookDue(profile, newest.Checkpoint)
		profile.MergeProven(newest)
		fitTrust(profile)
	})
	return cmp.Or(err, dispute)
}
