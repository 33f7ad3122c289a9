package catchup

import (
	"slices"
	"time"

	"harbor/internal/p2p/peer"
	"harbor/internal/p2p/wire"
)

// A source is a peer, with what it says that it holds.
type source struct {
	id           peer.ID
	first, final uint64
	snapshots    []uint64
	// current means that it had caught up, and has since lacked nothing that it was asked for.
	current bool
	// weight is what its word counts for where sources disagree. Anyone can open many links, but not with stake.
	weight    uint64
	roundTrip time.Duration
	// benchedUntil is when a source that failed at benchedAt gets its next turn.
	benchedAt, benchedUntil time.Duration
	failures                int
	// answerBytes is the size of its last answer, and so the best guess at its next.
	answerBytes int
	// trialAt is its place in the queue of those whose newest header is tried as an anchor.
	trialAt time.Duration
	lacks   lack
}

func is(s *source) func(*source) bool { return func(other *source) bool { return other == s } }

func holdsBlock(height uint64) func(*source) bool {
	return func(s *source) bool { return s.first <= height && height <= s.final }
}

func holdsSnapshot(height uint64) func(*source) bool {
	return func(s *source) bool { return slices.Contains(s.snapshots, height) }
}

// A request is for a block, or else for a chunk.
type request struct {
	block wire.WantBlock
	chunk wire.WantChunk
}

func bodyAt(height uint64) request {
	return request{block: wire.WantBlock{Height: height, Part: wire.PartBody}}
}

// A question is a request put to one source.
type question struct {
	request
	source  *source
	overdue time.Duration
	// late means that another source is being tried, though this one's answer is still welcome.
	late bool
	// declined means that the source has said that it lacks the thing, which it need not say twice.
	declined bool
	message  *wire.Message
	wanted   bool
}

// An asker gets requests answered by whichever sources will. Between begin and end its caller
// states everything that it wants. Whatever it no longer states is forgotten, so nothing leaks.
type asker struct {
	network   Network
	sources   []*source
	questions []*question
	turn      int
	now, wake time.Duration
}

const (
	leastAnswerWait   = 500 * time.Millisecond
	longestAnswerWait = 2 * time.Second
	slowestByte       = 400 * time.Nanosecond
	// A source's bench time doubles with each failure in a row, from the first to the longest.
	firstBench   = 250 * time.Millisecond
	longestBench = 16 * time.Second
	// perSource spreads the load, and bounds what one slow source can hold up.
	perSource = 4
)

// answerWithin is short for a block that is to be run, since the node can do nothing without it. A cold
// connection needs several round trips for one.
func (s *source) answerWithin(r request) time.Duration {
	if r.block.Height == 0 || r.block.Part != wire.PartBody {
		return longestAnswerWait
	}
	return min(leastAnswerWait+6*s.roundTrip+time.Duration(s.answerBytes)*slowestByte, longestAnswerWait)
}

func (a *asker) source(id peer.ID) *source {
	for _, s := range a.sources {
		if s.id == id {
			return s
		}
	}
	a.sources = append(a.sources, &source{id: id, trialAt: a.now})
	return a.sources[len(a.sources)-1]
}

func (a *asker) forget(id peer.ID) {
	a.sources = slices.DeleteFunc(a.sources, func(s *source) bool { return s.id == id })
	a.questions = slices.DeleteFunc(a.questions, func(q *question) bool { return q.source.id == id && q.message == nil })
}

func (a *asker) highest() (height uint64) {
	for _, s := range a.sources {
		height = max(height, s.final)
	}
	return height
}

// nearby returns the longest round trip that is about as short as the nearest validator's.
func (a *asker) nearby() time.Duration {
	longest := never
	for _, s := range a.sources {
		if s.weight > 1 {
			longest = min(longest, s.roundTrip+peer.Nearby)
		}
	}
	return longest
}

func (a *asker) hasAsked(r request) bool {
	return slices.ContainsFunc(a.questions, func(q *question) bool { return q.request == r })
}

func (a *asker) hasChunkFrom(s *source) bool {
	return slices.ContainsFunc(a.questions, func(q *question) bool { return q.source == s && q.chunk.Piece > 0 && q.message != nil })
}

func (a *asker) wakeBy(at time.Duration) { a.wake = min(a.wake, at) }

func (a *asker) bench(s *source) {
	s.benchedAt, s.benchedUntil = a.now, a.now+min(firstBench<<min(s.failures, 10), longestBench)
	s.failures++
}

func (a *asker) begin(now time.Duration) {
	a.now, a.wake = now, never
	for _, q := range a.questions {
		if q.wanted = false; q.message == nil && !q.late && now >= q.overdue {
			// One silence counts once, however many questions it leaves open.
			if q.late = true; now >= min(q.source.benchedUntil, q.source.benchedAt+longestAnswerWait) {
				q.source.failures += 3
				a.bench(q.source)
			}
		}
	}
}

// end returns when a question falls overdue or a needed source leaves the bench.
func (a *asker) end() time.Duration {
	a.questions = slices.DeleteFunc(a.questions, func(q *question) bool { return !q.wanted })
	for _, q := range a.questions {
		if q.message == nil && !q.late {
			a.wakeBy(q.overdue)
		}
	}
	return a.wake
}

// ask returns the answer to a request if one has come, and otherwise sees that a source for which
// suits is true is working on it.
func (a *asker) ask(r request, suits func(*source) bool) *question {
	var answered *question
	underWay := false
	for _, q := range a.questions {
		if q.request == r && suits(q.source) {
			q.wanted, underWay = true, underWay || !q.late
			if q.message != nil {
				answered = q
			}
		}
	}
	if answered != nil || underWay {
		return answered
	}
	if s := a.pick(suits); s != nil {
		a.questions = slices.DeleteFunc(a.questions, func(q *question) bool { return q.request == r && q.source == s })
		a.questions = append(a.questions, &question{request: r, source: s, overdue: a.now + s.answerWithin(r), wanted: true})
		message := &wire.Message{WantBlock: &r.block}
		if r.block == (wire.WantBlock{}) {
			message = &wire.Message{WantChunk: &r.chunk}
		}
		a.network.Send(s.id, wire.Encode(message))
	}
	return nil
}

// pick spreads the work over the peers that have least else to do, and spares large validators,
// whose time is the whole ledger's. Among equals it takes the nearest, and else each in turn.
func (a *asker) pick(suits func(*source) bool) (best *source) {
	var total uint64
	for _, s := range a.sources {
		total += s.weight
	}
	// If all have failed, the fault was most likely in this node's own link, which may since have mended.
	allFailed := !slices.ContainsFunc(a.sources, func(s *source) bool { return suits(s) && a.now >= s.benchedUntil })
	var least time.Duration
	a.turn++
	for i := range a.sources {
		s := a.sources[(a.turn+i)%len(a.sources)]
		if !suits(s) {
			continue
		}
		until := s.benchedUntil
		if allFailed {
			until = min(until, s.benchedAt+longestAnswerWait)
		}
		if a.now < until {
			a.wakeBy(until)
			continue
		}
		open := a.openWith(s)
		cost := s.roundTrip.Truncate(peer.Nearby) + time.Duration(open)*costOfQuestion
		if s.weight > 2*total/uint64(len(a.sources)) {
			cost += costOfQuestion
		}
		if s.hasRoom(open) && (best == nil || cost < least) {
			best, least = s, cost
		}
	}
	return best
}

// costOfQuestion is the distance, as a round trip, that is worth going to spare a peer one more question.
const costOfQuestion = 100 * time.Millisecond

func (a *asker) openWith(s *source) (open int) {
	for _, q := range a.questions {
		if q.source == s && q.message == nil && !q.late {
			open++
		}
	}
	return open
}

// largestAnswer is the size of the largest answer that waits to be used.
func (a *asker) largestAnswer() (bytes int) {
	for _, q := range a.questions {
		if q.message != nil {
			bytes = max(bytes, payloadBytes(q.message))
		}
	}
	return bytes
}

// hasRoom keeps the answers that a source owes well under the backlog at which it ignores requests.
func (s *source) hasRoom(open int) bool {
	return open < perSource && open*s.answerBytes <= MaxBacklog/2
}

func payloadBytes(answer *wire.Message) int {
	if answer.Chunk != nil {
		return len(answer.Chunk.Data)
	}
	size := len(answer.Block.Body)
	for _, result := range answer.Block.Results {
		size += len(result)
	}
	return size
}

// onAnswer keeps an answer only if it was asked for. has is false when the source lacks the thing.
func (a *asker) onAnswer(id peer.ID, r request, message *wire.Message, has bool, now time.Duration) (asked bool) {
	a.now = now
	for _, q := range a.questions {
		switch {
		case q.request != r || q.source.id != id || q.message != nil || q.declined && !has:
			continue
		case has:
			q.message, q.source.failures, q.source.answerBytes = message, 0, payloadBytes(message)
		default:
			q.late, q.declined = true, true
			q.source.current = false
			q.source.snapshots = slices.DeleteFunc(q.source.snapshots, func(h uint64) bool { return h == r.chunk.Height })
			a.bench(q.source)
		}
		asked = true
	}
	return asked
}

// reject throws out an answer that is provably false, and the peer that gave it.
func (a *asker) reject(q *question) {
	a.network.Drop(q.source.id)
	a.forget(q.source.id)
	a.questions = slices.DeleteFunc(a.questions, func(other *question) bool { return other.source == q.source })
	a.wakeBy(a.now)
}
