package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/chain"
	"harbor/client"
	"harbor/client/transfers"
	"harbor/internal/crosschain/provider"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/node/server/servertest"
)

func TestATransferThatNeverLeftIsNotTakenForAnotherAfterTwoTakeovers(t *testing.T) {
	t.Parallel()
	config := ledgertest.Config{Start: chain.TimeOf(time.Now().Add(-time.Hour)), Consumers: []string{"quill"}}
	w := serveWorld(t, servertest.NewOf(t, config))
	var left, undone, namesake chain.Transfer
	w.Edit(func(n *ledgertest.Network) {
		send := func(from *ledgertest.Ledger) chain.Transfer {
			sent := from.Send("alice", app.SendTransfer.With(app.Remittance{Ledger: chain.ProviderID, To: bob, Asset: 1, Amount: 5}))
			n.Run(2 * chain.Second)
			told, _ := chain.TransferOf(sent.Events[1])
			return told
		}
		retire := func(l *ledgertest.Ledger) {
			n.Pass(provider.Motion{Retire: new(l.ID())})
			n.RunUntil(chain.Day, func() bool {
				return ledgertest.Ask(n.Provider, provider.LedgerQuery, provider.LedgerRequest{ID: l.ID()}).State == provider.StateRetired
			})
		}
		quill := n.Consumer("quill")
		left = send(quill)
		launch := n.NewSuccessor("second", quill)
		quill.Cut = true
		undone = send(quill)
		retire(quill)
		second := n.LaunchAs(launch)
		namesake = send(second)
		retire(second)
		n.LaunchAs(n.NewSuccessor("third", second))
		n.Run(2 * chain.Second)
	})
	require.Equal(t, undone, namesake, "only its ledger tells one from the other")
	profile := w.profile()
	profile.URLs["third"] = []string{w.Serve("third").URL}
	c := w.connect(profile, client.Options{})
	track := func(from chain.LedgerID, sent chain.Transfer) (transfers.Progress, error) {
		l, err := c.LedgerByID(t.Context(), from)
		require.NoError(t, err)
		return transfers.Track(t.Context(), c, l, sent)
	}
	_, err := track(1, undone)
	require.ErrorIs(t, err, transfers.ErrNeverLeft)
	for from, sent := range map[chain.LedgerID]chain.Transfer{1: left, 2: namesake} {
		progress, err := track(from, sent)
		require.NoError(t, err)
		require.Equal(t, transfers.Delivered, progress.Status)
	}
}

func TestATransferIsTrackedToADestinationThatIsSlowToAnswer(t *testing.T) {
	w := newWorld(t, time.Minute)
	var sent chain.Transfer
	w.Edit(func(n *ledgertest.Network) {
		result := n.Provider.Send("alice", app.SendTransfer.With(app.Remittance{Ledger: 1, To: bob, Amount: 5}))
		n.Run(2 * chain.Second)
		sent, _ = chain.TransferOf(result.Events[1])
	})
	profile := w.profile()
	profile.URLs["quill"] = []string{w.good.URL}
	c := w.connect(profile, client.Options{})

	// That outlasts the time after which the provider is asked instead, and the provider cannot tell.
	w.good.Freeze()
	defer time.AfterFunc(4*time.Second, w.good.Thaw).Stop()
	progress, err := transfers.Track(t.Context(), c, c.Provider(), sent)
	require.NoError(t, err)
	require.Equal(t, transfers.Delivered, progress.Status)
}

func TestADeliveredTransferIsNotCalledInFlightWhenItsDestinationFallsSilent(t *testing.T) {
	w := newWorld(t, time.Minute)
	var sent chain.Transfer
	w.Edit(func(n *ledgertest.Network) {
		result := n.Provider.Send("alice", app.SendTransfer.With(app.Remittance{Ledger: 1, To: bob, Amount: 5}))
		n.RunUntil(chain.Minute, func() bool {
			return ledgertest.Ask(n.Consumer("quill"), app.TraceTransfer, app.TransferID{}).Newest > 0
		})
		sent, _ = chain.TransferOf(result.Events[1])
	})
	w.good.Kill()
	w.bad.Kill()
	c := w.connect(w.profile(), client.Options{})
	progress, err := transfers.Track(t.Context(), c, c.Provider(), sent)
	require.NoError(t, err)
	require.Equal(t, transfers.Unknown, progress.Status)
}

func TestATransferIsFinalOnlyInABlockThatNoVoteCanGiveUp(t *testing.T) {
	for status, c := range map[string]struct{ from, to chain.LedgerID }{transfers.Delivered: {0, 1}, transfers.Returned: {1, 9}} {
		for name, settle := range map[string]func(*ledgertest.Network){
			"read": func(n *ledgertest.Network) {
				n.Consumer("quill").Cut = false
				n.Step()
			},
			"ended": func(n *ledgertest.Network) {
				n.Pass(provider.Motion{Retire: new(chain.LedgerID(1))})
				n.RunUntil(chain.Day, func() bool {
					return ledgertest.Ask(n.Provider, provider.LedgerQuery, provider.LedgerRequest{ID: 1}).State == provider.StateRetired
				})
				n.Close("quill")
			},
		} {
			t.Run(status+" and "+name, func(t *testing.T) {
				w := hourOldWorld(t)
				var sent chain.Transfer
				w.Edit(func(n *ledgertest.Network) {
					quill := n.Consumer("quill")
					n.Step()
					result := []*ledgertest.Ledger{n.Provider, quill}[c.from].Send("alice", app.SendTransfer.With(app.Remittance{Ledger: c.to, To: bob, Asset: c.from, Amount: 5}))
					n.RunUntil(chain.Minute, func() bool { return ledgertest.Ask(quill, app.TraceTransfer, app.TransferID{}).Received > 0 })
					sent, _ = chain.TransferOf(result.Events[1])
					quill.Cut = true
				})
				track := func() string {
					client := w.connect(w.profile(), client.Options{})
					from, err := client.LedgerByID(t.Context(), c.from)
					require.NoError(t, err)
					progress, err := transfers.Track(t.Context(), client, from, sent)
					require.NoError(t, err)
					return progress.Status
				}
				require.Equal(t, transfers.InFlight, track())
				w.Edit(settle)
				require.Equal(t, status, track())
			})
		}
	}
}
