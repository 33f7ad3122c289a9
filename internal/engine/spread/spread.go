// Package spread cuts a block's body into Reed-Solomon shards and puts it together again.
//
// The leader sends each shard to one validator, which passes it on to all. So every node sends
// about as much as it receives, and no message is large enough to wait for a TCP window.
package spread

import (
	"bytes"
	"crypto/sha256"
	"fmt"

	"github.com/klauspost/reedsolomon"

	"harbor/chain"
	"harbor/internal/p2p/wire"
)

const (
	// A body this small goes whole: a further hop would cost more than it saves.
	wholeBelow = 16 << 10
	// minRelayers is the fewest among whom a third can fail and shards still pay.
	minRelayers = 4
	// minParity keeps a few dead relayers from stalling a small block.
	minParity = 4
)

// A Cargo is a kind of thing to spread, with the shards that suit it. All fit the first window of a
// TCP connection that has been idle.
type Cargo struct {
	shardBytes int
	// spare is how many extra shards there are for every two that are needed.
	spare int
}

// The kinds of cargo.
var (
	// Parcel is in no hurry, so it goes in few messages.
	Parcel = Cargo{shardBytes: 12 << 10, spare: 1}
	// Remainder is what a parcel leaves of a body. It is small and everything waits for it, so it
	// gets enough spare shards that the nearest relayers alone can supply it.
	Remainder = Cargo{shardBytes: 4 << 10, spare: 4}
	// Entire is a body that had no parcel.
	Entire = Cargo{shardBytes: 4 << 10, spare: 1}
)

// mostSpare bounds the bytes spent on spare shards past the first third.
const mostSpare = 128 << 10

// Pays reports whether there are enough relayers for shards to be worth their further hop.
func Pays(relayers int) bool { return relayers >= minRelayers }

// shape returns how many shards there are, and how many of them rebuild the body. Everyone derives
// it, so a leader cannot make others pass on more than their share.
func shape(size, relayers int, cargo Cargo) (needed, total int) {
	if size < wholeBelow || !Pays(relayers) {
		return 1, 1
	}
	needed = min((size+cargo.shardBytes-1)/cargo.shardBytes, relayers*2/3)
	generous := min(needed*cargo.spare/2, mostSpare*needed/size)
	return needed, min(needed+max((needed+1)/2, generous, minParity), relayers)
}

func coder(needed, total int) (reedsolomon.Encoder, error) {
	// Each block loses other shards, so remembering inverted matrices would only leak memory.
	return reedsolomon.New(needed, total-needed, reedsolomon.WithInversionCache(false),
		reedsolomon.WithCauchyMatrix(), reedsolomon.WithMaxGoroutines(1))
}

// A Body is a body on its way from or to shards.
type Body struct {
	layout wire.Layout
	needed int
	shards [][]byte
	held   int
}

// Cut makes the shards of a body, for a number of validators that could pass them on.
func Cut(body []byte, relayers int, cargo Cargo) (*Body, error) {
	needed, total := shape(len(body), relayers, cargo)
	b := &Body{layout: wire.Layout{Size: uint32(len(body))}, needed: needed, shards: [][]byte{body}, held: total}
	if total > 1 {
		code, err := coder(needed, total)
		if err != nil {
			return nil, err
		}
		// Split would use spare capacity of the caller's slice.
		if b.shards, err = code.Split(body[:len(body):len(body)]); err != nil {
			return nil, err
		}
		if err := code.Encode(b.shards); err != nil {
			return nil, err
		}
	}
	for _, shard := range b.shards {
		b.layout.Shards = append(b.layout.Shards, sha256.Sum256(shard))
	}
	return b, nil
}

// Expect starts to gather the shards that a proposal names.
func Expect(layout wire.Layout, relayers int, cargo Cargo) (*Body, error) {
	needed, total := shape(int(layout.Size), relayers, cargo)
	if layout.Size == 0 || layout.Size > chain.MaxBodyBytes || len(layout.Shards) != total {
		return nil, fmt.Errorf("a body of %d bytes is not cut into %d shards", layout.Size, len(layout.Shards))
	}
	return &Body{layout: layout, needed: needed, shards: make([][]byte, total)}, nil
}

// Layout returns what the proposal says of the shards.
func (b *Body) Layout() wire.Layout { return b.layout }

// IsWhole reports whether the body goes in one piece, from the leader to everyone.
func (b *Body) IsWhole() bool { return len(b.shards) == 1 }

// Shard returns the shard at an index, or nil if it is not held.
func (b *Body) Shard(index int) []byte {
	if index >= len(b.shards) {
		return nil
	}
	return b.shards[index]
}

// Add keeps a shard if it is the one that the layout names, and reports whether it is.
func (b *Body) Add(index int, data []byte) bool {
	if index >= len(b.shards) || len(data) != (int(b.layout.Size)+b.needed-1)/b.needed {
		return false
	}
	if b.shards[index] != nil {
		return bytes.Equal(b.shards[index], data)
	}
	if sha256.Sum256(data) != b.layout.Shards[index] {
		return false
	}
	b.shards[index] = data
	b.held++
	return true
}

// Short returns how many more shards are needed.
func (b *Body) Short() int { return max(b.needed-b.held, 0) }

// Lacking returns the indexes of just enough shards to make the body whole.
func (b *Body) Lacking() []uint8 {
	var lacking []uint8
	for index, shard := range b.shards {
		if shard == nil && len(lacking) < b.Short() {
			lacking = append(lacking, uint8(index))
		}
	}
	return lacking
}

// Join rebuilds the body once none is short. A dishonest leader's shards may give different bytes to
// different nodes, so they count only if they have the hash that a header names.
func (b *Body) Join() ([]byte, error) {
	body := b.shards[0]
	if !b.IsWhole() {
		code, err := coder(b.needed, len(b.shards))
		if err != nil {
			return nil, err
		}
		// Rebuilt shards are unproven, so they stay out of b.shards.
		shards := append([][]byte(nil), b.shards...)
		if err := code.ReconstructData(shards); err != nil {
			return nil, err
		}
		body = bytes.Join(shards[:b.needed], nil)[:b.layout.Size]
	}
	return body, nil
}

// Needed returns how many shards make the body whole.
func (b *Body) Needed() int { return b.needed }
