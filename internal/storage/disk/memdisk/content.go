package memdisk

import (
	"math/rand/v2"
	"slices"
)

// A content is one file's bytes, and the changes to them that a crash can still undo.
type content struct {
	data      []byte
	unflushed []change
}

// A change is a write of data at offset or, if data is nil, a truncation to offset.
type change struct {
	offset int64
	data   []byte
	// oldSize and oldData, which lay at offset, undo the change.
	oldSize int64
	oldData []byte
}

func (c *content) change(offset int64, data []byte) {
	size := int64(len(c.data))
	end := size
	if data != nil {
		end = min(offset+int64(len(data)), size)
	}
	c.unflushed = append(c.unflushed, change{
		offset: offset, data: slices.Clone(data),
		oldSize: size, oldData: slices.Clone(c.data[min(offset, end):end]),
	})
	c.apply(offset, data)
}

func (c *content) apply(offset int64, data []byte) {
	if end := offset + int64(len(data)); data == nil || end > int64(len(c.data)) {
		c.resize(end)
	}
	copy(c.data[offset:], data)
}

func (c *content) resize(size int64) {
	kept := min(size, int64(len(c.data)))
	c.data = append(c.data[:kept], make([]byte, size-kept)...)
}

// crash undoes the unflushed changes, then redoes some of each, whatever became of the others.
func (c *content) crash(rng *rand.Rand) {
	for _, undone := range slices.Backward(c.unflushed) {
		c.resize(undone.oldSize)
		copy(c.data[min(undone.offset, undone.oldSize):], undone.oldData)
	}
	const kept, dropped, cutShort, holed, fates = 0, 1, 2, 3, 4
	for _, redone := range c.unflushed {
		fate, data := rng.IntN(fates), redone.data
		if fate == dropped {
			continue
		}
		if fate != kept && data != nil {
			switch cut := rng.IntN(len(data)); fate {
			case cutShort:
				data = data[:cut]
			case holed:
				clear(data[cut : cut+1+rng.IntN(len(data)-cut)])
			}
		}
		c.apply(redone.offset, data)
	}
	c.unflushed = nil
}
