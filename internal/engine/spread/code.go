package spread

import (
	"bytes"
	"fmt"

	"github.com/klauspost/reedsolomon"

	"harbor/chain"
	"harbor/internal/p2p/wire"
	"harbor/internal/shorthash"
)

// A part is one part's bytes, on their way from or to shards.
type part struct {
	word   *wire.BlockPart
	shards [][]byte
	held   int
}

func coder(needed, total int) (reedsolomon.Encoder, error) {
	// Each part loses other shards, so remembering inverted matrices would only leak memory.
	return reedsolomon.New(needed, total-needed, reedsolomon.WithInversionCache(false),
		reedsolomon.WithCauchyMatrix(), reedsolomon.WithMaxGoroutines(1))
}

// cut makes a part's shards if it has any, and completes the word on it but for their helpers.
func cut(word *wire.BlockPart, data []byte, s shape) (*part, error) {
	p := &part{word: word, held: s.total}
	if s.total == 0 {
		word.Whole = data
		return p, nil
	}
	code, err := coder(s.needed, s.total)
	if err != nil {
		return nil, err
	}
	// Split would use spare capacity of the caller's slice.
	if p.shards, err = code.Split(data[:len(data):len(data)]); err != nil {
		return nil, err
	}
	if err := code.Encode(p.shards); err != nil {
		return nil, err
	}
	word.Size, word.Needed = uint32(len(data)), uint8(s.needed)
	for _, shard := range p.shards {
		word.Shards = append(word.Shards, wire.ShardName{Hash: hashOf(shard)})
	}
	return p, nil
}

// assign names the helper of each shard.
func (p *part) assign(seats []int) {
	for i, seat := range seats {
		p.word.Shards[i].Helper = uint8(seat)
	}
}

func hashOf(shard []byte) [16]byte {
	sum := shorthash.Sum(shard)
	return [16]byte(sum[:])
}

// expect starts to gather the shards that a leader names. Their number is bounded, so that a leader
// cannot make others take much more than its block.
func expect(word *wire.BlockPart) (*part, error) {
	needed, total := int(word.Needed), len(word.Shards)
	whole := total == 0 && needed == 0 && word.Size == 0
	sharded := len(word.Whole) == 0 && needed > 0 && total > needed && total <= 2*needed+leastSpare &&
		int(word.Size) >= needed && word.Size <= chain.MaxBodyBytes
	if !whole && !sharded {
		return nil, fmt.Errorf("a part of %d bytes cannot be %d shards of which %d are needed", word.Size, total, needed)
	}
	return &part{word: word, shards: make([][]byte, total)}, nil
}

func (p *part) size() int { return int(p.word.Size) + len(p.word.Whole) }

// shardBytes is 0 for a whole part.
func (p *part) shardBytes() int {
	needed := max(int(p.word.Needed), 1)
	return (int(p.word.Size) + needed - 1) / needed
}

// short returns how many more shards are needed.
func (p *part) short() int { return max(int(p.word.Needed)-p.held, 0) }

// add keeps a shard if it is the one that the leader named, and reports whether it is.
func (p *part) add(index int, data []byte) bool {
	if index >= len(p.shards) || len(data) != p.shardBytes() {
		return false
	}
	if p.shards[index] != nil {
		return bytes.Equal(p.shards[index], data)
	}
	if hashOf(data) != p.word.Shards[index].Hash {
		return false
	}
	p.shards[index] = data
	p.held++
	return true
}

// joiner returns the work of rebuilding a part that is short of no shard. A dishonest leader's shards
// may give different bytes to different nodes, which then do not reach the header that it signed.
func (p *part) joiner() func() ([]byte, error) {
	// Rebuilt shards are unproven, so they stay out of p.shards.
	word, shards := p.word, append([][]byte(nil), p.shards...)
	return func() ([]byte, error) {
		if len(shards) == 0 {
			return word.Whole, nil
		}
		code, err := coder(int(word.Needed), len(shards))
		if err != nil {
			return nil, err
		}
		if err := code.ReconstructData(shards); err != nil {
			return nil, err
		}
		return bytes.Join(shards[:word.Needed], nil)[:word.Size], nil
	}
}
