package chain

import (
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
	for count := 1; count <= 40; count++ {
		encoded = append(encoded, []byte{byte(count)})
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
