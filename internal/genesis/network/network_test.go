package network_test

import (
	"encoding/json"
	"errors"
	"os"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/crosschain/provider"
	"harbor/internal/genesis/firststate"
	"harbor/internal/genesis/network"
	"harbor/internal/host/home"
)

var operator = chain.KeyFromSeed([32]byte{1}).Address()

func found(t testing.TB) (*network.Birth, *network.File) {
	birth, err := network.Found(provider.Founding{
		Time: 1_800_000_000_000, Settings: chain.DefaultSettings(),
		Validators:  []provider.Founder{provider.NewFounder("north", operator, chain.KeyFromSeed([32]byte{2}), "north.test:26000", "", 1000)},
		Delegations: []provider.FoundingDelegation{{Delegator: operator, Validator: "north", Amount: 500}},
		Consumers:   []provider.NewLedger{{Name: "quill", Terms: chain.Terms{Application: "payments", Version: 1}}},
	}, []firststate.Grant{{Account: operator, Amount: 7}})
	require.NoError(t, err)
	file, err := birth.File([]string{"north.test:26100"})
	require.NoError(t, err)
	return birth, file
}

func TestStakeIsFundedOnTopOfTheGrants(t *testing.T) {
	birth, _ := found(t)
	version := birth.State.Pin()
	defer version.Release()
	view := app.NewView(version, app.Namespace, app.Moment{})
	require.EqualValues(t, 7, view.Balance(operator))
	require.EqualValues(t, 1507, view.Supply())
	require.Equal(t, version.Root(), birth.Geneses[0].FirstState)
	require.Equal(t, chain.Domain{Network: birth.Geneses[0].NetworkID(), Ledger: 1}, birth.Geneses[1].Domain)
}

func TestClientsThatShareAHomeNeverMoveItsProfileBack(t *testing.T) {
	_, file := found(t)
	h := home.Home(t.TempDir())
	require.NoError(t, file.Join(h))
	var group sync.WaitGroup
	failures := make([]error, 16)
	for i := range failures {
		c, err := h.Connect(client.Options{})
		require.NoError(t, err)
		c.Open("quill", chain.LedgerID(i+1), 1)
		group.Go(func() { failures[i] = c.Close() })
	}
	group.Wait()
	require.NoError(t, errors.Join(failures...))
	require.NoError(t, file.Join(h), "joining again")
	profile, err := h.Profile()
	require.NoError(t, err)
	require.EqualValues(t, len(failures), profile.Ledgers["quill"].ID)
}

func TestASaveThatEndsDuringAJoinDoesNotUndoIt(t *testing.T) {
	_, file := found(t)
	h := home.Home(t.TempDir())
	require.NoError(t, file.Join(h))
	forked, genesis := file.Profile, h.GenesisPath(chain.ProviderID)
	forked.Checkpoint.ProviderHeight += 100
	require.NoError(t, os.Remove(h.ProfilePath()))

	// A pipe in place of the genesis holds the join up, as a slow disk would, until the save has ended.
	require.NoError(t, errors.Join(os.Remove(genesis), syscall.Mkfifo(genesis, 0o600)))
	saved := make(chan error, 1)
	go func() {
		pipe, err := os.OpenFile(genesis, os.O_WRONLY, 0)
		saved <- errors.Join(err, home.WriteJSON(h.ProfilePath(), forked), pipe.Close())
	}()
	require.NoError(t, file.Join(h))
	require.NoError(t, <-saved)
	stored, err := h.Profile()
	require.NoError(t, err)
	require.Equal(t, file.Profile.Checkpoint.ProviderHeight, stored.Checkpoint.ProviderHeight)
}

func FuzzParseFile(f *testing.F) {
	_, file := found(f)
	text, err := json.Marshal(file)
	require.NoError(f, err)
	f.Add(text)
	f.Add([]byte(`{"version":1,"genesis":{},"profile":{"checkpoint":{"validators":[]}}}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		if file, err := network.ParseFile(text); err == nil {
			require.Equal(t, file.Genesis.NetworkID(), file.Profile.Checkpoint.Network)
		}
	})
}

func TestAJoinAfreshKeepsNothingOfTheProfile(t *testing.T) {
	_, file := found(t)
	h := home.Home(t.TempDir())
	require.NoError(t, file.Join(h))
	require.NoError(t, h.EditProfile(func(p *client.Profile) { p.Checkpoint.ProviderHeight += 100 }))
	forked, err := h.Profile()
	require.NoError(t, err)

	require.NoError(t, file.JoinAfresh(h))
	require.NoError(t, h.EditProfileFrom(forked.Origin, func(p *client.Profile) { p.MergeProven(*forked) }))
	stored, err := h.Profile()
	require.NoError(t, err)
	require.Equal(t, file.Profile.Checkpoint.ProviderHeight, stored.Checkpoint.ProviderHeight)
}
