package firststate_test

import (
	"bytes"
	"encoding/binary"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/genesis/firststate"
	"harbor/internal/storage/largestate"
	"harbor/internal/storage/state"
)

var alice, bob = chain.Address{1}, chain.Address{2}

func entry(key string, value []byte) func(app.Store) error {
	return func(store app.Store) error {
		store.Set([]byte(key), value, nil)
		return nil
	}
}

// fileOf writes a state in which alice holds 100, changed afterwards by each edit.
func fileOf(t testing.TB, edits ...func(app.Store) error) ([]byte, chain.Hash) {
	fund := func(store app.Store) error { return app.Fund(store, alice, 100) }
	tree, err := firststate.Build(nil, append([]func(app.Store) error{fund}, edits...)...)
	require.NoError(t, err)
	var file bytes.Buffer
	root, err := firststate.Write(&file, tree)
	require.NoError(t, err)
	return file.Bytes(), root
}

func load(file []byte) (*state.Tree, error) {
	return firststate.Load(bytes.NewReader(file), int64(len(file)))
}

func TestABuiltStateLoadsWithItsBalances(t *testing.T) {
	for _, grants := range [][]firststate.Grant{nil, {{alice, 3}, {bob, 0}, {alice, chain.MaxAmount - 3}}} {
		built, err := firststate.Build(grants)
		require.NoError(t, err)
		var file bytes.Buffer
		written, err := firststate.Write(&file, built)
		require.NoError(t, err)

		tree, err := load(file.Bytes())
		require.NoError(t, err)
		require.Equal(t, written, tree.Root())
		view := app.NewView(tree.Pin(), app.Namespace, app.Moment{})
		require.Equal(t, view.Supply(), view.Balance(alice))
		require.Equal(t, grants != nil, view.Supply() == chain.MaxAmount)
	}
}

func TestAStateThatTheBankCouldNotHaveWrittenIsRefused(t *testing.T) {
	bobsKey := "b//" + string(bob[:])
	for name, c := range map[string]struct {
		edit func(app.Store) error
		want string
	}{
		"a consumer's record":  {entry("c/set", []byte{1}), "neither a balance"},
		"a short address":      {entry("b//short", []byte{1}), "neither a balance"},
		"nobody's balance":     {entry("b//"+string(make([]byte, 20)), []byte{1}), "neither a balance"},
		"funds beyond supply":  {entry(bobsKey, []byte{1}), "add up to 101"},
		"unbacked fee credit":  {entry("b/credit/"+string(bob[:]), []byte{1}), "only 0 is set aside"},
		"supply beyond funds":  {entry("b/supply", []byte{101}), "supply is 101"},
		"an empty value":       {entry(bobsKey, nil), "not an amount"},
		"a padded number":      {entry("b/supply", []byte{0x80 + 100, 0}), "not an amount"},
		"a balance past limit": {entry(bobsKey, binary.AppendUvarint(nil, 1<<64-100)), "not an amount"},
		"a sum past the limit": {entry(bobsKey, binary.AppendUvarint(nil, chain.MaxAmount)), "sum of the balances"},
	} {
		file, _ := fileOf(t, c.edit)
		_, err := load(file)
		require.ErrorContains(t, err, c.want, name)
	}
}

func TestFeeCreditGoesWithTheBalancesIntoACopy(t *testing.T) {
	file, want := fileOf(t, func(store app.Store) error {
		return app.NewRun(store).Context(app.Namespace, app.Moment{Rules: chain.FairRules}).Sponsor(alice, bob, 7)
	})
	original, err := load(file)
	require.NoError(t, err)
	copied, err := firststate.Copy(largestate.EntriesOf(original.Pin()))
	require.NoError(t, err)
	require.Equal(t, want, copied.Root())
}

func TestACutFileIsRefused(t *testing.T) {
	file, _ := fileOf(t)
	_, err := load(file[:len(file)-1])
	require.ErrorContains(t, err, "cannot be read")
}

func TestASuccessorInheritsOnlyBalancesAndApplicationData(t *testing.T) {
	data := entry("a/items/7", []byte("sword"))
	_, want := fileOf(t, data, func(store app.Store) error { app.TakeOver(store, 3); return nil })
	predecessor, err := firststate.Build([]firststate.Grant{{alice, 100}}, data, entry("c/set", []byte{1}))
	require.NoError(t, err)

	successor, err := firststate.Export(largestate.EntriesOf(predecessor.Pin()), 3)
	require.NoError(t, err)
	require.Equal(t, want, successor.Pin().Root())
}

func FuzzLoadAcceptsOnlyAStateWithItsOwnRoot(f *testing.F) {
	file, _ := fileOf(f, entry("a/items/7", nil))
	f.Add(file)
	f.Fuzz(func(t *testing.T, file []byte) {
		if tree, err := load(file); err == nil {
			rebuilt, err := largestate.Scratch(largestate.EntriesOf(tree.Pin()))
			require.NoError(t, err)
			require.Equal(t, tree.Root(), rebuilt.Pin().Root())
		}
	})
}

func TestCheckingAStateOfTinyEntriesTakesLessMemoryThanItsFile(t *testing.T) {
	file, root := fileOf(t, func(store app.Store) error {
		for i := range uint32(300_000) {
			store.Set(binary.BigEndian.AppendUint32([]byte(app.Namespace), i), nil, nil)
		}
		return nil
	})
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	found, err := firststate.Verify(bytes.NewReader(file), int64(len(file)))
	runtime.ReadMemStats(&after)
	require.NoError(t, err)
	require.Equal(t, root, found)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(len(file)/4))
}
