package memdisk

import (
	"math/rand/v2"
	"slices"

	"harbor/internal/storage/disk"
)

// A content is one file's bytes, and the changes to them that a crash can still undo.
type content struct {
	data      pages
	unflushed []change
	// stored is what the disk held at the last flush, if a failed one has left it unlike the cache.
	stored *content
	bad    []badSector
	stamp  disk.Stamp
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
	replaced := int64(len(data))
	if data == nil {
		replaced = c.data.size
	}
	c.unflushed = append(c.unflushed, change{
		offset: offset, data: slices.Clone(data), oldSize: c.data.size, oldData: c.data.read(offset, replaced),
	})
	c.apply(offset, data)
}

func (c *content) apply(offset int64, data []byte) {
	if end := offset + int64(len(data)); data == nil || end > c.data.size {
		c.data.resize(end)
	}
	c.data.write(offset, data)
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
	cached := c.data.clone()
	c.crash(rng)
	c.data.resize(cached.size)
	c.data, c.stored = cached, &content{data: c.data}
}

// dropCache forgets what only a failed flush has left readable.
func (c *content) dropCache() {
	if c.stored == nil {
		return
	}
	pending := c.unflushed
	c.stored.stamp = c.stamp
	*c = *c.stored
	for _, redone := range pending {
		c.change(redone.offset, redone.data)
	}
}

// crash undoes the unflushed changes, then redoes some of each, whatever became of the others.
func (c *content) crash(rng *rand.Rand) {
	c.dropCache()
	for _, undone := range slices.Backward(c.unflushed) {
		c.data.resize(undone.oldSize)
		c.data.write(undone.offset, undone.oldData)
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
	held := c.data.read(offset, int64(len(part)))
	for i := range part {
		if i >= len(held) || held[i] != part[i] {
			part[i] = 0
		}
	}
}
