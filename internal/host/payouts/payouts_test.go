package payouts

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/apps/payments"
	"harbor/chain"
	"harbor/internal/host/home"
)

var payer = chain.NewPrivateKey()

// twins is an order of rows that are all alike.
func twins(rows int) (order Order) {
	for row := range rows {
		order.Payments = append(order.Payments, Payment{Row: row + 1, To: chain.Address{1}, Amount: 3})
	}
	return order
}

// salted signs with each of some salts in turn.
func salted(salts ...uint32) func(*Payment) (*chain.Tx, error) {
	return func(p *Payment) (*chain.Tx, error) {
		guard := chain.Guard{Expiry: 1, Salt: salts[0]}
		salts = salts[1:]
		return chain.SignTx(chain.Hash{}, payer, chain.TxBody{
			Guard: guard, Operations: []chain.Operation{payments.Pay.With(payments.Payment{To: p.To, Amount: p.Amount})},
		})
	}
}

func TestABatchWhoseJournalHasLostSentPaymentsIsNotTakenUp(t *testing.T) {
	for name, c := range map[string]struct {
		harm    func([]byte) []byte
		refused bool
	}{
		"a flipped bit":     {func(text []byte) []byte { text[len(text)/2] ^= 1; return text }, true},
		"a short copy":      {func(text []byte) []byte { return text[:len(text)-1] }, true},
		"a later torn note": {func(text []byte) []byte { return append(text, 0, 0, 1, 0, '{') }, false},
	} {
		t.Run(name, func(t *testing.T) {
			h := home.Home(t.TempDir())
			b, err := Open(t.Context(), h, twins(3), nil)
			require.NoError(t, err)
			require.NoError(t, b.prepare(b.Payments, salted(1, 2, 3)))
			require.NoError(t, b.Close())
			path := h.Path("batches", b.Name, "journal")
			text, err := os.ReadFile(path)
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(path, c.harm(text), 0o600))

			for range 2 {
				if b, err = Open(t.Context(), h, twins(3), nil); c.refused {
					require.ErrorContains(t, err, "could pay some twice")
					continue
				}
				require.NoError(t, err)
				require.True(t, b.Payments[2].MayBePaid())
				require.NoError(t, b.Close())
			}
		})
	}
}

func TestRowsThatAreAlikeNeverShareATransaction(t *testing.T) {
	b, err := Open(t.Context(), home.Home(t.TempDir()), twins(3), nil)
	require.NoError(t, err)
	require.NoError(t, b.prepare(b.Payments[:2], salted(1, 1, 2)))
	require.NoError(t, b.prepare(b.Payments[2:], salted(2, 3)))
	ids := map[chain.TxID]bool{}
	for _, p := range b.Payments {
		ids[p.ID] = true
	}
	require.Len(t, ids, 3, "one receipt would count two rows as paid")
	require.NoError(t, b.Close())
}
