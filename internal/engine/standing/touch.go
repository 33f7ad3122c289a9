package standing

import (
	"cmp"
	"slices"
	"time"

	"harbor/chain"
	"harbor/internal/engine/pace"
	"harbor/internal/engine/peerset"
	"harbor/internal/p2p/peer"
)

// Touch tells a ledger that has stopped from one that goes on out of a node's hearing.
//
// While certificates come in time there is no question. When one is overdue, the node asks around. No
// block can be final without some of any group that holds over a third of the power, so if such a group
// speaks and is not ahead, the node has missed nothing. Otherwise it is not current.
//
// It asks a few at a time, and the next few only when those have answered or had their time. So a network
// that is slow gets its questions slowly.
//
// A node that has been out of touch, or asleep, may have old messages to read. It is current again only by
// what is provably new: a young block, or the word of peers that have linked or returned an echo since.
type Touch struct {
	Peers *peerset.Set
	Pace  *pace.Pace
	// WholeSet is false for a follower, which goes by the word of any one validator.
	WholeSet bool

	// Whoever has spoken since heardFrom counts. The next questions are due at askAt.
	heardFrom, askAt time.Duration
	// begunAt is when the newest inquiry began, of so many since the last certificate. It goes on while open.
	begunAt   time.Duration
	inquiries int
	open      bool
	// wave are those who have until judgeAt to answer, or that is 0.
	wave    []*peerset.Peer
	judgeAt time.Duration
	// asked and answered are the power of the waves since the last verdict.
	asked, answered uint64
	waves           int
	lost            bool
	// isGainsaid means that the last young block did not end that loss, since a validator claims to be far ahead.
	isGainsaid bool
	// goal is the highest claim that validators had made at goalAt, during that loss.
	goal   uint64
	goalAt time.Duration
	// lostAt is when the node last lost touch.
	lostAt time.Duration
	// collectors were sent this node's skip, and should have acknowledged it by checkAt.
	collectors []int
	checkAt    time.Duration
	// skippedIn is the set that those seats are of.
	skippedIn *chain.Set
	// hearing is the last count of who has spoken. While the node is lost, that is needed after every message.
	hearing hearing
}

// A hearing says whether a third of the power has spoken, and whether provably since the loss of touch.
type hearing struct {
	// It holds for these, until a peer says something new.
	height            uint64
	heardFrom, lostAt time.Duration

	isLevel, isFresh bool
}

// AskedAtOnce is how many peers a node asks where they stand.
const AskedAtOnce = 8

const (
	mostAskGaps = 3
	// longestStall is how late the node itself may be with a check before its answers stop.
	longestStall = pace.AnswerWait
	// youngHead is the age up to which a block shows by itself that the node is in touch.
	youngHead = proofLasts - pace.AnswerWait
	// pollEvery is how long a validator of a stalled ledger may go unheard before it is asked. It is then known to be silent within GiveUpAfter.
	pollEvery = pace.AskAgainAfter
	// quickWaves is how many may follow each other without a pause.
	quickWaves = 3
)

// Progress takes a certificate that has brought the node to a height or a round of it, the age of its head, and
// when the next certificate is overdue.
func (t *Touch) Progress(height uint64, headAge, overdueAt, now time.Duration) {
	t.noticeFreeze(now)
	if t.lost && (headAge > youngHead || !t.keepsPace(height, now)) {
		t.isGainsaid = headAge <= youngHead
		return
	}
	*t = Touch{
		Peers: t.Peers, Pace: t.Pace, WholeSet: t.WholeSet, lostAt: t.lostAt,
		heardFrom: overdueAt - t.Pace.Patience(), askAt: overdueAt,
	}
}

// keepsPace reports whether no validator claims to be far ahead. A distant node always trails by many quick blocks, but on
// an idle ledger as many would be a long time. So it must have just reached an earlier claim, and is excused only the
// blocks that can have been made since.
func (t *Touch) keepsPace(height uint64, now time.Duration) bool {
	var claimed uint64
	for _, p := range t.Peers.All() {
		if p.Seat >= 0 {
			claimed = max(claimed, p.Claimed)
		}
	}
	if t.goal == 0 || now > t.goalAt+pace.AnswerWait {
		t.goal, t.goalAt = claimed, now
	}
	if gap := t.Pace.Gap(); gap > 0 && height >= t.goal {
		height = max(height, t.goal+uint64((now-t.goalAt)/gap))
	}
	return !Trails(height, claimed)
}

// noticeFreeze begins a new inquiry if the node has not run for a while.
func (t *Touch) noticeFreeze(now time.Duration) {
	if t.askAt != 0 && now > t.askAt+longestStall {
		t.lose(now)
		t.heardFrom, t.askAt, t.judgeAt, t.inquiries, t.open = now, now, 0, 0, false
	}
}

func (t *Touch) lose(now time.Duration) { t.lost, t.lostAt = true, now }

// isFresh reports whether a peer's messages are newer than the last loss of touch.
func (t *Touch) isFresh(p *peerset.Peer) bool { return p.FreshAsOf >= t.lostAt }

// Skipped takes the seats that have just been sent the node's own skip.
func (t *Touch) Skipped(collectors []int, now time.Duration) {
	t.skippedIn = t.Peers.Members()
	t.collectors, t.checkAt = collectors, now+t.farthest()+max(t.Pace.Patience()/4, 2*peer.AckDelay)
}

// checkPaths begins an inquiry early if a skip has not got through. That it merely has no answer yet is no cause.
func (t *Touch) checkPaths(alarm *pace.Alarm) {
	if t.collectors == nil || t.skippedIn != t.Peers.Members() || !alarm.Reached(t.checkAt) {
		return
	}
	if t.inquiries == 0 && t.checkAt < t.askAt && slices.ContainsFunc(t.collectors, t.Peers.IsPathBroken) {
		t.heardFrom, t.askAt = t.checkAt-t.farthest()-t.Pace.Patience(), t.checkAt
	}
	t.collectors = nil
}

func (t *Touch) farthest() (trip time.Duration) {
	for _, p := range t.Peers.All() {
		if p.Seat >= 0 {
			trip = max(trip, t.Peers.Trip(p))
		}
	}
	return trip
}

// Watch returns the peers to ask for their status now, at some height.
func (t *Touch) Watch(height uint64, alarm *pace.Alarm) []*peerset.Peer {
	if t.noticeFreeze(alarm.Now); t.lost && t.hearsEnough(height) {
		t.lost, t.open, t.judgeAt = false, false, 0
	}
	t.checkPaths(alarm)
	if t.judgeAt != 0 {
		owes := func(p *peerset.Peer) bool { return p.OwesSince != 0 && t.Peers.ByID(p.ID) == p }
		if slices.ContainsFunc(t.wave, owes) && !alarm.Reached(t.judgeAt) {
			return nil
		}
		t.judge(height, alarm.Now)
	}
	if !alarm.Reached(t.askAt) {
		return nil
	}
	suits := t.isUnasked
	if !t.open {
		if t.inquiries++; t.inquiries > 1 {
			t.heardFrom = t.begunAt
		}
		// Those who have spoken are asked too at first, since they may hold the certificate.
		t.begunAt, t.open, t.asked, t.answered, t.waves, suits = alarm.Now, true, 0, 0, 0, func(*peerset.Peer) bool { return true }
	}
	// Those who owe an answer come last. Where many are frozen, a wave of mostly those would pass for a cut.
	few := t.Pace.Few(AskedAtOnce)
	if t.wave = t.Peers.Spread(few, func(p *peerset.Peer) bool { return p.OwesSince == 0 && suits(p) }); len(t.wave) == 0 {
		t.wave = t.Peers.Spread(few, suits)
	}
	t.judgeAt = alarm.Now + t.farthest() + t.Pace.Patience()/2
	for _, p := range t.wave {
		p.AskedAt, p.OwesSince = alarm.Now, cmp.Or(p.OwesSince, alarm.Now)
	}
	t.askAt = max(alarm.Now+pace.AskEvery*time.Duration(min(t.inquiries, mostAskGaps)), t.judgeAt)
	alarm.Set(t.judgeAt)
	return slices.Clone(t.wave)
}

func (t *Touch) isUnasked(p *peerset.Peer) bool {
	return p.Seat >= 0 && p.AskedAt < t.begunAt && p.HeardAt <= t.heardFrom
}

// judge ends a wave. While over a third of those asked answer, the rest may well be there too. Otherwise
// the node is lost. Either way it asks on at its leisure, unless the first answers leave it in doubt.
func (t *Touch) judge(height uint64, now time.Duration) {
	for _, p := range t.wave {
		// The seat of a peer whose link has ended may be that of an earlier set.
		if t.Peers.IsMember(p) {
			power := t.Peers.Members().Members()[p.Seat].Power
			if t.asked += power; t.isLevel(p, height) {
				t.answered += power
			}
		}
	}
	t.judgeAt, t.open = 0, slices.ContainsFunc(t.Peers.All(), t.isUnasked)
	switch {
	case t.hearsEnough(height):
		t.lost, t.open = false, false
	case t.open && t.answered > t.asked/3:
		if t.waves++; t.waves < quickWaves && t.answered <= t.asked/3*2 {
			t.askAt = now
		}
		t.askAt = min(t.askAt, now+pace.AskEvery)
	default:
		if t.asked, t.answered, t.askAt = 0, 0, min(t.askAt, now+pace.AskEvery); !t.lost {
			t.lose(now)
		}
	}
}

func (t *Touch) isLevel(p *peerset.Peer, height uint64) bool {
	return p.HeardAt > t.heardFrom && vouches(p, height)
}

// Heard takes any message of a peer.
func (t *Touch) Heard(p *peerset.Peer, now time.Duration) {
	if p.HeardAt <= t.heardFrom {
		t.hearing = hearing{}
	}
	p.Heard(now)
}

func (t *Touch) hear(height uint64) *hearing {
	if h := &t.hearing; h.height != height || h.heardFrom != t.heardFrom || h.lostAt != t.lostAt {
		*h = hearing{height: height, heardFrom: t.heardFrom, lostAt: t.lostAt}
		h.isLevel = t.hearsAThird(func(p *peerset.Peer) (counts, suffices bool) { return t.isLevel(p, height), true })
		h.isFresh = t.hearsAThird(func(p *peerset.Peer) (counts, suffices bool) { return t.isLevel(p, height) && t.isFresh(p), p.Current })
	}
	return &t.hearing
}

func (t *Touch) hearsEnough(height uint64) bool { return t.hear(height).isFresh }

// mayReturn reports whether the node is in touch, or would be if those whom it hears returned an echo.
func (t *Touch) mayReturn(height uint64) bool { return !t.lost || t.hear(height).isLevel }

// hearsAThird lets one peer suffice only for a follower.
func (t *Touch) hearsAThird(judge func(*peerset.Peer) (counts, suffices bool)) bool {
	set := t.Peers.Members()
	var power uint64
	for seat, member := range set.Members() {
		heard := seat == t.Peers.Self()
		for _, p := range t.Peers.At(seat) {
			counts, suffices := judge(p)
			if heard = heard || counts; counts && suffices && !t.WholeSet {
				return true
			}
		}
		if heard {
			power += member.Power
		}
	}
	return set.IsOverThird(power)
}

// Unheard returns a few validators of a stalled ledger to ask, who have not spoken since its block was due, or for
// pollEvery. Watch would find the frozen ones only by chance. Those who have been left alone longest come first.
func (t *Touch) Unheard(due, now time.Duration) []*peerset.Peer {
	// Out of touch, Watch asks that many each second anyway.
	if !t.WholeSet || t.lost {
		return nil
	}
	metAt := func(p *peerset.Peer) time.Duration {
		if p.OwesSince == 0 {
			return p.HeardAt
		}
		return max(p.OwesSince, p.QuestionedAt)
	}
	unheard := slices.DeleteFunc(slices.Clone(t.Peers.All()), func(p *peerset.Peer) bool { return p.Seat < 0 || metAt(p) >= max(due, now-pollEvery) })
	// Among those unheard in this stall, each node starts after its own seat, so that not all ask the same.
	seats := t.Peers.Members().Len()
	turnOf := func(p *peerset.Peer) int { return (p.Seat - t.Peers.Self() + seats) % seats }
	slices.SortStableFunc(unheard, func(a, b *peerset.Peer) int {
		return cmp.Or(cmp.Compare(max(metAt(a), due), max(metAt(b), due)), cmp.Compare(turnOf(a), turnOf(b)))
	})
	unheard = unheard[:min(len(unheard), t.Pace.Few(AskedAtOnce))]
	for _, p := range unheard {
		p.OwesSince = cmp.Or(p.OwesSince, now)
	}
	return unheard
}

// IsSilent reports whether a validator has no link to this node, or has long left a question unanswered.
// A follower links to few validators, so it calls none silent.
func (t *Touch) IsSilent(seat int, now time.Duration) bool {
	return t.WholeSet && seat != t.Peers.Self() && !slices.ContainsFunc(t.Peers.At(seat), func(p *peerset.Peer) bool { return isHeard(p, now) })
}

func isHeard(p *peerset.Peer, now time.Duration) bool {
	return p.OwesSince == 0 || now-p.OwesSince <= mostAskGaps*pace.AskEvery
}

// ReachesAThird reports whether a validator and those who are not silent hold over a third of the power, whatever they
// say. It is also enough that one of them is current at this height, since that one hears such a third itself.
func (t *Touch) ReachesAThird(height uint64, now time.Duration) bool {
	isCurrent := func(p *peerset.Peer) bool { return p.Current && p.Claimed == height && isHeard(p, now) }
	set := t.Peers.Members()
	var power uint64
	for seat, member := range set.Members() {
		if t.WholeSet && seat != t.Peers.Self() && slices.ContainsFunc(t.Peers.At(seat), isCurrent) {
			return true
		}
		if !t.IsSilent(seat, now) {
			power += member.Power
		}
	}
	return t.WholeSet && set.IsOverThird(power)
}

// Until returns the uptime up to which the node is current if nothing more happens, or 0 if it is not.
func (t *Touch) Until() time.Duration {
	if t.lost {
		return 0
	}
	return t.askAt + longestStall
}
