package ledger

import (
	"slices"

	"harbor/chain"
	"harbor/codec"
)

// results are those of a block so far, encoded.
type results struct {
	encoded [][]byte
	// Each is encoded in scratch, and then copied to the end of space, which it shares with its neighbours.
	scratch, space []byte
}

// A payment's result takes 137 bytes, with its fee.
const usualResultBytes, mostSpaceBytes = 144, 32 << 10

var resultCodec = codec.For[chain.Result]()

func newResults(expected int) results {
	return results{encoded: make([][]byte, 0, expected)}
}

// add returns the size of the result.
func (r *results) add(result *chain.Result) int {
	r.scratch = resultCodec.Append(r.scratch[:0], result)
	if cap(r.space)-len(r.space) < len(r.scratch) {
		expected := (cap(r.encoded) - len(r.encoded)) * usualResultBytes
		r.space = make([]byte, 0, max(len(r.scratch), min(expected, mostSpaceBytes)))
	}
	start := len(r.space)
	r.space = append(r.space, r.scratch...)
	r.encoded = append(r.encoded, slices.Clip(r.space[start:]))
	return len(r.scratch)
}
