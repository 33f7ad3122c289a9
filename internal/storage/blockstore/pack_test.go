package blockstore

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"harbor/chain"
	"harbor/codec"
)

var testDomain = chain.Domain{Network: chain.Hash{7}, Ledger: 300}

// Accounts are few, so that they recur, and the first address is nobody.
var (
	someKeys      = []chain.PublicKey{{1}, {2}, {3}}
	someAddresses = rapid.SampledFrom([]chain.Address{{}, someKeys[0].Address(), someKeys[1].Address(), {4}, {5}})
	someWords     = rapid.OneOf(rapid.SampledFrom([]string{"", "pay", "transfer"}), rapid.StringN(0, -1, 32))
	someBytes     = rapid.SliceOfN(rapid.Byte(), 0, 150)
)

func drawResult(t *rapid.T) []byte {
	result := chain.Result{Failure: someWords.Draw(t, "failure")}
	for range rapid.IntRange(0, 4).Draw(t, "events") {
		result.Events = append(result.Events, chain.Event{
			Kind: someWords.Draw(t, "kind"), From: someAddresses.Draw(t, "from"), To: someAddresses.Draw(t, "to"),
			Amount: rapid.Uint64().Draw(t, "amount"), Subject: someWords.Draw(t, "subject"),
		})
	}
	return codec.Encode(&result)
}

func drawTx(t *rapid.T) []byte {
	body := chain.TxBody{
		Version: chain.FormatVersion, Ledger: testDomain.Ledger,
		Signer: chain.Signer{Scheme: chain.SchemeEd25519, Key: rapid.SampledFrom(someKeys).Draw(t, "key")},
		Guard: chain.Guard{
			Scheme: chain.SchemeExpiry, Expiry: chain.Time(rapid.Uint64Max(uint64(chain.EndOfTime)).Draw(t, "expiry")), Salt: rapid.Uint32().Draw(t, "salt"),
		},
		MaxFee: rapid.Uint64Max(chain.MaxAmount).Draw(t, "fee"), Memo: someWords.Draw(t, "memo"),
		After: rapid.Ptr(rapid.Just(chain.TxID{9}), true).Draw(t, "after"),
	}
	for range rapid.IntRange(1, 3).Draw(t, "operations") {
		address := someAddresses.Draw(t, "address")
		named := address[:rapid.SampledFrom([]int{0, 19, 20, 20}).Draw(t, "named")]
		body.Operations = append(body.Operations, chain.Operation{
			Kind: someWords.Draw(t, "kind"), Body: slices.Concat(someBytes.Draw(t, "before"), named, someBytes.Draw(t, "after")),
		})
	}
	if rapid.Bool().Draw(t, "names its sender") {
		body.Payer, body.Proposal = rapid.Ptr(rapid.Just(chain.Address{6}), true).Draw(t, "payer"), rapid.Uint64Max(2).Draw(t, "proposal")
		tx, err := chain.NewTx(testDomain.Network, chain.AccountSigner(chain.Address{4}), body)
		require.NoError(t, err)
		return tx.Raw
	}
	return append(codec.Encode(&body), rapid.SliceOfN(rapid.Byte(), 64, 64).Draw(t, "signature")...)
}

func drawRecord(t *rapid.T) *Record {
	r, body := new(Record), chain.Body{Txs: rapid.SliceOfN(rapid.Custom(drawTx), 1, 5).Draw(t, "txs")}
	for _, raw := range body.Txs {
		tx, err := chain.ParseTx(testDomain.Network, raw)
		require.NoError(t, err)
		result := drawResult(t)
		copy(result, tx.ID[:])
		r.Results = append(r.Results, result)
	}
	r.Header = chain.Header{Domain: testDomain, Time: 1_800_000_000_000, TxCount: uint32(len(body.Txs))}
	r.Body, r.Results = body.Encode(), append(r.Results, drawResult(t))
	return r
}

// pack returns nil for a block that is left plain.
func pack(t require.TestingT, r *Record) (named *accounts, packed []byte) {
	d := draftOf(r)
	if !isPacked(d.results) {
		return nil, nil
	}
	named = new(accounts)
	require.NoError(t, codec.DecodeInto(d.results, named))
	return named, slices.Concat(d.front, d.rest)
}

const layoutsDiffer = "packer.addTx and the unpacker must follow the layouts of chain.TxBody and chain.Result; did one change?"

func TestEveryValidBlockUnpacksToTheSameBytes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r := drawRecord(t)
		named, packed := pack(t, r)
		require.NotNil(t, named, layoutsDiffer)
		got, err := unpack(&r.Header, named, packed)
		require.NoError(t, err, layoutsDiffer)
		require.Equal(t, contents{r.Body, r.Results}, got, layoutsDiffer)
		for _, encoded := range r.Results {
			result, err := codec.Decode[chain.Result](encoded)
			require.NoError(t, err)
			for _, event := range result.Events {
				require.True(t, event.From.IsZero() || named.mayName(event.From))
			}
		}
	})
}

// spoil replaces a few bytes with a few others.
func spoil(t *rapid.T, data []byte, from int) []byte {
	at := rapid.IntRange(from, len(data)).Draw(t, "at")
	end := min(at+rapid.IntRange(0, 2).Draw(t, "cut"), len(data))
	return slices.Concat(data[:at], rapid.SliceOfN(rapid.Byte(), 0, 2).Draw(t, "put"), data[end:])
}

func TestAMalformedBlockIsLeftPlainOrUnpacksToTheSameBytes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r := drawRecord(t)
		body, err := chain.DecodeBody(r.Body)
		require.NoError(t, err)
		if i := rapid.IntRange(0, len(body.Txs)).Draw(t, "place"); i == len(body.Txs) || rapid.Bool().Draw(t, "result") {
			r.Results[i] = spoil(t, r.Results[i], idBytes)
		} else {
			body.Txs[i] = spoil(t, body.Txs[i], 0)
			id := chain.TxIDOf(testDomain.Network, chain.TxBodyOf(body.Txs[i]), chain.TxID(r.Results[i]).Expiry())
			copy(r.Results[i], id[:])
		}
		r.Body = body.Encode()
		if named, packed := pack(t, r); named != nil {
			got, err := unpack(&r.Header, named, packed)
			require.NoError(t, err)
			require.Equal(t, contents{r.Body, r.Results}, got)
		}
	})
}

func TestABlockWhoseIdsAreMadeAnotherWayIsLeftPlain(t *testing.T) {
	r := rapid.Custom(drawRecord).Example(1)
	r.Header.Network = chain.Hash{8}
	named, _ := pack(t, r)
	require.Nil(t, named)
}

func FuzzUnpack(f *testing.F) {
	r := rapid.Custom(drawRecord).Example(1)
	named, seed := pack(f, r)
	require.NotNil(f, named)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, packed []byte) {
		if got, err := unpack(&r.Header, named, packed); err == nil {
			require.Len(t, got.results, len(r.Results))
		}
	})
}

func TestSendersKeepTheirStoredNumbersWhateverTheLimitOfABlock(t *testing.T) {
	require.Equal(t, 131_071, senderNumber(131_071, false))
	require.Equal(t, 131_072+5, senderNumber(5, true))
	for place := range chain.MaxBlockTxs {
		for _, isNamed := range []bool{false, true} {
			if gotPlace, gotNamed := senderOf(senderNumber(place, isNamed)); gotPlace != place || gotNamed != isNamed {
				t.Fatalf("sender %d, named %v, is read as %d, %v", place, isNamed, gotPlace, gotNamed)
			}
		}
	}
}

func TestABlockOfVeryManySendersIsPacked(t *testing.T) {
	r, body := new(Record), chain.Body{}
	for i := range senderRun + 2 {
		key := chain.PublicKey{byte(i), byte(i >> 8), byte(i >> 16)}
		tx, err := chain.ParseTx(testDomain.Network, append(codec.Encode(&chain.TxBody{
			Version: chain.FormatVersion, Ledger: testDomain.Ledger, Signer: chain.Signer{Scheme: chain.SchemeEd25519, Key: key},
			Guard: chain.Guard{Scheme: chain.SchemeExpiry, Expiry: 5}, Operations: []chain.Operation{{Kind: "pay"}},
		}), make([]byte, signatureBytes)...))
		require.NoError(t, err)
		body.Txs, r.Results = append(body.Txs, tx.Raw), append(r.Results, codec.Encode(&chain.Result{Tx: tx.ID}))
	}
	r.Header = chain.Header{Domain: testDomain, TxCount: uint32(len(body.Txs))}
	r.Body, r.Results = body.Encode(), append(r.Results, codec.Encode(new(chain.Result)))
	named, packed := pack(t, r)
	require.Len(t, named.Senders, senderRun+2)
	got, err := unpack(&r.Header, named, packed)
	require.NoError(t, err)
	require.True(t, slices.Equal(r.Body, got.body) && slices.EqualFunc(r.Results, got.results, slices.Equal))
}
