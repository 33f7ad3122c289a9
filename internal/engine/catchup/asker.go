package catchup

import (
	"slices"
	"time"

	"harbor/internal/engine/outbox"
	"harbor/internal/engine/pace"
	"harbor/internal/engine/peerset"
	"harbor/internal/p2p/peer"
	"harbor/internal/p2p/wire"
)

// A request is for a block, or else for a chunk.
type request struct {
	block wire.WantBlock
	chunk wire.WantChunk
}

func bodyAt(height uint64) request {
	return request{block: wire.WantBlock{Height: height, Part: wire.PartBody}}
}

func recordAt(height uint64) request {
	return request{block: wire.WantBlock{Height: height, Part: wire.PartAll}}
}

// A question is a request put to one source. It cannot be withdrawn, so it stays on the books while its
// answer may still take room on the link.
type question struct {
	request
	source *source
	// askedAt is when it was first put, and sentAt when it last was.
	askedAt, sentAt time.Duration
	// usual is how long its answer should take. That doubles for each of the silences that led to it.
	usual    time.Duration
	silences int
	isRepeat bool
	// isProbe means that the source does not claim the thing.
	isProbe bool
	// late means that another source may be tried, though this one's answer is still welcome.
	late bool
	// lapsed means that no answer is expected any more. A source may drop a request without a word.
	lapsed bool
	// declined means that the source has said that it lacks the thing, which it need not say twice.
	declined bool
	message  *wire.Message
	wanted   bool
}

func isOwed(q *question) bool    { return q.message == nil && !q.lapsed }
func isAwaited(q *question) bool { return isOwed(q) && !q.late }

// An asker gets requests answered by whichever sources will. Between begin and end its caller
// states everything that it wants. Whatever it no longer states is forgotten, so nothing leaks.
//
// What sources claim only decides whom it asks first. Whole answers alone set the pace: see lane.
type asker struct {
	network               Network
	out                   *outbox.Outbox
	sources               []*source
	questions             []*question
	validators, strangers lane
	turn                  int
	repeats               uint64
	probeAt               time.Duration
	// quickBlocks is how many blocks a busy turn has besides its full one, by the terms at the head.
	quickBlocks int
	// head is the height of the node's head.
	head      uint64
	now, wake time.Duration
}

const (
	// longestSilence is the most that doubling makes of a wait.
	longestSilence = pace.AnswerWait << 3
)

func (a *asker) laneOf(s *source) *lane {
	if s.isValidator() {
		return &a.validators
	}
	return &a.strangers
}

func (a *asker) forget(id peer.ID) {
	a.sources = slices.DeleteFunc(a.sources, func(s *source) bool { return s.id == id })
	a.questions = slices.DeleteFunc(a.questions, func(q *question) bool { return q.source.id == id && q.message == nil })
}

func (a *asker) has(matches func(*question) bool) bool {
	return slices.ContainsFunc(a.questions, matches)
}

func (a *asker) hasAsked(r request) bool {
	return a.has(func(q *question) bool { return q.request == r })
}

func (a *asker) hasChunkFrom(s *source) bool {
	return a.has(func(q *question) bool { return q.source == s && q.chunk.Piece > 0 && q.message != nil })
}

func (a *asker) count(s *source, counts func(*question) bool) (count int) {
	for _, q := range a.questions {
		if q.source == s && counts(q) {
			count++
		}
	}
	return count
}

// owedBytes leaves out late questions of another kind, or a source that never sends its chunks would hold up blocks.
func (a *asker) owedBytes(l *lane, k kind) (bytes int) {
	for _, q := range a.questions {
		if isOwed(q) && a.laneOf(q.source) == l && (!q.late || q.kind() == k) {
			bytes += l.guess(q.kind())
		}
	}
	return bytes
}

func (a *asker) wakeBy(at time.Duration) { a.wake = min(a.wake, at) }

// overdue is when a question's answer has taken too long, by what is known of the link by now.
func (a *asker) overdue(q *question) time.Duration {
	return q.askedAt + max(min(q.usual<<min(q.silences, 8), longestSilence), a.laneOf(q.source).slow[q.kind()])
}

func (a *asker) lapsesAt(q *question) time.Duration {
	return max(a.overdue(q), q.sentAt) + slowestAnswer
}

func (a *asker) begin(now time.Duration) {
	a.now, a.wake = now, never
	for _, q := range a.questions {
		if q.wanted = false; !isOwed(q) {
			continue
		}
		wasLate := q.late
		q.late, q.lapsed = now >= a.overdue(q), now >= a.lapsesAt(q)
		if !q.late || wasLate || q.isProbe {
			continue
		}
		a.laneOf(q.source).onLate(q, now)
		// One silence counts once, however many questions it leaves open.
		if now >= min(q.source.benchedUntil, q.source.benchedAt+pace.AnswerWait) {
			q.source.failures += 3
			a.bench(q.source)
		}
	}
}

// end returns when a question falls overdue or lapses, or a needed source leaves the bench.
func (a *asker) end() time.Duration {
	a.questions = slices.DeleteFunc(a.questions, func(q *question) bool { return !q.wanted && !isOwed(q) })
	for _, q := range a.questions {
		if isAwaited(q) {
			a.wakeBy(a.overdue(q))
		} else if isOwed(q) {
			a.wakeBy(a.lapsesAt(q))
		}
	}
	return a.wake
}

// want keeps the questions of a request, and returns one that is answered.
func (a *asker) want(r request, suits func(*source) bool) (answered *question) {
	for _, q := range a.questions {
		if q.request == r && (q.isProbe || suits(q.source)) {
			if q.wanted = true; q.message != nil {
				answered = q
			}
		}
	}
	return answered
}

// ask is for what the node needs next. It returns the answer if one has come, and otherwise sees that a
// source for which suits is true is working on it, whatever the budget. A validator is asked whatever
// strangers have been asked, and they only if validators fail.
func (a *asker) ask(r request, suits func(*source) bool) *question {
	if answered := a.want(r, suits); answered != nil {
		return answered
	}
	validators := func(s *source) bool { return s.isValidator() && suits(s) }
	ready := a.isAnyReady(validators)
	if failed := a.press(r, &a.validators, validators); failed > 1 || !ready {
		a.press(r, &a.strangers, func(s *source) bool { return !s.isValidator() && suits(s) })
	}
	return nil
}

// press keeps one question of a request under way in a lane, and returns how many have failed.
func (a *asker) press(r request, l *lane, suits func(*source) bool) (failed int) {
	var silent []*source
	underWay, firstAt, lastAt, silences := false, a.now, time.Duration(0), 0
	for _, q := range a.questions {
		switch {
		case q.request != r || !suits(q.source):
		case isAwaited(q):
			underWay = true
		case q.declined:
			failed++
		default:
			failed, silent = failed+1, append(silent, q.source)
			firstAt, lastAt = min(firstAt, q.askedAt), max(lastAt, q.sentAt)
			if isOwed(q) {
				silences++
			}
		}
	}
	// If the link is what makes answers late, each copy makes the others later. So one is on its way at a time.
	isCopy := func(q *question) bool {
		return q.isRepeat && isAwaited(q) && q.kind() == r.kind() && a.laneOf(q.source) == l && suits(q.source)
	}
	if underWay || silences > 0 && a.has(isCopy) {
		return failed
	}
	// A source that has been silent is asked again only after as long as the request has already taken.
	againAt := lastAt + min(max(lastAt-firstAt, leastAnswerWait), longestSilence)
	if len(silent) > 0 && a.now < againAt {
		a.wakeBy(againAt)
	}
	s := a.pick(suits, func(s *source) bool {
		return a.hasRoom(s, r, isAwaited) && (a.now >= againAt || !slices.Contains(silent, s))
	}, a.order(l, len(silent) > 0))
	if s != nil {
		q := a.put(r, s)
		if q.isRepeat = len(silent) > 0; q.askedAt == a.now {
			q.silences = silences
			a.repeats += uint64(min(len(silent), 1))
		}
	}
	return failed
}

// askAhead is ask for what the node needs later. That is asked for once, and only within the budget.
func (a *asker) askAhead(r request, suits func(*source) bool) *question {
	answered := a.want(r, suits)
	l := &a.strangers
	if slices.ContainsFunc(a.sources, func(s *source) bool { return s.isValidator() && suits(s) }) {
		l = &a.validators
	}
	inLane := func(s *source) bool { return a.laneOf(s) == l && suits(s) }
	if answered != nil || a.owedBytes(l, r.kind()) >= l.room() || a.has(func(q *question) bool { return q.request == r && isOwed(q) && inLane(q.source) }) {
		return answered
	}
	if s := a.pick(inLane, func(s *source) bool { return a.hasRoom(s, r, isOwed) }, a.order(l, false)); s != nil {
		a.put(r, s)
	}
	return nil
}

func (a *asker) order(l *lane, isRepeat bool) func(a, b *source) int {
	switch {
	case l != &a.validators:
		return a.byRecord
	case isRepeat:
		return a.byStake()
	}
	return a.byCost()
}

// probe asks the sources in turn for a block that they do not claim, unless a credible one is at work on it. A
// claim can be old, and names only the unbroken run at the end of a log. It reports whether it is searching.
func (a *asker) probe(r request) (searching bool) {
	if a.has(func(q *question) bool {
		return q.request == r && (q.message != nil || isAwaited(q) && !q.isProbe && q.source.isCredible())
	}) {
		return false
	}
	var next *source
	for _, s := range a.sources {
		switch {
		case !holdsBlock(r.block.Height)(s):
			if next == nil || s.probedAt < next.probedAt {
				next = s
			}
		case s.proven && !a.has(func(q *question) bool { return q.request == r && q.source == s }):
			return false
		}
	}
	if next == nil {
		return true
	}
	if a.now >= a.probeAt && !a.has(func(q *question) bool { return q.request == r && q.isProbe && isAwaited(q) }) {
		next.probedAt, a.probeAt = a.now, a.now+pace.AskEvery
		a.put(r, next).isProbe = true
	}
	if a.now < a.probeAt {
		a.wakeBy(a.probeAt)
	}
	return true
}

// put sends a request. If the source still owes the answer, that may be to either, so it is timed from the first.
func (a *asker) put(r request, s *source) *question {
	q := &question{request: r, source: s, askedAt: a.now, sentAt: a.now, usual: a.laneOf(s).usualWait(r.kind(), s.roundTrip), wanted: true}
	if at := slices.IndexFunc(a.questions, func(old *question) bool { return old.request == r && old.source == s }); at < 0 {
		a.questions = append(a.questions, q)
	} else if old := a.questions[at]; old.declined {
		a.questions[at] = q
	} else {
		q = old
		q.sentAt, q.lapsed, q.wanted = a.now, false, true
	}
	message := &wire.Message{WantBlock: &r.block}
	if r.block == (wire.WantBlock{}) {
		message = &wire.Message{WantChunk: &r.chunk}
	}
	a.out.Send(outbox.Control, peerset.Audience{s.id}, message)
	return q
}

// hasRoom keeps the answers that a source owes well under the backlog at which it ignores requests.
func (a *asker) hasRoom(s *source, r request, counts func(*question) bool) bool {
	open, most := a.count(s, counts), perSource
	if r.block != (wire.WantBlock{}) {
		most = a.blocksIn(perSource)
	}
	return open < most && open*a.laneOf(s).answerBytes[r.kind()] <= MaxBacklog/2
}

// blocksIn returns how many blocks so many busy turns have.
func (a *asker) blocksIn(turns int) int { return turns * (1 + a.quickBlocks) }

// largestAnswer is the size of the largest answer that waits to be used.
func (a *asker) largestAnswer() (bytes int) {
	for _, q := range a.questions {
		if q.message != nil {
			bytes = max(bytes, payloadBytes(q.message))
		}
	}
	return bytes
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
	at := slices.IndexFunc(a.questions, func(q *question) bool { return q.request == r && q.source.id == id && q.message == nil })
	if at < 0 || a.questions[at].declined && !has {
		return false
	}
	if has {
		a.onDelivered(a.questions[at], message)
	} else {
		a.onDeclined(a.questions[at])
	}
	return true
}

func (a *asker) onDelivered(q *question, message *wire.Message) {
	s, l := q.source, a.laneOf(q.source)
	l.onAnswer(q, payloadBytes(message), a.owedBytes(l, q.kind()), a.now)
	q.message, s.failures, s.proven = message, 0, true
	if k := q.kind(); (k == kindBody || k == kindRecord) && !s.claims(q.block.Height) {
		s.shown = q.block.Height
	}
	if a.now-q.askedAt > q.usual/2 {
		return
	}
	// The link had room for this, so it is not what holds up those that were already overdue.
	for _, other := range a.questions {
		if isOwed(other) && other.kind() == q.kind() && a.laneOf(other.source) == l && a.overdue(other) <= q.askedAt {
			other.lapsed = true
		}
	}
}

func (a *asker) onDeclined(q *question) {
	s := q.source
	q.late, q.lapsed, q.declined = true, true, true
	switch k, height := q.kind(), q.block.Height; {
	case k == kindSigners && height <= a.head:
		// Nobody has promised the certificates of pruned blocks, so lacking them is no failure.
		if !s.lacksCertificates.covers(height, a) {
			s.lacksCertificates = lack{height, a.now + lacksFor}
		}
		return
	case k == kindBody || k == kindRecord:
		// Otherwise one stranger's false height would bench every validator.
		if s.shown = 0; !s.claims(height) && !holdsSnapshot(height)(s) {
			return
		}
		if k == kindRecord && height < s.final {
			s.first = max(s.first, height+1)
		}
	}
	s.current = false
	s.dropOffer(q.chunk.Height)
	a.bench(s)
}

// reject throws out an answer that is provably false, and the peer that gave it.
func (a *asker) reject(q *question) {
	a.network.Drop(q.source.id)
	a.forget(q.source.id)
	a.questions = slices.DeleteFunc(a.questions, func(other *question) bool { return other.source == q.source })
	a.wakeBy(a.now)
}
