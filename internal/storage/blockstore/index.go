package blockstore

import (
	"encoding/binary"
	"io"
	"slices"

	"harbor/chain"
	"harbor/codec"
	"harbor/internal/storage/disk"
)

// An index says where the intact frames of one segment are.
type index struct {
	// Blocks has an element for each height of the segment.
	Blocks []entry
	// Sets has an element for each validator set that a block names.
	Sets []storedSet
	// End is where the next frame goes. What follows it in the file is torn.
	End uint64
}

// An entry locates a block. One without a frame is absent.
type entry struct {
	Frame frame
	Time  chain.Time
	// Set is the place of the block's signers in Sets.
	Set uint32
}

// A storedSet locates a validator set, unless it is lost.
type storedSet struct {
	Hash  chain.Hash
	Frame frame
}

func (x *index) clone() *index { return &index{slices.Clone(x.Blocks), slices.Clone(x.Sets), x.End} }

// holds reports whether a block can be read whole.
func (x *index) holds(e entry) bool { return e.Frame.exists() && x.Sets[e.Set].Frame.exists() }

func (x *index) isComplete() bool {
	return !slices.ContainsFunc(x.Blocks, func(e entry) bool { return !x.holds(e) })
}

// setNumber returns the place of a set in Sets, and makes one if need be.
func (x *index) setNumber(hash chain.Hash) uint32 {
	for number, set := range slices.Backward(x.Sets) {
		if set.Hash == hash {
			return uint32(number)
		}
	}
	x.Sets = append(x.Sets, storedSet{Hash: hash})
	return uint32(len(x.Sets) - 1)
}

// An index's frame ends the file of a sealed segment. Its second part is the frame's own offset,
// and has a fixed size, so that it is found from the end.
const pointerBytes = 8 + disk.ChecksumBytes

func (b *batch) addIndex(x *index) {
	offset := b.end()
	b.add(kindIndex,
		func(out []byte) []byte { return codec.Append(out, x) },
		func(out []byte) []byte { return binary.BigEndian.AppendUint64(out, offset) },
	)
}

// readIndex reads the index at the end of a sealed file.
func readIndex(file io.ReaderAt, size, blocks uint64) (*index, error) {
	pointer, err := readPart(file, nil, extent{size - pointerBytes, pointerBytes})
	if err != nil {
		return nil, err
	}
	kind, f, err := readHead(file, binary.BigEndian.Uint64(pointer))
	if err != nil {
		return nil, err
	}
	if kind != kindIndex || f.end() != size {
		return nil, errDamaged
	}
	x, err := readValue[index](file, f.part(0))
	if err != nil {
		return nil, err
	}
	if x.End != f.Offset || !x.isSound(blocks, size) {
		return nil, errDamaged
	}
	return x, nil
}

// isSound reports whether an index that has been read could be that of so many heights, in so many bytes.
func (x *index) isSound(blocks, size uint64) bool {
	astray := func(e entry) bool { return e.Frame.end() > size || e.Frame.exists() && int(e.Set) >= len(x.Sets) }
	return uint64(len(x.Blocks)) == blocks && !slices.ContainsFunc(x.Blocks, astray)
}
