// Package apps_test times the built-in applications side by side.
package apps_test

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/apps/items"
	"harbor/apps/lending"
	"harbor/apps/payments"
	"harbor/chain"
	"harbor/codec"
	"harbor/internal/crosschain/consumer"
	"harbor/internal/ledger"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/storage/state"
)

const accounts, blockTxs = 1_000_000, 2000

func key(i int) (key chain.PublicKey) {
	binary.BigEndian.PutUint64(key[:], uint64(i%accounts))
	return key
}

func account(i int) chain.Address { return key(i).Address() }

// BenchmarkBlock builds and commits a block of 2,000 operations, spread evenly over a million
// accounts, each of which has an item or a loan where the application has those. Nothing is signed.
func BenchmarkBlock(b *testing.B) {
	pay := func(i int) chain.Operation { return payments.Pay.With(payments.Payment{To: account(i + 1), Amount: 1}) }
	b.Run("pay", func(b *testing.B) { timeBlocks(b, payments.Application, pay) })
	b.Run("give", func(b *testing.B) {
		timeBlocks(b, items.Application,
			func(i int) chain.Operation { return items.Give.With(items.Gift{Item: items.ID(i), To: account(i + 1)}) },
			func(i int) chain.Operation { return items.Mint.With(items.Minting{Item: items.ID(i)}) })
	})
	b.Run("borrow with interest", func(b *testing.B) {
		borrow := func(int) chain.Operation { return lending.Borrow.With(lending.Sum{Amount: 100}) }
		timeBlocks(b, lending.Application, borrow,
			func(int) chain.Operation { return lending.Deposit.With(lending.Sum{Amount: 500}) }, borrow)
	})
}

func firstState(b *testing.B, application *app.Application, setUp []func(int) chain.Operation) *state.Tree {
	tree := state.New()
	draft := tree.Draft()
	require.NoError(b, lending.SetTerms(draft, lending.Terms{Limit: 50 * chain.Percent, Rate: 5 * chain.Percent, Treasury: account(0)}))
	for i := range accounts {
		c := app.NewRun(draft).Context(app.Namespace, app.Moment{Time: ledgertest.Epoch, Version: 1})
		c.Sender = account(i)
		require.NoError(b, app.Fund(draft, c.Sender, 1000))
		for _, each := range setUp {
			operation := each(i)
			step, err := application.Operation(operation.Kind).Decode(operation.Body)
			require.NoError(b, err)
			require.NoError(b, step.Apply(c))
		}
	}
	draft.Commit()
	return tree
}

func timeBlocks(b *testing.B, application *app.Application, timed func(int) chain.Operation, setUp ...func(int) chain.Operation) {
	tree := firstState(b, application, setUp)
	machine, err := ledger.Start(ledger.Rules{Role: consumer.NewRole(), Application: application}, &chain.Genesis{
		Domain: chain.Domain{Ledger: 1}, Name: "bench", Time: ledgertest.Epoch, FirstState: tree.Root(), Rules: chain.NewestRules,
		Settings: chain.DefaultSettings(), Terms: chain.Terms{Application: application.Name, Version: 1},
		Validators: []chain.Validator{{Name: "v0", Power: 1, Key: ledgertest.SigningKey("v0").Public(), Operator: account(0)}},
	}, tree)
	require.NoError(b, err)

	offer, senders := ledger.Offer{Time: ledgertest.Epoch, Leader: "v0"}, rand.Perm(accounts)
	for b.Loop() {
		b.StopTimer()
		require.NotEmpty(b, senders, "each account sends once, so ask for at most 500 blocks")
		offer.Time, offer.Txs = offer.Time.Add(chain.Second), nil
		for _, sender := range senders[:blockTxs] {
			offer.Txs = append(offer.Txs, unsigned(b, sender, offer.Time, timed(sender)))
		}
		senders = senders[blockTxs:]
		b.StartTimer()
		built, err := machine.Build(offer)
		require.NoError(b, err)
		machine.Commit(built)
		b.StopTimer()
		require.Len(b, built.Results, blockTxs+1)
		first, err := codec.Decode[chain.Result](built.Results[0])
		require.NoError(b, err)
		require.Empty(b, first.Failure)
		offer.Attendance = new(ledgertest.Certify(&built.Block.Header, machine.Head().Signers).Certificate)
		b.StartTimer()
	}
}

func unsigned(b *testing.B, sender int, expiry chain.Time, operation chain.Operation) *chain.Tx {
	body := codec.Encode(&chain.TxBody{
		Version: chain.FormatVersion, Ledger: 1, Signer: chain.Signer{Scheme: chain.SchemeEd25519, Key: key(sender)},
		Guard: chain.Guard{Scheme: chain.SchemeExpiry, Expiry: expiry}, Operations: []chain.Operation{operation},
	})
	tx, err := chain.ParseTx(chain.Hash{}, append(body, make([]byte, len(chain.Signature{}))...))
	require.NoError(b, err)
	return tx
}
