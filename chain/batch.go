package chain

import (
	"iter"
	"slices"
	"sync"
)

// A Signed is one signature with what is needed to check it.
type Signed struct {
	Key       PublicKey
	Digest    Hash
	Signature Signature
}

// VerifyAll checks signatures in batches and returns the indexes of the bad ones, in order. It
// accepts exactly what PublicKey.Verify does, which has the last word on every refusal.
func VerifyAll(all []Signed) (bad []int) { return slices.Collect(forgeries(all, anyKeys)) }

// VerifyVotes is VerifyAll for validators' keys. They come again at every block, so it keeps them decoded.
func VerifyVotes(all []Signed) (bad []int) { return slices.Collect(forgeries(all, votingKeys)) }

// An equation reports whether all signatures of a batch are good, but not which are bad.
type equation func([]Signed) bool

// A kindOfKeys has its equation in each of the two arithmetics.
type kindOfKeys struct{ inLanes, inLibrary equation }

var (
	anyKeys    = kindOfKeys{holdsInLanes, holdsInLibrary}
	votingKeys = kindOfKeys{votesHoldInLanes, votesHoldInLibrary}
)

// batchSize bounds a batch's memory, and the work that one bad signature wastes. Larger ones are hardly cheaper.
const batchSize = 2048

// forgeries yields the indexes of the signatures that PublicKey.Verify refuses, in order.
func forgeries(all []Signed, keys kindOfKeys) iter.Seq[int] {
	return func(yield func(int) bool) {
		for start := 0; start < len(all); start += batchSize {
			end := min(start+batchSize, len(all))
			s := search{all: all, holds: keys.inLibrary, credit: end - start, yield: yield}
			inLanes := end-start > 1 && VectorSignaturesOff() == nil
			if inLanes {
				s.holds = keys.inLanes
			}
			if end-start > 1 && s.holds(all[start:end]) {
				continue
			}
			if !s.within(start, end) {
				return
			}
			if inLanes && s.found == 0 {
				lanesErred.Store(true)
			}
		}
	}
}

// A search finds the bad signatures of a batch that failed, by halving it.
//
// Halving alone would let a batch full of forgeries cost its equation once more for each level. So a
// part that fails is paid from a credit, a part that holds earns some, and without credit the rest is
// checked one by one. One forgery then costs at most twice the batch again, and no placing of
// forgeries costs more than one more batch and a single check of each signature.
type search struct {
	all   []Signed
	holds equation
	// credit counts signatures.
	credit int
	yield  func(int) bool
	found  int
}

// fewestToHalve is the size below which single checks are as quick as equations.
const fewestToHalve = 8

// within searches a part that has failed or is taken to, and reports whether the caller wants more.
func (s *search) within(start, end int) bool {
	if end-start < fewestToHalve {
		return s.oneByOne(start, end)
	}
	middle, before := (start+end)/2, s.found
	if !s.suspect(start, middle) {
		return false
	}
	if s.found == before {
		return s.within(middle, end)
	}
	return s.suspect(middle, end)
}

// suspect searches a part that may hold.
func (s *search) suspect(start, end int) bool {
	switch size := end - start; {
	case s.credit < size:
		return s.oneByOne(start, end)
	case s.holds(s.all[start:end]):
		s.credit += size
		return true
	default:
		s.credit -= size
		return s.within(start, end)
	}
}

func (s *search) oneByOne(start, end int) bool {
	for i := start; i < end; i++ {
		if signed := &s.all[i]; !signed.Key.Verify(signed.Digest, signed.Signature) {
			if s.found++; !s.yield(i) {
				return false
			}
		}
	}
	return true
}

// A keyCache keeps validators' keys in the form that one arithmetic likes. It serves the whole process,
// since a Set lasts only until the next change of stake.
type keyCache[Prepared any] struct {
	// prepare returns nil for a key that is not on the curve.
	prepare func([32]byte) *Prepared
	mutex   sync.Mutex
	keys    map[PublicKey]*Prepared
}

// mostCachedKeys is where a keyCache starts afresh, which forgets the validators that have left.
const mostCachedKeys = 4 * MaxValidators

func (c *keyCache[Prepared]) get(key PublicKey) *Prepared {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	prepared, known := c.keys[key]
	if !known {
		if c.keys == nil || len(c.keys) == mostCachedKeys {
			c.keys = map[PublicKey]*Prepared{}
		}
		prepared = c.prepare(key)
		c.keys[key] = prepared
	}
	return prepared
}
