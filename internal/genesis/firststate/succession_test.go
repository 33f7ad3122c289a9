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

func TestOnlyASuccessorIsApprovedWithAccountsKeys(t *testing.T) {
	inspected := func(tree *state.Tree, err error) firststate.Summary {
		require.NoError(t, err)
		file, err := firststate.Spool(tree)
		require.NoError(t, err)
		found, err := firststate.Inspect(file, file.Size())
		require.NoError(t, err, "a ledger that was approved with them must still start")
		return found
	}
	thief := app.Keychain{Threshold: 1, Keys: []chain.Address{{2}}}
	for _, planted := range []chain.Operation{
		app.SetKeys.With(thief), app.CreateAccount.With(app.NewAccount{Keychain: thief}),
		app.Grant.With(app.Session{Key: thief.Keys[0], Until: chain.EndOfTime - 1, Operations: []string{"harbor-send"}}),
	} {
		tree, err := firststate.Build(nil, func(store app.Store) error {
			step, err := new(app.Application).Operation(planted.Kind).Decode(planted.Body)
			require.NoError(t, err)
			c := app.NewRun(store).Context(app.Namespace, app.Moment{Domain: chain.Domain{Ledger: 3}, Rules: chain.NewestRules})
			c.Sender = chain.Address{1}
			return step.Apply(c)
		})
		require.ErrorContains(t, inspected(tree, err).CheckLaunch(chain.Succession{}), "names keys", planted.Kind)
		whole := largestate.EntriesOf(tree.Pin())
		require.NoError(t, inspected(firststate.Copy(whole)).CheckLaunch(chain.Succession{}), planted.Kind)
		export := inspected(firststate.Export(whole, 3))
		require.NoError(t, export.CheckLaunch(chain.Succession{Currency: 3}))
		require.ErrorContains(t, export.CheckLaunch(chain.Succession{}), "does not account for")
	}
}

func TestNoneOfACopysCurrencyIsOnOtherLedgers(t *testing.T) {
	original, err := firststate.Build([]firststate.Grant{{Account: chain.Address{1}, Amount: 300}}, func(store app.Store) error {
		return app.Fund(store, chain.Abroad, 700)
	})
	require.NoError(t, err)
	copied, err := firststate.Copy(largestate.EntriesOf(original.Pin()))
	require.NoError(t, err)
	_, _, err = inspectTree(t, copied)
	require.NoError(t, err)
	view := app.NewUnmeteredView(copied.Pin(), app.Namespace, app.Moment{})
	require.Equal(t, []uint64{300, 0}, []uint64{view.Supply(), view.Balance(chain.Abroad)})
}
