package apptest_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/app/apptest"
	"harbor/chain"
)

type lastComplaint string

func (*lastComplaint) Helper() {}

func (c *lastComplaint) Fatalf(format string, arguments ...any) {
	*c = lastComplaint(fmt.Sprintf(format, arguments...))
}

func TestAnEscrowThatIsKeylessLeavesOutFailsTheTest(t *testing.T) {
	escrow := chain.ReservedAddress("escrow")
	release := app.NewOperation("release", func(c *app.Context, amount uint64) error { return c.Transfer(escrow, c.Sender, amount) })
	application := &app.Application{Name: "vault", Version: 1, Operations: []app.AnyOperation{release}}
	run := func() (complaint lastComplaint) {
		fund := func(store app.Store) error { return app.Fund(store, escrow, 5) }
		apptest.New(&complaint, application, apptest.Funds{"alice": 0}, fund).Must("alice", release.With(5))
		return complaint
	}
	require.Contains(t, run(), "IsKeyless must say so")
	application.IsKeyless = func(_ *app.View, account chain.Address) bool { return account == escrow }
	require.Empty(t, run())
}
