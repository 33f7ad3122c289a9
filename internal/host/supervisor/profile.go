package supervisor

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"harbor/client"
	"harbor/internal/genesis/network"
	"harbor/internal/node"
	"harbor/light"
)

// keepProfile returns the home's profile. No node starts without one, so if the file has been lost or
// damaged, it writes back the last that it read.
func (s *supervisor) keepProfile() (*client.Profile, error) {
	s.profiling.Lock()
	defer s.profiling.Unlock()
	damage := s.readProfile()
	if damage == nil {
		return s.profile, nil
	}
	// A home without its configuration is being deleted.
	if _, err := os.Stat(ConfigPath(s.Home)); err != nil || s.profile == nil {
		return nil, damage
	}
	err := s.Home.RestoreProfile(*s.profile, func() error {
		// A join may have come since the first reading.
		if damage = s.readProfile(); damage == nil {
			return nil
		}
		return setAside(s.Home.ProfilePath())
	})
	if err != nil {
		return nil, fmt.Errorf("%s cannot be read, nor written back: %w", s.Home.ProfilePath(), err)
	}
	if damage != nil {
		s.Log.Warn("the profile was lost or damaged, and has been written back; what was there is in profile.json"+damagedExtension, "cause", damage)
	}
	return s.profile, nil
}

// readProfile keeps the stored profile, or says what is wrong with it. The caller holds s.profiling.
func (s *supervisor) readProfile() error {
	profile, err := s.Home.Profile()
	if err != nil {
		return err
	}
	// Until the provider's node has run, the checkpoint that was read first may be the altered one.
	if s.profile != nil && s.verified.Load() != nil && profile.Origin == s.profile.Origin && contradicts(profile.Checkpoint, s.profile.Checkpoint) {
		return fmt.Errorf("its checkpoint has other validators for provider block %d than it had", profile.Checkpoint.ProviderHeight)
	}
	s.profile = profile
	return nil
}

// contradicts reports whether a checkpoint was altered in place. A new one, as from a join, has another height.
func contradicts(now, before light.Checkpoint) bool {
	return now.Network == before.Network && now.ProviderHeight == before.ProviderHeight && now.Set.Hash() != before.Set.Hash()
}

// guardProfile is keepProfile where nobody waits for the answer.
func (s *supervisor) guardProfile() {
	if _, err := s.keepProfile(); err != nil {
		s.Log.Error("no node can start until the profile is put right", "cause", err)
	}
}

const damagedExtension = ".damaged"

// setAside makes room for a sound file. The old one may be an edit with one mistake in it.
func setAside(path string) error {
	if err := os.Rename(path, path+damagedExtension); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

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
	defer s.guardProfile()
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
