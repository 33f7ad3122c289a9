package chain

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/codec"
)

func TestAGrowingBodyHasTheBytesOfTheCodec(t *testing.T) {
	for _, count := range []int{0, 1, 127, 128, 16_384} {
		body := Body{Attendance: &Certificate{Signers: []byte{3}}, Deliveries: []Delivery{{}}}
		growing := NewGrowingBody(body.Attendance, body.Deliveries, 10)
		for i := range count {
			body.Txs = append(body.Txs, make([]byte, i%300))
			growing.Add(body.Txs[i])
		}
		require.Equal(t, codec.Encode(&body), growing.Bytes())
	}
}

func TestAGrowingTreeIsTheSameWhateverItExpects(t *testing.T) {
	var encoded [][]byte
	for count := 1; count <= 300; count++ {
		encoded = append(encoded, slices.Repeat([]byte{byte(count)}, count))
		want := ResultTree{nil}
		for _, result := range encoded {
			want[0] = append(want[0], HashResult(result))
		}
		for level := want[0]; len(level) > 1; level = want[len(want)-1] {
			var above []Hash
			for ; len(level) > 1; level = level[2:] {
				above = append(above, hashPair(level[0], level[1]))
			}
			want = append(want, append(above, level...))
		}
		for _, expected := range []int{0, 3, count, 100} {
			growing := NewGrowingTree(expected)
			for _, result := range encoded {
				growing.Add(result)
			}
			require.Equal(t, want, growing.Finish())
		}
	}
}

func paymentBytes(count int) (raw [][]byte) {
	for i := range count {
		body := TxBody{Version: FormatVersion, Signer: Signer{SchemeEd25519, PublicKey{byte(i)}}, Guard: Guard{SchemeExpiry, 1 << 41, 1<<31 + uint32(i)}}
		body.Operations = []Operation{{Kind: "pay", Body: make([]byte, 21)}}
		raw = append(raw, append(codec.Encode(&body), make([]byte, len(Signature{}))...))
	}
	return raw
}

func TestTransactionsParseTogetherAsTheyDoAlone(t *testing.T) {
	raw := paymentBytes(300)
	for size := 0; size < len(raw); size += 2 {
		tx, err := SignTx(testDomain.Network, KeyFromSeed([32]byte{byte(size)}), TxBody{Operations: []Operation{{Body: make([]byte, size)}}})
		require.NoError(t, err)
		raw[size] = tx.Raw
	}
	txs, err := ParseTxs(testDomain.Network, raw)
	require.NoError(t, err)
	for i := range raw {
		alone, err := ParseTx(testDomain.Network, raw[i])
		require.NoError(t, err)
		require.Equal(t, alone, txs[i])
	}
	_, err = ParseTxs(testDomain.Network, append(raw, raw[0][1:]))
	require.Error(t, err)
}

func BenchmarkParsingAPartOf250(b *testing.B) {
	for raw := paymentBytes(250); b.Loop(); {
		_, err := ParseTxs(Hash{}, raw)
		require.NoError(b, err)
	}
}

func BenchmarkATreeOf2000Results(b *testing.B) {
	for results := slices.Repeat([][]byte{make([]byte, 137)}, 2000); b.Loop(); {
		NewResultTree(results)
	}
}
