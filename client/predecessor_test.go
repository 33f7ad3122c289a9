package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/client"
	"harbor/internal/crosschain/provider"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/node/server/servertest"
)

func TestANameDoesNotHideItsPredecessorsEvents(t *testing.T) {
	t.Parallel()
	start := chain.TimeOf(time.Now().Add(-time.Hour))
	w := serveWorld(t, servertest.NewOf(t, ledgertest.Config{Start: start, Consumers: []string{"quill"}}))
	var launchedAt chain.Time
	w.Edit(func(n *ledgertest.Network) {
		quill := n.Consumer("quill")
		quill.Send("alice", pay(bob, 1)...)
		n.Pass(provider.Motion{Retire: new(quill.ID())})
		n.RunUntil(chain.Day, func() bool {
			return ledgertest.Ask(n.Provider, provider.LedgerQuery, provider.LedgerRequest{ID: 1}).State == provider.StateRetired
		})
		heir := n.LaunchAs(n.NewSuccessor("quill", quill))
		launchedAt = heir.Genesis.Time
		heir.Send("alice", pay(bob, 2)...)
		n.Step()
	})
	profile := w.profile()
	profile.URLs["quill"] = []string{w.Serve("quill").URL}
	quill, err := w.connect(profile, client.Options{}).Ledger(t.Context(), "quill")
	require.NoError(t, err)

	_, _, err = readEvents(t, quill, client.EventFilter{})
	require.ErrorContains(t, err, "its successor's start at 0:0@2", "no node of the predecessor is in reach")
	periods := []client.Period{{}, {Since: start}, {Until: chain.TimeOf(time.Now())}}
	// The search for a time asks the successor's node for one of the predecessor's blocks.
	causes := []string{"quill (id 1) has been taken over", "there is no block", "quill (id 1) has been taken over"}
	for i, period := range periods {
		deposits, _, err := readEvents(t, quill, client.EventFilter{OneLedger: true, Period: period})
		require.ErrorContains(t, err, causes[i])
		require.Empty(t, deposits)
	}
	for _, err := range client.Statement(t.Context(), quill, client.StatementRequest{Account: bob, Period: client.Period{Since: start}}) {
		require.ErrorContains(t, err, "reaches back")
	}
	deposits, _, err := readEvents(t, quill, client.EventFilter{Period: client.Period{Since: launchedAt}})
	require.NoError(t, err)
	require.Len(t, deposits, 1)

	profile.URLs["quill"] = append(profile.URLs["quill"], w.good.URL)
	quill, err = w.connect(profile, client.Options{}).Ledger(t.Context(), "quill")
	require.NoError(t, err)
	for _, period := range periods {
		deposits, _, err = readEvents(t, quill, client.EventFilter{OneLedger: true, Period: period})
		require.NoError(t, err)
		require.Len(t, deposits, 2)
	}
}

func TestANameThatHasComeBackToItsLineStartsAtItsFirstLedger(t *testing.T) {
	t.Parallel()
	start := chain.TimeOf(time.Now().Add(-time.Hour))
	w := serveWorld(t, servertest.NewOf(t, ledgertest.Config{Start: start, Consumers: []string{"quill"}}))
	var heir *ledgertest.Ledger
	w.Edit(func(n *ledgertest.Network) {
		heir = n.Consumer("quill")
		heir.Send("alice", pay(bob, 1)...)
	})
	profile := w.profile()
	for _, name := range []string{"second", "quill"} {
		w.Edit(func(n *ledgertest.Network) {
			n.Pass(provider.Motion{Retire: new(heir.ID())})
			n.RunUntil(chain.Day, func() bool {
				return ledgertest.Ask(n.Provider, provider.LedgerQuery, provider.LedgerRequest{ID: heir.ID()}).State == provider.StateRetired
			})
			heir = n.LaunchAs(n.NewSuccessor(name, heir))
			heir.Send("alice", pay(bob, 2)...)
			n.Step()
		})
		profile.URLs[name] = append(profile.URLs[name], w.Serve(name).URL)
	}
	quill, err := w.connect(profile, client.Options{}).Ledger(t.Context(), "quill")
	require.NoError(t, err)
	for _, filter := range []client.EventFilter{{}, {OneLedger: true, Period: client.Period{Since: start}}} {
		deposits, _, err := readEvents(t, quill, filter)
		require.NoError(t, err)
		require.Len(t, deposits, 3)
	}
}

func TestAPeriodNeedsNoNodeOfAPredecessorThatNeverHadTheName(t *testing.T) {
	t.Parallel()
	start := chain.TimeOf(time.Now().Add(-time.Hour))
	w := serveWorld(t, servertest.NewOf(t, ledgertest.Config{Start: start, Consumers: []string{"quill"}}))
	w.Edit(func(n *ledgertest.Network) {
		heir := n.Consumer("quill")
		for _, name := range []string{"second", "third"} {
			n.Pass(provider.Motion{Retire: new(heir.ID())})
			n.RunUntil(chain.Day, func() bool {
				return ledgertest.Ask(n.Provider, provider.LedgerQuery, provider.LedgerRequest{ID: heir.ID()}).State == provider.StateRetired
			})
			heir = n.LaunchAs(n.NewSuccessor(name, heir))
			heir.Send("alice", pay(bob, 2)...)
			n.Step()
		}
	})
	profile := w.profile()
	profile.URLs["third"] = []string{w.Serve("third").URL}
	third, err := w.connect(profile, client.Options{}).Ledger(t.Context(), "third")
	require.NoError(t, err)
	deposits, _, err := readEvents(t, third, client.EventFilter{Period: client.Period{Since: start}})
	require.NoError(t, err)
	require.Len(t, deposits, 1)
}
