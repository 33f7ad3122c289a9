package supervisor

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"slices"

	"harbor/client"
	"harbor/internal/genesis/network"
	"harbor/internal/node"
	"harbor/light"
)

// askCheckpoint learns the set that the provider's node has verified. A node that has started from a snapshot
// may hold no headers by which to get there from the profile's. The question goes over the node's link, since
// any program could be listening at its API's port.
func (s *supervisor) askCheckpoint(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 2*askTimeout)
	defer cancel()
	data, err := s.all()[0].state().process.inspect(ctx, question{Topic: checkpointTopic})
	// Without an answer, the last checkpoint has to do.
	if checkpoint := new(light.Checkpoint); err == nil && json.Unmarshal(data, checkpoint) == nil && checkpoint.Set != nil {
		s.verified.Store(checkpoint)
	}
}

// CheckpointOf returns what a node of the provider has verified. It runs in that node's process.
func CheckpointOf(running *node.Node) (light.Checkpoint, error) {
	head, version, err := running.Service().Pin()
	if err != nil {
		return light.Checkpoint{}, err
	}
	version.Release()
	if head.Header == nil {
		return light.CheckpointOf(running.Service().Genesis())
	}
	return light.Checkpoint{Network: head.Domain.Network, ProviderHeight: head.Header.ProviderHeight, Time: head.Time, Set: head.Signers}, nil
}

// refreshProfile keeps the operator's commands, and a node that loses its disk, able to find and
// trust the network however long ago the home joined it.
func (s *supervisor) refreshProfile(ctx context.Context, c *client.Client) error {
	published, err := network.PublishedURLs(ctx, c.Provider())
	if err != nil {
		return err
	}
	fitTrust, err := network.FollowPeriods(ctx, c.Provider())
	if err != nil {
		return err
	}
	learned := c.Profile()
	// An alteration shows only against the checkpoint that was last read.
	defer s.profile.Check()
	var dispute error
	err = s.Home.EditProfileFrom(learned.Origin, func(stored *client.Profile) {
		if dispute = s.checkHistory(ctx, stored.Checkpoint); dispute != nil {
			return
		}
		stored.MergeProven(learned)
		fitTrust(stored)
		stored.Providers = slices.Compact(slices.Sorted(slices.Values(append(published, learned.Providers...))))
	})
	return cmp.Or(err, dispute)
}

// checkHistory keeps a node on a false history from undoing the join that is to bring it back. The node of an
// older release cannot say.
func (s *supervisor) checkHistory(ctx context.Context, stored light.Checkpoint) error {
	ctx, cancel := context.WithTimeout(ctx, 2*askTimeout)
	defer cancel()
	objection, _ := s.all()[0].state().process.inspect(ctx, question{Topic: historyTopic, Height: stored.ProviderHeight, Set: stored.Set.Hash()})
	if len(objection) > 0 {
		return errors.New(string(objection))
	}
	return ctx.Err()
}
