package state

import (
	"bytes"
	"encoding/binary"
	"unsafe"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/shorthash"
)

// A ref names a node: a branch by its number, or a leaf by its offset in units of leafUnit.
type ref uint32

const (
	// none is the root of an empty tree. No leaf has offset 0.
	none ref = 0
	// branchFlag tells a branch from a leaf.
	branchFlag ref = 1 << 31
	// staleFlag marks a branch whose hash is yet to be set. Every branch above it is stale too. Only
	// the draft that made it can reach it, and changes it in place. Because the mark is in the
	// parent, a draft finds its stale branches without loading any other.
	staleFlag ref = 1 << 30
	maxRef        = staleFlag - 1
)

func (r ref) isBranch() bool { return r&branchFlag != 0 }
func (r ref) isStale() bool  { return r&staleFlag != 0 }
func (r ref) index() uint32  { return uint32(r & maxRef) }

// A branch parts the keys below it by their bit at one position.
type branch struct {
	child [2]ref
	at    position
	// born is when anything below the branch was last loaded or written. It lies in what would be padding.
	born stamp
}

// A stamp is the low bits of a generation's number.
type stamp uint16

// branchBytes is the memory of a branch with its hash.
const branchBytes = int(unsafe.Sizeof(branch{}) + unsafe.Sizeof(chain.Hash{}))

// set makes near the child on one side, and far the other. It stores field by field: a literal would
// be put together on the stack and read back in wider pieces, for which the processor waits until
// every earlier store has reached the cache.
func (b *branch) set(at position, side uint, near, far ref) {
	b.at, *b.slot(side), *b.slot(1 - side) = at, near, far
}

// slot is &b.child[side], without the read that checks for nil: a new branch is not in the cache yet.
func (b *branch) slot(side uint) *ref { return within[ref](b, uint32(side&1)) }

// A leaf is the bytes of a page from one entry on: the key's length, the value's length in two
// bytes, the key and the value. A large value has the length largeMark, and its blob's number.
type leaf []byte

const (
	leafHeader = 3
	largeMark  = 0xffff
	blobNumber = 4
)

func (l leaf) mark() uint16  { return binary.LittleEndian.Uint16(l[1:]) }
func (l leaf) isLarge() bool { return l.mark() == largeMark }
func (l leaf) keyEnd() int   { return leafHeader + int(l[0]) }
func (l leaf) key() []byte   { return l[leafHeader:l.keyEnd():l.keyEnd()] }
func (l leaf) blob() uint32  { return binary.LittleEndian.Uint32(l[l.keyEnd():]) }

func (l leaf) size() int {
	size := int(l.mark())
	switch size {
	case largeMark:
		size = blobNumber
	case stubMark:
		size = stubBytes
	}
	return l.keyEnd() + size
}

func (l leaf) content() []byte {
	end := l.size()
	return l[l.keyEnd():end:end]
}

// A blob is a large value. In a Partial, value is nil if the proof held only the digest.
type blob struct {
	value  []byte
	digest chain.Hash
	born   stamp
}

// Keep returns a value from Get or Seek that stays valid for good. A large one needs no copy, since it never changes and
// its memory is not used again.
func Keep(value []byte) []byte {
	if len(value) > maxSmallValue {
		return value
	}
	return bytes.Clone(value)
}

// Pages are small, so that a tree of a few entries takes 40 KB.
const (
	pageBranches = 512
	leafUnit     = 8
	pageUnits    = 2048
	maxLeafUnits = (leafHeader + app.MaxKeyBytes + maxSmallValue + leafUnit - 1) / leafUnit
)

// pages holds the nodes. A page never moves and a reachable node never changes, so a copy of this
// struct serves a reader while the writer goes on. Hashes lie apart from branches, so that a lookup
// walks 12 bytes a node and mostly stays in the processor's cache.
type pages struct {
	branches []*[pageBranches]branch
	hashes   []*[pageBranches]chain.Hash
	leaves   []*[pageUnits * leafUnit]byte
	blobs    []blob
}

// within returns an element of a page. Plain indexing would first read the page's start, to check for
// nil, and in a large tree that is one more wait for memory.
func within[Element, Page any](page *Page, index uint32) *Element {
	return (*Element)(unsafe.Add(unsafe.Pointer(page), uintptr(index)*unsafe.Sizeof(*new(Element))))
}

func (p *pages) branch(r ref) *branch {
	return within[branch](p.branches[r.index()/pageBranches], r.index()%pageBranches)
}

func (p *pages) branchHash(r ref) *chain.Hash {
	return within[chain.Hash](p.hashes[r.index()/pageBranches], r.index()%pageBranches)
}

func (p *pages) leaf(r ref) leaf {
	start := r.index() % pageUnits * leafUnit
	return unsafe.Slice(within[byte](p.leaves[r.index()/pageUnits], start), pageUnits*leafUnit-start)
}

func (p *pages) value(l leaf) []byte {
	if l.isLarge() {
		return p.blobs[l.blob()].value
	}
	return l.content()
}

// stubAt returns the leaf at node if it is a stub, and otherwise nil. The node may be none.
func (p *pages) stubAt(node ref) leaf {
	if node == none || !p.leaf(node).isStub() {
		return nil
	}
	return p.leaf(node)
}

// leafBytes returns the memory of a leaf with its value.
func (p *pages) leafBytes(node ref) int {
	l := p.leaf(node)
	size := int(unitsFor(l.size())) * leafUnit
	if l.isLarge() {
		size += len(p.value(l))
	}
	return size
}

// An arena hands out the places in its pages, and takes them back. It is the writer's alone.
type arena struct {
	pages
	slab                 slab
	nextBranch, nextUnit ref
	freeBranches         []ref
	// freeLeaves has one list for each size in units.
	freeLeaves [maxLeafUnits + 1][]ref
	freeBlobs  []uint32
	// usedUnits and blobBytes add up the leaves and the large values that are not free.
	usedUnits, blobBytes int
	// now is what new nodes are stamped with.
	now stamp
	// edge is room for plant.
	edge []unfinished
	// lender is set while the arena places nodes in the pages of another.
	lender *lender
}

func (a *arena) usedBytes() int {
	return (int(a.nextBranch)-len(a.freeBranches))*branchBytes + a.usedUnits*leafUnit + a.blobBytes
}

// empty frees every node of an arena that has never freed one, and keeps its first pages.
func (a *arena) empty() {
	clear(a.blobs)
	a.leaves, a.blobs, a.slab = a.leaves[:min(len(a.leaves), 1)], a.blobs[:0], slab{}
	a.nextBranch, a.nextUnit, a.usedUnits, a.blobBytes = 0, none+1, 0, 0
}

func pop[T any](list *[]T) (last T, ok bool) {
	if len(*list) == 0 {
		return last, false
	}
	last, *list = (*list)[len(*list)-1], (*list)[:len(*list)-1]
	return last, true
}

func unitsFor(size int) ref { return ref((size + leafUnit - 1) / leafUnit) }

// newBranch stores a branch, whose hash is yet to be set.
func (a *arena) newBranch(at position, left, right ref) ref {
	node := a.placeBranch()
	b := a.branch(node)
	b.set(at, 0, left, right)
	b.born = a.now
	return node
}

func (a *arena) placeBranch() ref {
	if len(a.freeBranches) == 0 && a.lender != nil {
		a.lender.lendBranches(a)
	}
	if node, reused := pop(&a.freeBranches); reused {
		return node
	}
	// There are fewer branches than leaves, so the limit on leaves covers these too.
	if int(a.nextBranch) == len(a.branches)*pageBranches {
		a.branches = append(a.branches, newPage[[pageBranches]branch](&a.slab))
		a.hashes = append(a.hashes, newPage[[pageBranches]chain.Hash](&a.slab))
	}
	a.nextBranch++
	return (a.nextBranch - 1) | branchFlag
}

// newLeaf stores a copy of an entry.
func (a *arena) newLeaf(key, value []byte) ref {
	if len(value) > maxSmallValue {
		return a.newLargeLeaf(key, blob{value: bytes.Clone(value)[:len(value):len(value)], digest: shorthash.Sum(value)})
	}
	return a.placeLeaf(key, uint16(len(value)), value)
}

func (a *arena) newLargeLeaf(key []byte, value blob) ref {
	if a.lender != nil {
		return a.lender.newLargeLeaf(a, key, value)
	}
	number, reused := pop(&a.freeBlobs)
	if !reused {
		number = uint32(len(a.blobs))
		a.blobs = append(a.blobs, blob{})
	}
	value.born, a.blobBytes = a.now, a.blobBytes+len(value.value)
	a.blobs[number] = value
	return a.placeLeaf(key, largeMark, binary.LittleEndian.AppendUint32(make([]byte, 0, blobNumber), number))
}

func (a *arena) placeLeaf(key []byte, length uint16, content []byte) ref {
	node := a.placeUnits(unitsFor(leafHeader + len(key) + len(content)))
	l := a.leaf(node)
	l[0] = byte(len(key))
	binary.LittleEndian.PutUint16(l[1:], length)
	copy(l[leafHeader+copy(l[leafHeader:], key):], content)
	return node
}

// copyLeaf stores a stub or a small entry, which is cut to its size.
func (a *arena) copyLeaf(l leaf) ref {
	node := a.placeUnits(unitsFor(len(l)))
	copy(a.leaf(node), l)
	return node
}

func (a *arena) placeUnits(units ref) ref {
	if len(a.freeLeaves[units]) == 0 && a.lender != nil {
		a.lender.lendLeaves(a, units)
	}
	a.usedUnits += int(units)
	node, reused := pop(&a.freeLeaves[units])
	if !reused {
		if end := ref(len(a.leaves) * pageUnits); a.nextUnit+units > end {
			if end > maxRef {
				panic("state: the tree's keys and small values have outgrown 8 GiB")
			}
			a.leaves = append(a.leaves, newPage[[pageUnits * leafUnit]byte](&a.slab))
			a.nextUnit = max(end, none+1)
		}
		node = a.nextUnit
		a.nextUnit += units
	}
	return node
}

// freeLeaf takes back the place of a leaf.
func (a *arena) freeLeaf(node ref) {
	l := a.leaf(node)
	if l.isLarge() {
		a.blobBytes -= len(a.value(l))
		a.blobs[l.blob()] = blob{}
		a.freeBlobs = append(a.freeBlobs, l.blob())
	}
	units := unitsFor(l.size())
	a.usedUnits -= int(units)
	a.freeLeaves[units] = append(a.freeLeaves[units], node)
}
