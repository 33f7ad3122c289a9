package firststate_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/genesis/firststate"
	"harbor/internal/storage/largestate"
	"harbor/internal/storage/state"
)

// dealings gives a state of ledger 3 one foreign balance and one outgoing transfer.
func dealings(store app.Store) error {
	run, alice := app.NewRun(store), chain.Address{1}
	c := run.Context(app.Namespace, app.Moment{Domain: chain.Domain{Ledger: 3}, Rules: chain.NewestRules})
	run.Receive(c, chain.Transfer{Origin: 1, Number: 1, Asset: 1, To: alice, Amount: 9}, func(int64) error { return nil })
	_, err := c.Send(alice, app.Remittance{Ledger: 1, To: alice, Asset: 1, Amount: 4})
	return err
}

func inspect(t *testing.T, prepare ...func(app.Store) error) (*state.Tree, chain.Succession, error) {
	tree, err := firststate.Build(nil, prepare...)
	require.NoError(t, err)
	return inspectTree(t, tree)
}

func inspectTree(t *testing.T, tree *state.Tree) (*state.Tree, chain.Succession, error) {
	file, err := firststate.Spool(tree)
	require.NoError(t, err)
	found, err := firststate.Inspect(file, file.Size())
	return tree, found.Succession, err
}

func TestOnlyASuccessorStartsWithOtherLedgersFunds(t *testing.T) {
	whole, claim, err := inspect(t, dealings)
	require.NoError(t, err)
	require.Equal(t, chain.Succession{Currency: 3, Sent: 1, Received: 1}, claim)

	copied, err := firststate.Copy(largestate.EntriesOf(whole.Pin()))
	require.NoError(t, err)
	_, claim, err = inspectTree(t, copied)
	require.NoError(t, err)
	require.Zero(t, claim)

	for name, spoil := range map[string]func(app.Store){
		"no record of a predecessor": func(s app.Store) { s.Delete([]byte("b/port/"), nil) },
		"a transfer is missing":      func(s app.Store) { s.Delete([]byte("b/out/\x00\x00\x00\x00\x00\x00\x00\x00"), nil) },
		"a transfer is malformed":    func(s app.Store) { s.Set([]byte("b/out/\x00\x00\x00\x00\x00\x00\x00\x00"), []byte{1}, nil) },
		"a key is malformed":         func(s app.Store) { s.Set([]byte("b/held/x"), []byte{1}, nil) },
	} {
		_, _, err := inspect(t, dealings, func(s app.Store) error { spoil(s); return nil })
		require.ErrorContains(t, err, "not valid", name)
	}
}
