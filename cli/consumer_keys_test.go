package cli

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/chain"
	"harbor/codec"
	"harbor/internal/crosschain/provider"
	"harbor/internal/genesis/firststate"
	"harbor/internal/host/console"
	"harbor/internal/ledger/ledgertest"
)

func TestNoValidatorApprovesALaunchThatPlantsKeys(t *testing.T) {
	w := newWorld(t)
	tree, err := firststate.Build(nil, func(store app.Store) error {
		store.Set(append([]byte("b/keys/"), bob[:]...), codec.Encode(new(ledgertest.Keychain(1, "alice"))), nil)
		return nil
	})
	require.NoError(t, err)
	file, err := firststate.Spool(tree)
	require.NoError(t, err)
	w.Edit(func(n *ledgertest.Network) {
		launch := n.NewLedger("shop")
		launch.FirstState, launch.FirstStateBytes = tree.Root(), uint64(file.Size())
		n.Do("alice", provider.Launch.With(launch))
	})
	p := newProgram(&console.Console{Home: w.home, JSON: true}, nil)
	ledger, err := p.ledger(t.Context(), chain.ProviderName)
	require.NoError(t, err)
	require.NoError(t, ledger.PutFirstState(t.Context(), tree.Root(), file, file.Size()))
	launch, err := p.ledgerDetail(t.Context(), "shop")
	require.NoError(t, err)
	_, err = p.checkLaunch(t.Context(), &launch, scrutiny{force: true})
	require.ErrorContains(t, err, "names keys")
}

func TestACopyGivesNoAccountBackToARemovedKeyUnasked(t *testing.T) {
	w, path := newWorld(t), filepath.Join(t.TempDir(), "state")
	w.json("keys new dave")
	exportWith := func(keychain app.Keychain) {
		w.Edit(func(n *ledgertest.Network) {
			n.Consumer("quill").Send("bob", app.SetKeys.With(keychain))
			n.Step()
		})
		w.json("consumer export quill --out " + path)
	}
	launch := "consumer launch twin --app payments --from dave --sign-only --copy --state " + path
	exportWith(ledgertest.Keychain(1, "bob"))
	w.json(launch)
	exportWith(ledgertest.Keychain(1, "bob", "carol"))
	w.refuse(bob.String(), launch)
	exportWith(ledgertest.Keychain(1, "carol"))
	w.refuse(bob.String(), launch)
	w.json(launch + " --reset-keys")
}

func TestALedgerWithAFeeFundsSomebodyWhoCanOpenItsSharedAccounts(t *testing.T) {
	w := newWorld(t)
	w.json("keys new dave")
	launch := "consumer launch usd --app payments --from dave --sign-only --fund " + chain.SharedAddress(1, nil).String() + "=1000"
	w.refuse("--fund a key's own account", launch+" --fee 1")
	w.refuse("--fund a key's own account", launch+" --fee 5 --fund dave=4")
	w.json(launch + " --fee 5 --fund dave=5")
	w.json(launch + " --fee 0")
}

func TestACopyLocksNoSharedAccountUnasked(t *testing.T) {
	w, path := newWorld(t), filepath.Join(t.TempDir(), "state")
	w.json("keys new dave")
	created := app.NewAccount{Keychain: ledgertest.Keychain(2, "alice", "bob")}
	w.Edit(func(n *ledgertest.Network) {
		n.Consumer("quill").Send("alice", app.CreateAccount.With(created))
		n.Step()
	})
	w.json("consumer export quill --out " + path)
	launch := "consumer launch twin --app payments --from dave --sign-only --copy --state " + path
	w.json(launch)
	w.Edit(retireQuill)
	w.refuse(created.Address(1, ledgertest.Address("alice")).String(), launch)
	w.json(launch + " --reset-keys")
}
