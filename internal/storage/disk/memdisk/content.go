package memdisk

import (
	"math/rand/v2"
	"slices"
)

// A content is one file's bytes, and the changes to them that a crash can still undo.
type content struct {
	data      []byte
	unflushed []change
	// stored is what the disk held at the last flush, if a failed one has left it unlike the cache.
	stored *content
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

func (c *content) flush() {
	if c.stored != nil {
		for _, done := range c.unflushed {
			c.stored.apply(done.offset, done.data)
		}
	}
	c.unflushed = nil
}

// failFlush is Linux's: the disk gets no more than a crash would leave, the file keeps its size and
// reads as before, and no later flush tries those changes again.
func (c *content) failFlush(rng *rand.Rand) {
	cached := slices.Clone(c.data)
	c.crash(rng)
	c.resize(int64(len(cached)))
	c.data, c.stored = cached, &content{data: c.data}
}

// dropCache forgets what only a failed flush has left readable.
func (c *content) dropCache() {
	if c.stored == nil {
		return
	}
	pending := c.unflushed
	*c = *c.stored
	for _, redone := range pending {
		c.change(redone.offset, redone.data)
	}
}

// crash undoes the unflushed changes, then redoes some of each, whatever became of the others.
func (c *content) crash(rng *rand.Rand) {
	c.dropCache()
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
				c.spoil(redone.offset+int64(cut), data[cut:cut+1+rng.IntN(len(data)-cut)])
			}
		}
		c.apply(redone.offset, data)
	}
	c.unflushed = nil
}

// spoil zeroes a part of a write, except for the bytes that the disk holds already. Every log relies
// on that, since each append writes the file's last page again.
func (c *content) spoil(offset int64, part []byte) {
	held := c.data[min(offset, int64(len(c.data))):]
	for i := range part {
		if i >= len(held) || held[i] != part[i] {
			part[i] = 0
		}
	}
}
