package client_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"harbor/api/harborv1"
	"harbor/app"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/crosschain/provider"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/node/server/servertest"
)

// newForeignHistory brings bob 500 of the provider's currency on quill. From the time that it returns, he pays 30 of it away.
func newForeignHistory(t *testing.T) (w *world, since chain.Time) {
	w = serveWorld(t, servertest.NewOf(t, ledgertest.Config{Start: chain.TimeOf(time.Now().Add(-time.Hour)), Consumers: []string{"quill"}}))
	w.Edit(func(n *ledgertest.Network) {
		quill := n.Consumer("quill")
		n.Do("alice", app.SendTransfer.With(app.Remittance{Ledger: quill.ID(), To: bob, Amount: 500}))
		n.RunUntil(chain.Minute, func() bool {
			return len(ledgertest.Ask(quill, app.Assets, app.AssetsRequest{Account: bob}).Holdings) > 0
		})
		since = quill.Head().Time + 1
		payForeign(n, quill, 30)
	})
	return w, since
}

func payForeign(n *ledgertest.Network, on *ledgertest.Ledger, amount uint64) {
	on.Send("bob", app.PayAsset.With(app.AssetPayment{To: carol, Amount: amount}))
	n.Step()
}

func serveIndexed(w *world, name string) *servertest.Port {
	var height uint64
	w.Edit(func(n *ledgertest.Network) { height = n.Consumer(name).Head().Height })
	return w.ServeIndexed(name, height)
}

func readHoldings(t *testing.T, l *client.Ledger, request client.StatementRequest) (all []client.Holding, _ error) {
	request.Account = bob
	for entries, err := range client.Statement(t.Context(), l, request) {
		if err != nil {
			return nil, err
		}
		for _, entry := range entries {
			all = append(all, entry.Holdings...)
		}
	}
	return all, nil
}

func TestAStatementAddsUpInOtherLedgersCurrencies(t *testing.T) {
	w, since := newForeignHistory(t)
	indexed := serveIndexed(w, "quill")
	quill := w.quill().At(indexed.URL)
	whole, err := readHoldings(t, quill, client.StatementRequest{})
	require.NoError(t, err)
	require.Equal(t, []client.Holding{{Change: 500, Balance: 500}, {Change: -30, Balance: 470}}, whole)

	// A block comes between the answers on the two kinds of currency.
	isPaid := false
	indexed.Lie(func(answer proto.Message) {
		if m, is := answer.(*harborv1.QueryResponse); is && !isPaid && m.AnswerJson == fmt.Sprint(ledgertest.Funds) {
			isPaid = true
			w.Edit(func(n *ledgertest.Network) { payForeign(n, n.Consumer("quill"), 7) })
		}
	})
	period, err := readHoldings(t, quill, client.StatementRequest{Period: client.Period{Since: since}})
	require.NoError(t, err)
	require.True(t, isPaid)
	require.Equal(t, []client.Holding{{Balance: 500}, {Change: -30, Balance: 470}}, period)

	lieIn(func(r *harborv1.GetHistoryResponse) { r.Blocks = nil })(indexed)
	_, err = readHoldings(t, quill, client.StatementRequest{TrustIndex: true})
	require.ErrorContains(t, err, "other ledgers' currencies")
}

func TestASuccessorsStatementOpensWithAllThatItTookOver(t *testing.T) {
	w, _ := newForeignHistory(t)
	w.Edit(func(n *ledgertest.Network) {
		launch := n.NewSuccessor("heir", n.Consumer("quill"))
		n.Pass(provider.Motion{Retire: new(n.Consumer("quill").ID())})
		n.RunUntil(chain.Day, func() bool {
			return ledgertest.Ask(n.Provider, provider.LedgerQuery, provider.LedgerRequest{ID: 1}).State == provider.StateRetired
		})
		payForeign(n, n.LaunchAs(launch), 70)
	})
	heir := w.connect(w.profile(), client.Options{}).Open("heir", 2, 2).At(serveIndexed(w, "heir").URL)
	all, err := readHoldings(t, heir, client.StatementRequest{})
	require.NoError(t, err)
	require.Equal(t, []client.Holding{{Balance: 470}, {Change: -70, Balance: 400}}, all)
}

func TestOnlyAMovementChangesABalance(t *testing.T) {
	w := newWorld(t, 0)
	var height uint64
	w.Edit(func(n *ledgertest.Network) {
		n.Do("bob", ledgertest.Delegate("v0", 500))
		height = n.Do("bob", ledgertest.Undelegate("v0", 200))
	})
	changes := map[string]int64{}
	for entries, err := range w.connect(w.profile(), client.Options{}).Provider().At(w.ServeIndexed(chain.ProviderName, height).URL).History(t.Context(), bob) {
		require.NoError(t, err)
		for _, entry := range entries {
			changes[entry.Kind] += entry.Change
		}
	}
	require.Equal(t, map[string]int64{client.OpeningBalance: 0, chain.EventTransfer: -500, "delegate": 0, "undelegate": 0}, changes)
}
