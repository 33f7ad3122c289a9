package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/api"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/crosschain/provider"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/node/server/servertest"
)

func TestClosingsBelowABlockThatIsKnownToExistProveNothing(t *testing.T) {
	for name, providerHasRead := range map[string]bool{"to the provider": true, "to another node": false} {
		t.Run(name, func(t *testing.T) {
			w := hourOldWorld(t)
			w.Edit(func(n *ledgertest.Network) { n.Run(5 * chain.Second) })
			profile := w.profile()
			if providerHasRead {
				profile.URLs["quill"] = nil
			}
			var early *servertest.Port
			for _, closer := range []string{"v0", "v1", "v3"} {
				early = w.Serve("quill")
				early.Behave(servertest.Conduct{Closes: closer, Lagging: true})
				profile.URLs["quill"] = append(profile.URLs["quill"], early.URL)
			}
			w.Edit(func(n *ledgertest.Network) {
				quill := n.Consumer("quill")
				quill.Cut = !providerHasRead
				w.saved = quill.Send("alice", pay(bob, 9)...).Tx
				n.Step()
				savedIn := quill.Head().Height
				n.Pass(provider.Motion{Retire: new(quill.ID())})
				var record provider.Ledger
				n.RunUntil(30*chain.Minute, func() bool {
					record = ledgertest.Ask(n.Provider, provider.LedgerQuery, provider.LedgerRequest{ID: quill.ID()})
					return record.State == provider.StateRetired
				})
				require.Equal(t, providerHasRead, record.ReportedHeight >= savedIn)
				n.Run(3 * chain.Minute)
			})
			w.Step()
			found, err := w.connect(profile, client.Options{}).Open("quill", 1, 1).At(early.URL).Transaction(t.Context(), w.saved.ID, 0)
			require.NoError(t, err)
			require.Equal(t, api.StatusUnknown, found.Status)
		})
	}
}
