package home

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"sync"

	"harbor/client"
	"harbor/light"
)

// A ProfileKeeper writes back the last profile that it read, if the file has been lost or damaged. No node starts without one.
type ProfileKeeper struct {
	Home Home
	Log  *slog.Logger
	// CheckHome fails if the home is being deleted.
	CheckHome func() error
	// HasRun reports whether the provider's node has. Until then, the checkpoint that was read first may be the altered one.
	HasRun func() bool

	mu   sync.Mutex
	last *client.Profile
	// lastBytes is the file that last was read from, or nil.
	lastBytes []byte
}

// Last returns the last profile that could be read, or nil.
func (k *ProfileKeeper) Last() *client.Profile {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.last
}

// Keep returns the home's profile, after writing it back if it must.
func (k *ProfileKeeper) Keep() (*client.Profile, error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	damage := k.read()
	if damage == nil {
		return k.last, nil
	}
	if k.last == nil {
		k.last = k.readSpare()
	}
	if k.CheckHome() != nil || k.last == nil {
		return nil, damage
	}
	err := k.Home.RestoreProfile(*k.last, func() error {
		// A join may have come since the first reading.
		if damage = k.read(); damage == nil {
			return nil
		}
		return SetAside(k.Home.ProfilePath())
	})
	if err != nil {
		return nil, fmt.Errorf("%s cannot be read, nor written back: %w", k.Home.ProfilePath(), err)
	}
	if damage != nil {
		k.Log.Warn("the profile was lost or damaged, and has been written back; what was there is in profile.json"+damagedExtension, "cause", damage)
	}
	return k.last, nil
}

// Check is Keep where nobody waits for the answer.
func (k *ProfileKeeper) Check() {
	if _, err := k.Keep(); err != nil {
		k.Log.Error("no node can start until the profile is put right", "cause", err)
	}
}

// read keeps the stored profile, or says what is wrong with it.
func (k *ProfileKeeper) read() error {
	// It is read every few seconds, and a large set takes milliseconds to decode.
	before, err := os.ReadFile(k.Home.ProfilePath())
	if err == nil && k.lastBytes != nil && bytes.Equal(before, k.lastBytes) {
		return nil
	}
	profile, err := k.Home.Profile()
	if err != nil {
		return err
	}
	if k.last != nil && k.HasRun() && profile.Origin == k.last.Origin && contradicts(profile.Checkpoint, k.last.Checkpoint) {
		return fmt.Errorf("its checkpoint has other validators for provider block %d than it had", profile.Checkpoint.ProviderHeight)
	}
	k.last, k.lastBytes = profile, nil
	if after, err := os.ReadFile(k.Home.ProfilePath()); err == nil && bytes.Equal(before, after) {
		k.lastBytes = after
		k.writeSpare(after)
	}
	return nil
}

// spareProfilePath is a copy for a keeper that starts with a damaged profile, and so has none in memory.
func (h Home) spareProfilePath() string { return h.Path("run", "profile.json") }

func (k *ProfileKeeper) readSpare() *client.Profile {
	spare, err := ReadJSON[client.Profile](k.Home.spareProfilePath())
	if err != nil || MendProfile(spare) != nil {
		return nil
	}
	return spare
}

// writeSpare waits until a node has run on the profile, which shows it to be sound.
func (k *ProfileKeeper) writeSpare(text []byte) {
	if k.CheckHome() == nil && k.HasRun() {
		_ = WriteFile(k.Home.spareProfilePath(), text) // An older copy will do, and a full disk is reported elsewhere.
	}
}

// contradicts reports whether a checkpoint was altered in place. A new one, as from a join, has another height.
func contradicts(now, before light.Checkpoint) bool {
	return now.Network == before.Network && now.ProviderHeight == before.ProviderHeight && now.Set.Hash() != before.Set.Hash()
}

const damagedExtension = ".damaged"

// SetAside makes room for a sound file. The old one may be an edit with one mistake in it.
func SetAside(path string) error {
	if err := os.Rename(path, path+damagedExtension); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
