package state

import "unsafe"

const (
	hugePageBytes = 2 << 20
	// slabBytes is large so that aligning it to a huge page wastes little. Memory that is never
	// touched costs nothing.
	slabBytes = 16 * hugePageBytes
	// slabsAbove keeps a small tree small.
	slabsAbove = 2 * hugePageBytes
)

// A slab hands out the pages of a large tree from huge pages. A walk down the tree lands on a new
// page at nearly every step, and with small pages finding its address costs more than reading it.
type slab struct {
	free  []byte
	given int
}

// newPage returns a zeroed page, whose type must hold no pointer.
func newPage[Page any](s *slab) *Page {
	size := int(unsafe.Sizeof(*new(Page)))
	if s.given += size; s.given < slabsAbove {
		return new(Page)
	}
	if len(s.free) < size {
		s.free = onHugePages(make([]byte, slabBytes))
	}
	page := (*Page)(unsafe.Pointer(&s.free[0]))
	s.free = s.free[size:]
	return page
}

// onHugePages asks for huge pages for as much of some untouched memory as can have them, and returns
// that part.
func onHugePages[T any](memory []T) []byte {
	all := unsafe.Slice((*byte)(unsafe.Pointer(&memory[0])), len(memory)*int(unsafe.Sizeof(memory[0])))
	start := int(-uintptr(unsafe.Pointer(&all[0])) % hugePageBytes)
	if len(all) < start+hugePageBytes {
		return nil
	}
	aligned := all[start:][:(len(all)-start)/hugePageBytes*hugePageBytes]
	preferHugePages(aligned)
	return aligned
}
