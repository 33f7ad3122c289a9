package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/crosschain/provider"
	"harbor/internal/engine"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/node/server/servertest"
)

// A retiredWorld is one whose quill halted, and was then retired without hearing of it.
type retiredWorld struct {
	*world
	// saved is in quill's last block, which the bad node lacks. lost was signed with it, and is in none.
	saved, lost *chain.Tx
	last        uint64
	retiredAt   chain.Time
}

// hourOldWorld has periods of about a minute, and no block yet.
func hourOldWorld(t *testing.T) *retiredWorld {
	t.Parallel()
	return &retiredWorld{world: serveWorld(t, servertest.NewUnder(t, time.Hour, ledgertest.Settings()))}
}

func newRetiredWorld(t *testing.T) *retiredWorld {
	w := hourOldWorld(t)
	w.Edit(func(n *ledgertest.Network) {
		n.Step()
		n.Consumer("quill").Cut = true
		n.Run(5 * chain.Second)
	})
	w.bad.Behave(servertest.Conduct{Lagging: true})
	w.Edit(func(n *ledgertest.Network) {
		quill := n.Consumer("quill")
		n.RunUntil(chain.Minute, func() bool { return n.Now.Add(chain.Second) == quill.Head().LeaseEnd })
		w.saved, w.lost = quill.Send("alice", pay(bob, 9)...).Tx, w.expiringAt(n.Now.Add(chain.Minute))
		n.Pass(provider.Motion{Retire: new(quill.ID())})
		record := func() provider.Ledger {
			return ledgertest.Ask(n.Provider, provider.LedgerQuery, provider.LedgerRequest{ID: quill.ID()})
		}
		n.RunUntil(30*chain.Minute, func() bool { return record().State == provider.StateRetired })
		w.last, w.retiredAt = quill.Head().Height, record().Deadline.Time
		require.Greater(t, w.saved.Guard.Expiry, quill.Head().Time)
	})
	w.Step()
	w.good.Behave(refusing(engine.RefusedHalted))
	w.bad.Behave(servertest.Conduct{Lagging: true, Refusal: &engine.Refusal{Code: engine.RefusedHalted}})
	return w
}

func (w *retiredWorld) expiringAt(expiry chain.Time) *chain.Tx {
	body := chain.TxBody{Ledger: 1, Guard: chain.Guard{Expiry: expiry}, Operations: pay(bob, 1)}
	tx, err := chain.SignTx(w.Checkpoint().Network, alice, body)
	require.NoError(w.t, err)
	return tx
}

// through returns quill as a new client sees it through one node. It is too patient to pass a test by
// giving up.
func (w *retiredWorld) through(port *servertest.Port) *client.Ledger {
	return w.connect(w.profile(), client.Options{Patience: time.Hour}).Open("quill", 1, 1).At(port.URL)
}

func (w *retiredWorld) lookUp(port *servertest.Port, tx *chain.Tx) *client.Transaction {
	found, err := w.through(port).Transaction(w.t.Context(), tx.ID, api.MaxWait)
	require.NoError(w.t, err)
	return found
}

func TestRetirementIsNamedForATransactionThatExpiresAfterTheLastBlock(t *testing.T) {
	w := newRetiredWorld(t)
	retired := &client.Retired{Ledger: "quill", At: w.retiredAt, Searched: w.last}
	require.Equal(t, &client.Transaction{Status: api.StatusUnknown, Retired: retired}, w.lookUp(w.good, w.lost))

	_, err := w.through(w.good).Send(t.Context(), w.lost)
	require.Equal(t, &client.Undecided{ID: w.lost.ID, Cause: retired}, err)
	require.ErrorContains(t, err, "quill was retired")
	require.NotContains(t, err.Error(), "look it up")
}

func TestRetirementDoesNotDenyWhatANodeLacksOrHides(t *testing.T) {
	w := newRetiredWorld(t)
	hidden := w.lookUp(w.bad, w.saved)
	require.Equal(t, api.StatusUnknown, hidden.Status)
	require.Less(t, hidden.Retired.Searched, w.last)
	_, err := w.through(w.bad).Send(t.Context(), w.saved)
	require.IsType(t, &client.Undecided{}, err)

	w.good.Lie(func(answer proto.Message) {
		if response, ok := answer.(*harborv1.GetTransactionResponse); ok {
			response.Status = api.StatusUnknown
		}
	})
	require.Equal(t, api.StatusSucceeded, w.lookUp(w.good, w.saved).Status)
	receipt, err := w.through(w.good).Send(t.Context(), w.saved)
	require.NoError(t, err)
	require.Equal(t, w.last, receipt.Height)
}

func TestRetirementProvesExpiredWhatWasNotValidBeforeIt(t *testing.T) {
	w := newRetiredWorld(t)
	edge := w.retiredAt.Add(chain.MaxTxLifetime)
	require.Equal(t, api.StatusUnknown, w.lookUp(w.good, w.expiringAt(edge)).Status)
	require.Equal(t, api.StatusExpired, w.lookUp(w.good, w.expiringAt(edge+1)).Status)
	_, err := w.through(w.good).Send(t.Context(), w.expiringAt(edge+1))
	require.ErrorIs(t, err, client.ErrExpired)

	// Its id might be that of another ledger's transaction, which can still be saved.
	unexpired := w.payment(w.through(w.good), 1, 0)
	require.Equal(t, api.StatusUnknown, w.lookUp(w.good, unexpired).Status)

	w.good.Kill()
	require.Equal(t, api.StatusExpired, w.lookUp(w.good, w.expiringAt(edge+1)).Status)
}

func TestRetirementIsNamedWhenNodesRefuseOrAreGone(t *testing.T) {
	w := newRetiredWorld(t)
	quill := w.through(w.good)
	err := sendToRefusers(t, quill, w.payment(quill, 1, 0))
	require.IsType(t, &client.Refusal{}, err)
	require.ErrorContains(t, err, "(halted): quill was retired")

	w.good.Kill()
	_, err = quill.Sign(t.Context(), alice, client.Draft{Operations: pay(bob, 1)})
	require.ErrorContains(t, err, "quill was retired")
	_, err = quill.Send(t.Context(), w.payment(quill, 1, 0))
	require.ErrorContains(t, err, "quill was retired")
	_, err = quill.Transaction(t.Context(), w.saved.ID, 0)
	require.ErrorAs(t, err, new(*client.Retired))
	require.ErrorAs(t, err, new(*client.NodeError))
}

func TestALedgerThatIsOnlyRetiringDecidesNothing(t *testing.T) {
	w := hourOldWorld(t)
	w.Edit(func(n *ledgertest.Network) {
		n.Step()
		n.Consumer("quill").Stopped = true
		n.Pass(provider.Motion{Retire: new(n.Consumer("quill").ID())})
	})
	// The deadline's time passes, but not its height.
	w.Step()
	tx := w.expiringAt(chain.TimeOf(time.Now().Add(-time.Minute)))
	found, err := w.through(w.good).Transaction(t.Context(), tx.ID, 0)
	require.NoError(t, err)
	require.Equal(t, &client.Transaction{Status: api.StatusUnknown}, found)
}
