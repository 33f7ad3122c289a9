package catchup

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"harbor/internal/engine/pace"
	"harbor/internal/p2p/peer"
)

// A source is a peer, with what it says that it holds.
type source struct {
	id           peer.ID
	first, final uint64
	snapshots    []uint64
	// fetchedFrom is the height of the last state of which it gave a chunk.
	fetchedFrom uint64
	// shown is a block that it gave without having claimed it, which speaks for those around. Otherwise it is 0.
	shown uint64
	// current means that it had caught up, and has since lacked nothing that it was asked for.
	current bool
	// weight is what its word counts for where sources disagree. Anyone can open many links, but not with stake.
	weight    uint64
	roundTrip time.Duration
	// benchedUntil is when a source that failed at benchedAt gets its next turn.
	benchedAt, benchedUntil time.Duration
	failures                int
	// proven means that it gave the last thing that it was asked for.
	proven bool
	// These are its places in queues, which a new link joins at the back: of those whose newest header is tried
	// as an anchor, who are asked for a block that they do not claim, and whose snapshot is tried.
	trialAt, probedAt, offerAt time.Duration
	linkedAt                   time.Duration
	// stalled means that a snapshot which it offered did not come.
	stalled                  bool
	lacks, lacksCertificates lack
}

const (
	// A source's bench time doubles with each failure in a row, from the first to the longest.
	firstBench = leastAnswerWait / 2
	// perSource spreads the load, and bounds what one slow source can hold up. Blocks count by whole turns.
	perSource = 4
	// costOfQuestion is the distance, as a round trip, that is worth going to spare a peer one more question.
	costOfQuestion = pace.LongestTrip / 4
)

func (s *source) isValidator() bool { return s.weight > 1 }

// isCredible reports whether a source's claim is more than anyone could make.
func (s *source) isCredible() bool { return s.isValidator() || s.proven }

func (s *source) claims(height uint64) bool { return s.first <= height && height <= s.final }

func is(s *source) func(*source) bool { return func(other *source) bool { return other == s } }

func holdsBlock(height uint64) func(*source) bool {
	return func(s *source) bool {
		return s.claims(height) || s.shown > 0 && max(height, s.shown)-min(height, s.shown) <= mostWindow
	}
}

func holdsSnapshot(height uint64) func(*source) bool {
	return func(s *source) bool { return slices.Contains(s.snapshots, height) }
}

func (s *source) dropOffer(height uint64) {
	s.snapshots = slices.DeleteFunc(s.snapshots, func(h uint64) bool { return h == height })
}

func (a *asker) source(id peer.ID) *source {
	for _, s := range a.sources {
		if s.id == id {
			return s
		}
	}
	a.sources = append(a.sources, &source{id: id, trialAt: a.now, probedAt: a.now, offerAt: a.now, linkedAt: a.now})
	return a.sources[len(a.sources)-1]
}

func (a *asker) highest() (height uint64) {
	for _, s := range a.sources {
		height = max(height, s.final)
	}
	return height
}

// lagOf returns how far validators say that they are past a height.
func (a *asker) lagOf(height uint64) (lag uint64) {
	for _, s := range a.sources {
		if s.isValidator() && s.final > height {
			lag = max(lag, s.final-height)
		}
	}
	return min(lag, uint64(a.blocksIn(longestLag)))
}

// nearby returns the longest round trip that is about as short as the nearest validator's.
func (a *asker) nearby() time.Duration {
	longest := never
	for _, s := range a.sources {
		if s.isValidator() {
			longest = min(longest, s.roundTrip+peer.Nearby)
		}
	}
	return longest
}

func (a *asker) bench(s *source) {
	s.benchedAt, s.benchedUntil = a.now, a.now+min(firstBench<<min(s.failures, 10), longestSilence)
	s.failures, s.proven = s.failures+1, false
}

func (a *asker) isAnyReady(suits func(*source) bool) bool {
	return slices.ContainsFunc(a.sources, func(s *source) bool { return suits(s) && a.now >= s.benchedUntil })
}

// pick returns the source to ask, of those that suit, are off the bench and have room.
func (a *asker) pick(suits, hasRoom func(*source) bool, compare func(a, b *source) int) (best *source) {
	// If all have failed, the fault was most likely in this node's own link, which may since have mended.
	allFailed := !a.isAnyReady(suits)
	a.turn++
	for i := range a.sources {
		s := a.sources[(a.turn+i)%len(a.sources)]
		if !suits(s) {
			continue
		}
		until := s.benchedUntil
		if allFailed {
			until = min(until, s.benchedAt+pace.AnswerWait)
		}
		if a.now < until && (!allFailed || !s.proven) {
			a.wakeBy(until)
		} else if hasRoom(s) && (best == nil || compare(s, best) < 0) {
			best = s
		}
	}
	return best
}

// byCost spreads the work over the validators that have least else to do, and spares large ones,
// whose time is the whole ledger's. Among equals pick takes the nearest, and else each in turn.
func (a *asker) byCost() func(a, b *source) int {
	var total, validators uint64
	for _, s := range a.sources {
		if s.isValidator() {
			total, validators = total+s.weight, validators+1
		}
	}
	cost := func(s *source) time.Duration {
		cost := s.roundTrip.Truncate(peer.Nearby) + time.Duration(a.count(s, isAwaited))*costOfQuestion
		if s.weight > 2*total/validators {
			cost += costOfQuestion
		}
		return cost
	}
	return func(a, b *source) int { return cmp.Compare(cost(a), cost(b)) }
}

// byDelivery prefers a source that has delivered, and then the one with least to do.
func (a *asker) byDelivery(x, y *source) int {
	rank := func(s *source) int {
		if s.proven {
			return a.count(s, isAwaited)
		}
		return perSource + a.count(s, isAwaited)
	}
	return cmp.Compare(rank(x), rank(y))
}

// byRecord is for strangers. Among equals it takes the one that has waited longest, so linking again wins no turn.
func (a *asker) byRecord(x, y *source) int {
	return cmp.Or(a.byDelivery(x, y), cmp.Compare(max(x.linkedAt, x.benchedAt), max(y.linkedAt, y.benchedAt)))
}

// byStake is for a second try. Among equals it draws by power, in steps of the golden ratio, so a silent minority
// gets few tries in a row however near or many its validators are.
func (a *asker) byStake() func(x, y *source) int {
	const golden = 0x9e3779b97f4a7c15
	var total uint64
	for _, s := range a.sources {
		total += s.weight
	}
	point, _ := bits.Mul64(a.repeats*golden, total)
	ahead := make(map[*source]uint64, len(a.sources))
	var end uint64
	for _, s := range a.sources {
		end += s.weight
		// This wraps around for those before the point, which so come last.
		ahead[s] = end - 1 - point
	}
	return func(x, y *source) int { return cmp.Or(a.byDelivery(x, y), cmp.Compare(ahead[x], ahead[y])) }
}
