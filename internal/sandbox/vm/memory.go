package vm

import (
	"bytes"
	"context"

	"github.com/tetratelabs/wazero/experimental"
	"golang.org/x/sys/unix"

	"harbor/internal/sandbox/rewrite"
)

// A mapping keeps a guest's memory out of Go's heap, so that pages it never touches cost nothing.
type mapping struct{ bytes []byte }

func mapMemory() (*mapping, error) {
	all, err := unix.Mmap(-1, 0, rewrite.Base+rewrite.MemoryBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	return &mapping{all}, err
}

func (m *mapping) offer(ctx context.Context) context.Context {
	return experimental.WithMemoryAllocator(ctx, m)
}

func (m *mapping) Allocate(_, _ uint64) experimental.LinearMemory { return m }
func (m *mapping) Reallocate(size uint64) []byte                  { return m.bytes[:size] }

func (m *mapping) Free() {
	// It fails only for what is not mapped.
	_, m.bytes = unix.Munmap(m.bytes), nil
}

// readable returns some of the guest's memory, by the arguments of an import.
func (i *instance) readable(at, size uint64) []byte {
	// The upper half of an i32 is undefined.
	from, to := uint64(uint32(at)), uint64(uint32(at))+uint64(uint32(size))
	if to > rewrite.MemoryBytes {
		i.end(misuse("it gave the node an address outside its memory"))
	}
	return i.memory[from:to:to]
}

// writable marks what the host writes, as rewritten code marks what the guest does.
func (i *instance) writable(at, size uint64) []byte {
	space, from := i.readable(at, size), int(uint32(at))
	for card := from >> rewrite.CardShift; card<<rewrite.CardShift < from+len(space); card++ {
		i.cards[card] = 1
	}
	return space
}

// reset takes the instance back to the image, once it has paid for its footprint.
func (i *instance) reset() {
	for index, variable := range i.variables {
		variable.Set(i.image.variables[index])
	}
	for card, image := 0, i.image.memory.bytes; ; {
		clean := bytes.IndexByte(i.cards[card:], 1)
		if clean < 0 {
			return
		}
		card += clean
		from := card << rewrite.CardShift
		for ; card < len(i.cards) && i.cards[card] == 1; card++ {
			i.cards[card] = 0
		}
		written := i.memory[from:min(card<<rewrite.CardShift+rewrite.Overhang, rewrite.MemoryBytes)]
		clear(written[copy(written, image[min(from, len(image)):]):])
	}
}
