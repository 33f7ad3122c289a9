package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/client"
	"harbor/internal/crosschain/provider"
	"harbor/internal/ledger/ledgertest"
)

// A takeover records no hash, so nothing proves the kept blocks above the tip once their signers have been paid.
func TestEventsStopAtBlocksThatNothingProvesAndNameTheSuccessorsCursor(t *testing.T) {
	s := newSuccession(t, chain.NewestRules)
	s.Edit(func(n *ledgertest.Network) {
		quill := n.Consumer("quill")
		quill.Cut = true
		quill.Send("alice", pay(bob, 1)...)
		n.Step()
		launch := n.NewSuccessor("heir", quill)
		quill.Send("alice", pay(bob, 100)...)
		n.Pass(provider.Motion{Retire: new(quill.ID())})
		n.RunUntil(chain.Day, func() bool {
			return ledgertest.Ask(n.Provider, provider.LedgerQuery, provider.LedgerRequest{ID: 1}).State == provider.StateRetired
		})
		n.LaunchAs(launch).Send("alice", pay(bob, 3)...)
		foundersLeave(n)
		n.Run(3 * chain.Minute)
	})
	heir := s.Serve("heir")
	s.Run()
	profile := s.freshProfile()
	profile.URLs["heir"] = []string{heir.URL}
	c := s.connect(profile, client.Options{})
	successor, err := c.Ledger(t.Context(), "heir")
	require.NoError(t, err)
	deposits, _, err := readEvents(t, successor, client.EventFilter{Account: bob})
	require.NoError(t, err)
	require.Len(t, deposits, 1)

	deposits, _, err = readEvents(t, c.Open("quill", 1, 1), client.EventFilter{Account: bob})
	require.ErrorContains(t, err, "its successor's start at 0:0@2")
	require.Empty(t, deposits)
}
