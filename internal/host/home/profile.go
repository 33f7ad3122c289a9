package home

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/gofrs/flock"

	"harbor/chain"
	"harbor/client"
	"harbor/internal/crosschain/provider"
	"harbor/light"
)

// saveInterval spaces the saves of a program that runs for long, since each one is flushed.
const saveInterval = time.Minute

// ProfilePath returns the file of the network's profile.
func (h Home) ProfilePath() string { return h.Path("profile.json") }

// HasNetwork reports whether the home has a profile.
func (h Home) HasNetwork() bool {
	_, err := os.Stat(h.ProfilePath())
	return err == nil
}

// Profile returns what the home knows of its network.
func (h Home) Profile() (*client.Profile, error) {
	profile, err := ReadJSON[client.Profile](h.ProfilePath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, noNetwork(h)
	}
	if err == nil {
		err = MendProfile(profile)
	}
	if err != nil {
		return nil, fmt.Errorf("%w; correct %s, or run `harbor network join --afresh`", err, h.ProfilePath())
	}
	return profile, nil
}

// MendProfile is Check for a profile from a file. It first drops the malformed addresses that a validator
// can have published, which earlier releases stored. Any other bad URL is the user's own, and is refused.
func MendProfile(profile *client.Profile) error {
	malformed := func(url string) bool {
		address, plain := strings.CutPrefix(url, "http://")
		return plain && provider.CheckAddress(address) == nil && provider.CheckHosts(address) != nil
	}
	profile.Providers, profile.Published = slices.DeleteFunc(profile.Providers, malformed), slices.DeleteFunc(profile.Published, malformed)
	return profile.Check()
}

// rejoinWithin is how long after a write-back a join counts as the one that the profile was removed for.
const rejoinWithin = 24 * time.Hour

// SetProfile stores a profile. It keeps whatever is newer in the one that was there, unless that has lately been
// removed and written back: its operator may have meant to leave a false history.
func (h Home) SetProfile(profile client.Profile) error { return h.BeginJoin()(profile) }

// BeginJoin returns SetProfile for a join that has other files to write first. If there is no profile now, it replaces
// whatever is stored meanwhile, since a save that is under way may bring back the one that was removed.
func (h Home) BeginJoin() func(client.Profile) error {
	wasMissing := !h.HasNetwork()
	return func(profile client.Profile) error { return h.setProfile(profile, wasMissing) }
}

// ReplaceProfile stores a profile, and keeps nothing of the one that was there. That is how a home leaves a false history.
func (h Home) ReplaceProfile(profile client.Profile) error { return h.setProfile(profile, true) }

func (h Home) setProfile(profile client.Profile, isAfresh bool) error {
	profile.Origin, profile.RestoredAt = rand.Text(), 0
	if err := os.MkdirAll(string(h), 0o700); err != nil {
		return err
	}
	return h.withProfileLock(func() error {
		// It may be of the history that this join leaves.
		if err := os.RemoveAll(h.spareProfilePath()); err != nil {
			return err
		}
		if isAfresh || !h.HasNetwork() {
			return h.writeProfile(&profile)
		}
		stored, err := h.Profile()
		if err != nil {
			return err
		}
		if stored.RestoredAt == 0 || time.Since(stored.RestoredAt.Std()).Abs() > rejoinWithin {
			// Of proven blocks, those of the new profile are the last to make room.
			stored.MergeProven(profile)
			profile.Origin, profile.ProvenBlocks = stored.Origin, nil
			profile.MergeProven(*stored)
		}
		return h.writeProfile(&profile)
	})
}

// RestoreProfile writes back a profile that the home has lost, unless it has joined since. It first calls makeRoom,
// which may take a damaged file away, at a time when no join can store a sound one.
func (h Home) RestoreProfile(profile client.Profile, makeRoom func() error) error {
	return h.withProfileLock(func() error {
		if err := makeRoom(); err != nil || h.HasNetwork() {
			return err
		}
		profile.RestoredAt = chain.TimeOf(time.Now())
		return h.writeProfile(&profile)
	})
}

// EditProfileFrom is EditProfile for what a client has learned. It makes no edit if the profile that the client began
// from has been replaced, since that is how a home leaves a false history.
func (h Home) EditProfileFrom(origin string, edit func(*client.Profile)) error {
	return h.EditProfile(func(stored *client.Profile) {
		if stored.Origin == origin {
			edit(stored)
		}
	})
}

// EditProfile changes the stored profile under a lock, so that commands that run at once never
// undo each other's progress.
func (h Home) EditProfile(edit func(*client.Profile)) error {
	return h.withProfileLock(func() error {
		profile, err := h.Profile()
		if err != nil {
			return err
		}
		edit(profile)
		return h.writeProfile(profile)
	})
}

func (h Home) withProfileLock(do func() error) (err error) {
	lock := flock.New(h.Path(".profile.lock"))
	if err := lock.Lock(); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, lock.Close()) }()
	return do()
}

// writeProfile stores nothing that Profile would refuse, since no node starts without it.
func (h Home) writeProfile(profile *client.Profile) error {
	if err := profile.Check(); err != nil {
		return fmt.Errorf("%s is left as it was, since %w", h.ProfilePath(), err)
	}
	return WriteJSON(h.ProfilePath(), profile)
}

// A Connection is a client that keeps the home's profile up to date.
type Connection struct {
	*client.Client
	home   Home
	origin string
	// saved is used only by the client's calls of Save, which never overlap.
	saved time.Time
}

// Connect returns a client of the home's network. It sets options.Save.
func (h Home) Connect(options client.Options) (*Connection, error) {
	profile, err := h.Profile()
	if err != nil {
		return nil, err
	}
	// A library may have stored this. Commands never advance it, so each would look.
	profile.LookedAt = 0
	c := &Connection{home: h, origin: profile.Origin, saved: time.Now()}
	options.Save = func(learned client.Profile) {
		if time.Since(c.saved) > saveInterval {
			c.saved = time.Now()
			_ = c.save(learned) // Close tries again, and reports a failure.
		}
	}
	c.Client, err = client.New(*profile, options)
	if err != nil {
		return nil, err
	}
	return c, nil
}

func (c *Connection) save(learned client.Profile) error {
	return c.home.EditProfileFrom(c.origin, func(stored *client.Profile) {
		// Merging would otherwise use up the signs, for every command of this home.
		stored.LookDue = IsLookDue(stored, learned.Checkpoint)
		stored.MergeProven(learned)
	})
}

// LookEvery is how often a profile that is in use looks for a move that the set does not show.
const LookEvery = time.Hour

// IsLookDue reports whether validators may have moved since a stored profile last looked, given a client's checkpoint.
func IsLookDue(stored *client.Profile, after light.Checkpoint) bool {
	before := stored.Checkpoint
	return stored.LookDue || after.ProviderHeight > before.ProviderHeight &&
		(after.Time.Std().Truncate(LookEvery).After(before.Time.Std()) || !before.Set.IsPlacedAs(after.Set))
}

// Close saves what the client has learned, and ends its idle connections.
func (c *Connection) Close() error {
	c.Client.Close()
	return c.save(c.Profile())
}
