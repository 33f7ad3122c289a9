package intake

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/apps/payments"
	"harbor/chain"
	"harbor/internal/engine/mempool"
	"harbor/internal/ledger/ledgertest"
)

func TestAStolenSessionKeyCannotKeepItsRevocationOutOfAPool(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Consumers: []string{"quill"}, Fee: 1})
	quill, alice, phone := n.Consumer("quill"), ledgertest.Address("alice"), ledgertest.Address("phone")
	budgets := []app.Budget{{Asset: quill.ID(), Amount: ledgertest.Funds}}
	quill.Send("alice", app.Grant.With(app.Session{Key: phone, Until: n.Now.Add(chain.Minute), Operations: []string{"pay"}, Budgets: budgets}))
	n.Run(2 * chain.Second)

	pool, gate := mempool.New(clientsBytes, 0), quill.Machine().OpenGate(n.Now)
	defer gate.Close()
	add := func(key string, after *chain.TxID, operation chain.Operation) error {
		tx := ledgertest.Seal(quill.Draft(alice, chain.TxBody{After: after, Operations: []chain.Operation{operation}}), chain.AsSender, key)
		pledge, err := gate.Admit(tx)
		require.NoError(t, err)
		return pool.Add(&mempool.Entry{Tx: tx, Owner: SenderOf(tx), Pledge: pledge}, mempool.Ledger{Time: gate.Head.Time, Saved: gate.Saved})
	}
	// It waits for a transaction that never comes, so it costs the thief nothing.
	everything := payments.Pay.With(payments.Payment{To: phone, Amount: quill.Balance("alice") - 1})
	never := quill.Draft(phone, chain.TxBody{Operations: []chain.Operation{everything}})
	require.NoError(t, add("phone", &never.ID, everything))
	require.ErrorIs(t, add("phone", nil, everything), mempool.ErrPledged)
	require.NoError(t, add("alice", nil, app.Revoke.With(app.Revocation{Key: phone})))
}
