package chain

import "sync"

// A Signed is one signature with what is needed to check it.
type Signed struct {
	Key       PublicKey
	Digest    Hash
	Signature Signature
}

// VerifyAll checks signatures in batches and returns the indexes of the bad ones, in order. It
// accepts exactly what PublicKey.Verify does, which has the last word on every refusal.
func VerifyAll(all []Signed) (bad []int) { return forgeries(all, anyKeys, theNext) }

// VerifyVotes is VerifyAll for validators' keys. They come again at every block, so it keeps them decoded.
func VerifyVotes(all []Signed) (bad []int) { return forgeries(all, votingKeys, theNext) }

func theNext(bad int) int { return bad + 1 }

// An equation reports whether all signatures of a batch are good, but not which are bad.
type equation func([]Signed) bool

// A kindOfKeys has its equation in each of the two arithmetics.
type kindOfKeys struct{ inLanes, inLibrary equation }

var (
	anyKeys    = kindOfKeys{holdsInLanes, holdsInLibrary}
	votingKeys = kindOfKeys{votesHoldInLanes, votesHoldInLibrary}
)

// batchSize bounds a batch's memory, and the work that one bad signature wastes. One of twice the size is 5% cheaper.
const batchSize = 4096

// forgeries returns the indexes of the signatures that PublicKey.Verify refuses, in order. After each,
// it skips to the index that resume gives.
func forgeries(all []Signed, keys kindOfKeys, resume func(bad int) int) []int {
	s := search{all: all, resume: resume}
	for start := 0; start < len(all); start = max(start+batchSize, s.next) {
		end, before := min(start+batchSize, len(all)), len(s.bad)
		s.holds, s.credit = keys.inLibrary, end-start
		inLanes := end-start > 1 && VectorSignaturesOff() == nil
		if inLanes {
			s.holds = keys.inLanes
		}
		if end-start > 1 && s.holds(all[start:end]) {
			continue
		}
		if s.within(start, end); inLanes && len(s.bad) == before {
			lanesErred.Store(true)
		}
	}
	return s.bad
}

// A search finds the bad signatures of a batch that failed, by halving it.
//
// Halving alone would let a batch full of forgeries cost its equation once more for each level. So a
// part that fails is paid from a credit, a part that holds or is skipped earns some, and without credit
// the rest is checked one by one. One forgery then costs at most twice the batch again, and no placing of
// forgeries costs more than one more batch and a single check of each signature.
type search struct {
	all    []Signed
	resume func(bad int) int
	holds  equation
	// credit counts signatures.
	credit int
	bad    []int
	// next is where resume has said to go on.
	next int
}

// fewestToHalve is the size below which single checks are as quick as equations.
const fewestToHalve = 8

// within searches a part that has failed or is taken to.
func (s *search) within(start, end int) {
	if end-start < fewestToHalve {
		s.oneByOne(start, end)
		return
	}
	middle, before := (start+end)/2, len(s.bad)
	if s.suspect(start, middle); len(s.bad) == before {
		s.within(middle, end)
	} else if s.next < end {
		s.suspect(max(middle, s.next), end)
	}
}

// suspect searches a part that may hold.
func (s *search) suspect(start, end int) {
	switch size := end - start; {
	case s.credit < size:
		s.oneByOne(start, end)
	case s.holds(s.all[start:end]):
		s.credit += size
	default:
		s.credit -= size
		s.within(start, end)
	}
}

func (s *search) oneByOne(start, end int) {
	for i := start; i < end; i = max(i+1, s.next) {
		if signed := &s.all[i]; !signed.Key.Verify(signed.Digest, signed.Signature) {
			s.bad, s.next = append(s.bad, i), s.resume(i)
			s.credit += s.next - (i + 1)
		}
	}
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
