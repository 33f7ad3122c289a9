package app_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/storage/state"
)

var alice, bob = chain.Address{1}, chain.Address{2}

// A fixture is an empty state with an unmetered context over it.
type fixture struct {
	*app.Context
	store *state.Draft
	run   *app.Run
}

func newFixture() fixture {
	store := state.New().Draft()
	run := app.NewRun(store)
	return fixture{run.Context(app.Namespace, app.Moment{}), store, run}
}

func newFundedFixture(t *testing.T, amount uint64) fixture {
	f := newFixture()
	require.NoError(t, app.Fund(f.store, alice, amount))
	return f
}

// try runs do as a transaction.
func (f fixture) try(do func()) error {
	_, err := f.run.Try(app.TxWork, func() error { do(); return nil })
	return err
}

func keysOf[K, V any](entries func(func(K, V) bool)) (keys []K) {
	for key := range entries {
		keys = append(keys, key)
	}
	return keys
}
