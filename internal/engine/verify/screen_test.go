package verify

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/apps/payments"
	"harbor/chain"
	"harbor/internal/crosschain/consumer"
	"harbor/internal/engine/mempool"
	"harbor/internal/engine/trace"
	"harbor/internal/ledger"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/storage/state"
)

// A stage finds that one transaction runs away.
type stage struct {
	runaway       chain.TxID
	tried         []chain.TxID
	triedTogether []*chain.Tx
}

func (*stage) Takes(*app.Application) bool { return true }

func (s *stage) Rehearse(_ *app.Application, _ app.Reader, _ ledger.Setting, tx *chain.Tx) error {
	if s.tried = append(s.tried, tx.ID); tx.ID == s.runaway {
		return ledger.ErrRunaway
	}
	return nil
}

func (s *stage) RehearseTogether(_ *app.Application, _ app.Reader, _ ledger.Setting, txs []*chain.Tx) bool {
	s.triedTogether = txs
	return !slices.ContainsFunc(txs, func(tx *chain.Tx) bool { return tx.ID == s.runaway })
}

func TestOnlyASenderWhoHasSignedAndCanPayGetsARehearsal(t *testing.T) {
	tree, s := state.New(), new(stage)
	draft := tree.Draft()
	require.NoError(t, app.Fund(draft, ledgertest.Address("alice"), 100))
	genesis := &chain.Genesis{
		Domain: chain.Domain{Ledger: 1}, Name: "quill", Time: ledgertest.Epoch, FirstState: draft.Root(),
		Settings: chain.DefaultSettings(), Terms: chain.Terms{Application: "payments", Version: 1, Fee: 1},
		Validators: []chain.Validator{{Name: "v0", Power: 1, Key: ledgertest.SigningKey("v0").Public(), Operator: ledgertest.Address("v0")}},
	}
	draft.Commit()
	machine, err := ledger.Start(ledger.Rules{Role: consumer.NewRole(), Application: payments.Application, Watch: &ledger.Watch{Stage: s}}, genesis, tree)
	require.NoError(t, err)
	var salt uint32
	pay := func(from string) *chain.Tx {
		salt++
		tx, err := chain.SignTx(genesis.Network, ledgertest.Key(from), chain.TxBody{
			Ledger: 1, MaxFee: 1, Guard: chain.Guard{Expiry: ledgertest.Epoch.Add(chain.Minute), Salt: salt},
			Operations: []chain.Operation{payments.Pay.With(payments.Payment{To: ledgertest.Address("bob"), Amount: 1})},
		})
		require.NoError(t, err)
		return tx
	}
	screen := func(isFirst bool, txs ...*chain.Tx) (refusals []error) {
		sieve, v := Sieve{Gate: machine.OpenGate(ledgertest.Epoch), IsFirst: isFirst}, &Verifier{Domain: genesis.Domain, Work: new(trace.Work)}
		defer sieve.Gate.Close()
		var raw [][]byte
		for _, tx := range txs {
			raw = append(raw, tx.Raw)
		}
		for _, c := range v.Screen(raw, sieve, mempool.New(1<<20, 1<<20), func(*chain.Tx) (owner mempool.Owner) { return owner }, false) {
			refusals = append(refusals, c.Err)
		}
		return refusals
	}

	forged, sound, runaway, later := pay("alice"), pay("alice"), pay("alice"), pay("alice")
	spoil(forged)
	s.runaway = runaway.ID
	refusals := screen(true, pay("stranger"), forged, sound, runaway, later)
	for i, want := range []error{ledger.ErrUnknownSender, ErrSignature, nil, ledger.ErrRunaway, ledger.ErrUnrehearsed} {
		require.ErrorIs(t, refusals[i], want, i)
	}
	require.Equal(t, []chain.TxID{sound.ID, runaway.ID}, s.tried)
	require.Equal(t, []error{nil}, screen(true, later))

	s.tried = nil
	require.Len(t, s.triedTogether, 3)
	require.Equal(t, []error{nil, ErrSignature, nil}, screen(true, sound, forged, later))
	require.Len(t, s.triedTogether, 2)
	require.Equal(t, []error{nil}, screen(false, sound), "a validator has accepted it, so it must be saved")
	require.Empty(t, s.tried)
}
