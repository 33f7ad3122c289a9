package network

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"harbor/chain"
	"harbor/client"
	"harbor/internal/genesis/firststate"
	"harbor/internal/host/home"
	"harbor/internal/storage/snapshot"
)

// fileVersion is the version of the format of a File.
const fileVersion = 1

// A File is all that a home needs to join a network. None of it is secret, but whoever joins trusts
// its checkpoint, so it must come from a source that they trust.
type File struct {
	Version int            `json:"version"`
	Genesis *chain.Genesis `json:"genesis"`
	Profile client.Profile `json:"profile"`
	// FirstState is the provider's. Only founders need it here, since later nodes can fetch it.
	FirstState []byte `json:"first_state,omitempty"`
}

// File returns what a new network's founders join with.
func (b *Birth) File(apis []string) (*File, error) {
	profile, err := FirstProfile(b.Geneses[0], apis)
	if err != nil {
		return nil, err
	}
	var content bytes.Buffer
	if _, err := firststate.Write(&content, b.State); err != nil {
		return nil, err
	}
	return &File{Version: fileVersion, Genesis: b.Geneses[0], Profile: profile, FirstState: content.Bytes()}, nil
}

// Invitation returns what others join a running network with, from a profile that is up to date.
func Invitation(genesis *chain.Genesis, profile client.Profile) *File {
	return &File{Version: fileVersion, Genesis: genesis, Profile: profile}
}

// Export writes the file over nothing but another network file. A founding file may hold the only
// copy of a first state, so it gives way only if the home has that state too.
func (f *File) Export(h home.Home, path string) error {
	err := home.CheckOutput(path, "a network file that can be made again", func(old *File) bool {
		if old.Genesis == nil {
			return false
		}
		_, err := os.Stat(h.StatePath(old.Genesis.FirstState))
		return len(old.FirstState) == 0 || err == nil
	})
	if err != nil {
		return err
	}
	return home.WriteJSON(path, f)
}

// ParseFile reads a file and checks that its parts belong together.
func ParseFile(text []byte) (*File, error) {
	file := new(File)
	if err := json.Unmarshal(text, file); err != nil {
		return nil, err
	}
	switch genesis := file.Genesis; {
	case genesis == nil:
		return nil, errors.New("it has no genesis")
	case file.Version != fileVersion:
		return nil, fmt.Errorf("it has format version %d, and this program reads %d", file.Version, fileVersion)
	case genesis.Ledger != chain.ProviderID || genesis.Name != chain.ProviderName || genesis.NetworkID() != genesis.Network:
		return nil, errors.New("its genesis has been altered")
	case file.Profile.Network != genesis.Network:
		return nil, errors.New("its profile belongs to another network")
	}
	if err := errors.Join(file.Genesis.Settings.Check(), home.MendProfile(&file.Profile), file.checkState()); err != nil {
		return nil, err
	}
	return file, nil
}

func (f *File) checkState() error {
	if len(f.FirstState) == 0 {
		return nil
	}
	tree, err := snapshot.Load(bytes.NewReader(f.FirstState), int64(len(f.FirstState)))
	if err != nil || tree.Root() != f.Genesis.FirstState {
		return errors.New("its first state is not the one that its genesis names")
	}
	return nil
}

// Join makes the network a home's own. Joining the same one again renews the checkpoint and the
// addresses. A home never changes networks.
func (f *File) Join(h home.Home) error { return f.join(h, h.BeginJoin()) }

// JoinAfresh is Join for a home that must forget what it has verified.
func (f *File) JoinAfresh(h home.Home) error { return f.join(h, h.ReplaceProfile) }

func (f *File) join(h home.Home, setProfile func(client.Profile) error) error {
	// A damaged genesis is replaced. The profile then keeps another network out.
	var own chain.Hash
	if old, err := h.Genesis(chain.ProviderID); err == nil {
		own = old.Network
	} else if profile, err := h.Profile(); err == nil {
		own = profile.Network
	}
	if own != (chain.Hash{}) && own != f.Genesis.Network {
		return fmt.Errorf("the home %s belongs to network %v; use another --home", h, own)
	}
	if len(f.FirstState) > 0 {
		if err := home.WriteFile(h.StatePath(f.Genesis.FirstState), f.FirstState); err != nil {
			return err
		}
	}
	if err := h.SaveGenesis(f.Genesis); err != nil {
		return err
	}
	return setProfile(f.Profile)
}
