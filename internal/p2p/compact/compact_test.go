package compact

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"harbor/chain"
	"harbor/codec"
	"harbor/internal/fields"
)

func keyOf(account int) chain.PublicKey { return sha256.Sum256(fmt.Append(nil, account)) }

func encodeTx(body chain.TxBody) []byte {
	body.Version, body.Signer.Scheme, body.Guard.Scheme = chain.FormatVersion, chain.SchemeEd25519, chain.SchemeExpiry
	return append(codec.Encode(&body), bytes.Repeat([]byte{0x55}, signatureBytes)...)
}

func payment(from, to int) []byte {
	address := keyOf(to).Address()
	return encodeTx(chain.TxBody{
		Ledger: 1, Signer: chain.Signer{Key: keyOf(from)}, Guard: chain.Guard{Expiry: 1_800_000_000_000, Salt: 0xaabbccdd},
		MaxFee: 1, Operations: []chain.Operation{{Kind: "pay", Body: append(address[:], 9)}},
	})
}

// sealed is a payment of an account, whose keys are the given ones. An even one is a passkey.
func sealed(t require.TestingT, from int, payer *chain.Address, proposal uint64, keys ...int) []byte {
	plain, err := chain.ParseTx(chain.Hash{}, payment(from, from+1))
	require.NoError(t, err)
	plain.Payer, plain.Proposal = payer, proposal
	tx, err := chain.NewTx(chain.Hash{}, chain.AccountSigner(keyOf(from).Address()), plain.TxBody)
	require.NoError(t, err)
	for i, number := range keys {
		key, party := keyOf(number), chain.AsSender
		seal := chain.Seal{Key: key[:], Signature: chain.Signature(bytes.Repeat([]byte{0x55}, signatureBytes))}
		if number%2 == 0 {
			client := fmt.Appendf(nil, `{"type":"webauthn.get","challenge":"%043d","origin":"https://game.example"}`, from)
			seal.Key, seal.Assertion = slices.Concat([]byte{4}, key[:], key[:]), &chain.Assertion{Authenticator: make([]byte, 37), Client: client}
		}
		if payer != nil && i == 0 {
			party = chain.AsPayer
		}
		tx, err = tx.WithSeal(party, seal)
		require.NoError(t, err)
	}
	return tx.Raw
}

func bodyOf(txs ...[]byte) []byte { return (&chain.Body{Txs: txs}).Encode() }

// anyTx draws from few accounts, so that they recur, and is now and then no transaction at all.
var anyTx = rapid.Custom(func(t *rapid.T) []byte {
	account, some := rapid.IntRange(0, 5), rapid.SliceOfN(rapid.Byte(), 0, 3)
	operation := rapid.Custom(func(t *rapid.T) chain.Operation {
		key := keyOf(account.Draw(t, "named"))
		named := key[:rapid.SampledFrom([]int{0, addressBytes, keyBytes}).Draw(t, "size")]
		return chain.Operation{Kind: rapid.StringN(0, 1, 4).Draw(t, "kind"), Body: slices.Concat(some.Draw(t, "before"), named, some.Draw(t, "after"))}
	})
	tx := encodeTx(chain.TxBody{
		Ledger: chain.LedgerID(rapid.SampledFrom([]int{1, 1, 1, 300}).Draw(t, "ledger")), Signer: chain.Signer{Key: keyOf(account.Draw(t, "sender"))},
		Guard: chain.Guard{Expiry: chain.Time(rapid.Uint64().Draw(t, "expiry")), Salt: rapid.Uint32().Draw(t, "salt")},
		After: rapid.Ptr(rapid.Just(chain.TxID{7}), true).Draw(t, "first"), Memo: rapid.StringN(0, 1, 4).Draw(t, "memo"),
		Operations: rapid.SliceOfN(operation, 0, chain.MaxOperations).Draw(t, "operations"),
	})
	if rapid.Bool().Draw(t, "sealed") {
		payer := rapid.Ptr(rapid.Just(keyOf(6).Address()), true).Draw(t, "payer")
		tx = sealed(t, account.Draw(t, "account"), payer, rapid.Uint64Range(0, 2).Draw(t, "proposal"), rapid.SliceOfN(account, 0, 6).Draw(t, "keys")...)
	}
	switch at := rapid.IntRange(0, len(tx)-1).Draw(t, "at"); rapid.IntRange(0, 9).Draw(t, "damage") {
	case 8:
		tx[at] ^= 0x80
	case 9:
		tx = tx[:at]
	}
	return tx
})

func requireSame(t require.TestingT, txs [][]byte, list []byte, past Past) {
	got, err := Decode(list, past)
	require.NoError(t, err)
	require.True(t, slices.EqualFunc(txs, got, bytes.Equal))
}

func TestEveryListComesBackAsItWasWhicheverBlocksTheNodeLeads(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		history, index := &History{end: 1<<32 - 300}, NewIndex()
		for _, txs := range rapid.SliceOfN(rapid.SliceOfN(anyTx, 0, 8), 1, 6).Draw(t, "blocks") {
			requireSame(t, txs, Encode(txs, nil), nil)
			if rapid.Bool().Draw(t, "leads") {
				requireSame(t, txs, Encode(txs, index.Read(history).In(history)), history)
			}
			history = history.With(bodyOf(txs...))
		}
	})
}

func TestTheBytesAreThoseOfTheManual(t *testing.T) {
	history := HistoryAt(0).With(bodyOf(payment(1, 2)))
	list := Encode([][]byte{payment(1, 2), payment(1, 2)}, NewIndex().Read(history).In(history))
	signature := hex.EncodeToString(bytes.Repeat([]byte{0x55}, signatureBytes))
	require.Equal(t, "9a02"+"02"+"03010101"+
		"8f01"+"80c0e285e368"+"aabbccdd"+"00"+"09010000010370617915"+"030001"+"9001"+"09"+signature+
		"02"+"00"+"aabbccdd"+"01"+"03"+"09"+signature, hex.EncodeToString(list))
}

func TestASealedPaymentTakesLittleMoreThanItsSignatures(t *testing.T) {
	payer := keyOf(9).Address()
	for name, c := range map[string]struct {
		tx   []byte
		most int
	}{
		"a session": {sealed(t, 1, nil, 0, 3), 80},
		"two keys":  {sealed(t, 1, nil, 0, 3, 5), 146},
		"a payer":   {sealed(t, 1, &payer, 0, 3, 5), 148},
		"a passkey": {sealed(t, 1, nil, 0, 4), 129},
	} {
		// Plain payments in the same list keep their size.
		history, txs := HistoryAt(0).With(bodyOf(c.tx, payment(7, 8))), slices.Repeat([][]byte{c.tx, payment(7, 8)}, 200)
		list := Encode(txs, NewIndex().Read(history).In(history))
		require.LessOrEqual(t, len(list), 200*(c.most+73), name)
		requireSame(t, txs, list, history)
	}
}

func TestAnEmptyTransactionIsNotTakenForASealedOne(t *testing.T) {
	txs := [][]byte{{}, sealed(t, 1, nil, 0, 3), {}, payment(1, 2)}
	requireSame(t, txs, Encode(txs, nil), nil)
}

func TestTransactionsThatShareNothingGrowByAByteAtMost(t *testing.T) {
	txs := make([][]byte, 2*mostPatterns)
	for i := range txs {
		body := chain.TxBody{Signer: chain.Signer{Key: keyOf(i)}}
		for j := range chain.MaxOperations {
			body.Operations = append(body.Operations, chain.Operation{Kind: fmt.Sprint(i, j)})
		}
		txs[i] = encodeTx(body)
	}
	list := Encode(txs, nil)
	require.LessOrEqual(t, len(list), len(codec.Encode(&txs))+len(txs)+16)
	requireSame(t, txs, list, nil)
}

func TestPatternsPastTheLastNumberAreSentEachTime(t *testing.T) {
	txs := make([][]byte, 4*mostPatterns)
	for i := range txs {
		txs[i] = encodeTx(chain.TxBody{MaxFee: uint64(i % (2 * mostPatterns)), Operations: []chain.Operation{{Kind: "pay"}}})
	}
	list := Encode(txs, nil)
	require.Less(t, len(list), 90*len(txs))
	requireSame(t, txs, list, nil)
}

func TestAListMakesNoMoreThanItClaims(t *testing.T) {
	large := encodeTx(chain.TxBody{Operations: []chain.Operation{{Kind: "pay"}}, Memo: string(make([]byte, 256))})
	list := Encode(slices.Repeat([][]byte{large}, 100), nil)
	require.Equal(t, 100*len(large), Size(list))
	in := fields.Cursor{Data: list}
	in.Number()
	for _, claim := range []int{0, Size(list) - 1, Size(list) + 1, chain.MaxBodyBytes + 1} {
		_, err := Decode(append(fields.AppendNumber(nil, claim), list[in.At:]...), nil)
		require.ErrorIs(t, err, errMalformed, "a claim of %d", claim)
	}
	require.Zero(t, Size(fields.AppendNumber(nil, chain.MaxBodyBytes)), "a few bytes cannot claim a block's memory")
	padded := slices.Repeat([][]byte{encodeTx(chain.TxBody{Operations: []chain.Operation{{Kind: string(make([]byte, 9000))}}})}, 100)
	requireSame(t, padded, Encode(padded, nil), nil)
}

func TestDecodingAllocatesNothingForEachTransaction(t *testing.T) {
	txs := make([][]byte, 1000)
	for i := range txs {
		txs[i] = payment(i%300, i%400)
	}
	history := HistoryAt(0).With(bodyOf(txs[:100]...))
	list := Encode(txs, NewIndex().Read(history).In(history))
	require.Less(t, testing.AllocsPerRun(3, func() { requireSame(t, txs, list, history) }), 12.0)
}

func TestARestartedNodeReadsOnlyTheBlocksThatItNeedsAndOnlyOnce(t *testing.T) {
	history, log := HistoryAt(0), map[uint64][]byte{}
	for height := range uint64(100) {
		log[height+1] = bodyOf(payment(int(height+1), 0))
		history = history.With(log[height+1])
	}
	var reads int
	recall := Recall{History: HistoryAt(99).With(log[100]), Read: func(height uint64) []byte {
		reads++
		return log[height]
	}}
	index, short := NewIndex().Read(history).In(history), recall.History
	txs := [][]byte{payment(90, 0)}
	list := Encode(txs, index)
	_, err := Decode(list, short)
	require.ErrorIs(t, err, ErrUnknown)
	for range 2 {
		requireSame(t, txs, list, &recall)
		require.Equal(t, 10, reads)
	}
	require.Same(t, recall.History, short.OrLonger(recall.History))
	require.Same(t, recall.History, recall.History.OrLonger(short))
	next := short.With(nil)
	require.Same(t, next, next.OrLonger(recall.History))

	// A node that began from a snapshot has a gap in its log until that is filled.
	txs, held := [][]byte{payment(100-historyBlocks+1, 0)}, log[80]
	delete(log, 80)
	_, err = Decode(Encode(txs, index), &recall)
	require.ErrorIs(t, err, ErrUnknown)
	log[80] = held
	requireSame(t, txs, Encode(txs, index), &recall)

	// No leader can make it read further.
	require.Nil(t, recall.At(farthest, keyBytes))
	require.Len(t, recall.History.bodies, historyBlocks)
}

func TestAnIndexServesHistoriesBeforeAndAfterTheOneThatItHasRead(t *testing.T) {
	older := HistoryAt(0).With(bodyOf(payment(1, 2)))
	read := older.With(bodyOf(payment(3, 4)))
	newer, index := read.With(bodyOf(payment(5, 6))), NewIndex().Read(read)
	for history, senders := range map[*History][]int{older: {1}, read: {1, 3}, newer: {1, 3}} {
		for _, sender := range []int{1, 3, 5} {
			key := keyOf(sender)
			distance := index.In(history).Find(key[:])
			require.Equal(t, slices.Contains(senders, sender), distance > 0)
			require.True(t, distance == 0 || bytes.Equal(key[:], history.At(distance, keyBytes)))
		}
	}
}

func TestAHistoryIsBoundedInBytes(t *testing.T) {
	history, body := HistoryAt(0), make([]byte, 3<<20)
	for range 5 {
		history = history.With(body)
	}
	require.NotNil(t, history.At(6<<20, keyBytes))
	require.Nil(t, history.At(6<<20+1, keyBytes))
	require.Nil(t, history.At(3<<20+1, keyBytes), "a value lies within one body")
	history = history.With(make([]byte, 20<<20))
	require.NotNil(t, history.At(20<<20, keyBytes), "the newest block is always in reach")
	require.Nil(t, history.At(20<<20+keyBytes, keyBytes))
}

func FuzzDecode(f *testing.F) {
	history := HistoryAt(0).With(bodyOf(payment(1, 2), payment(3, 4)))
	index := NewIndex().Read(history).In(history)
	f.Add(Encode([][]byte{payment(1, 4), payment(5, 6), payment(5, 6), payment(5, 6), {1}}, index))
	for seed := range 8 {
		f.Add(Encode(rapid.SliceOfN(anyTx, 1, 4).Example(seed), index))
	}
	f.Fuzz(func(t *testing.T, list []byte) {
		if txs, err := Decode(list, history); err == nil {
			require.Len(t, bytes.Join(txs, nil), Size(list))
			requireSame(t, txs, Encode(txs, index), history)
		}
		// The same bytes as a transaction try the encoder.
		if txs := [][]byte{list, list}; len(list) <= chain.MaxTxBytes {
			requireSame(t, txs, Encode(txs, index), history)
		}
	})
}
