package engine

import (
	"cmp"
	"net"
	"slices"
	"time"

	"harbor/chain"
	"harbor/internal/p2p/peer"
	"harbor/internal/p2p/wire"
)

// Prepares and commits go to the leader and to a few other collectors, each of which makes the
// certificates. A validator asks its nearest collectors for them, so on a wide network a phase takes
// one crossing, as if votes went to everyone, where through the leader alone it takes two. That also
// spares the leader: two certificates for everyone are several times the size of a block.
const (
	// With eight, a region of a quarter of the validators has one in nine rounds of ten.
	collectorCount = 8
	// With two, one slow collector costs nothing.
	askedAtOnce = 2
	// askOthersAfter is longer than both phases take. Then one more collector is asked at each askOthersEvery.
	askOthersAfter = 450 * time.Millisecond
	askOthersEvery = 150 * time.Millisecond
)

// collection is the routing of one round's votes.
type collection struct {
	// collectors get this validator's votes, the nearest first. It asks so many of them for certificates.
	collectors []int
	asked      int
	// prepare is what asks one more, at askAt, while the block is not final.
	prepare *chain.Vote
	askAt   time.Duration
	// subscribers are those who have asked this validator.
	subscribers []*link
}

func (e *Engine) newCollection() collection {
	h := e.height
	leader := h.rules.Leader()
	collectors := []int{leader}
	attending := h.rules.Schedule.Attending(h.round.Round)
	// The first of that order pass on shards, so collectors come from its end.
	for i := len(attending) - 1; i >= 0 && len(collectors) < collectorCount; i-- {
		if attending[i] != leader {
			collectors = append(collectors, attending[i])
		}
	}
	trips, anyFar := map[int]time.Duration{}, false
	for _, collector := range collectors {
		trips[collector] = e.roundTrip(collector)
		anyFar = anyFar || trips[collector] >= peer.Nearby && trips[collector] != unreachable
	}
	if !anyFar && trips[leader] != unreachable {
		return collection{collectors: collectors[:1], asked: 1}
	}
	// The leader has enough to do, so it is asked only where it is clearly the nearer.
	trips[leader] += peer.Nearby
	// Those who see no far collector vote to the leader alone, so it may be the only one with a quorum.
	// A collector therefore asks it, and passes on what it gets.
	if slices.Contains(collectors[1:], h.rules.Self) && trips[leader] < unreachable {
		trips[leader] = -1
	}
	slices.SortStableFunc(collectors, func(a, b int) int { return cmp.Compare(trips[a], trips[b]) })
	return collection{collectors: collectors, asked: min(askedAtOnce, len(collectors))}
}

const unreachable = time.Hour

func (e *Engine) roundTrip(index int) time.Duration {
	h := e.height
	links := e.linksTo(index)
	switch {
	case index == h.rules.Self:
		return 0
	case len(links) == 0 || links[0].isQuiet():
		return unreachable
	case h.rules.Self >= 0 && sameHost(h.set.Members()[index].Address, h.set.Members()[h.rules.Self].Address):
		// Within a machine a long trip is a wait for the processor, which more votes would lengthen.
		return 0
	default:
		return e.config.Network.RoundTrip(links[0].id)
	}
}

func sameHost(a, b string) bool {
	hostA, _, errA := net.SplitHostPort(a)
	hostB, _, errB := net.SplitHostPort(b)
	return errA == nil && errB == nil && hostA == hostB
}

func (c *collection) voteFor(collector int, vote chain.Vote) *wire.Message {
	return &wire.Message{Vote: &wire.Vote{Vote: vote, Subscribe: slices.Contains(c.collectors[:c.asked], collector)}}
}

func (e *Engine) sendToCollectors(vote chain.Vote) {
	c := &e.height.round.collection
	// The farthest needs it first.
	for _, collector := range slices.Backward(c.collectors) {
		e.sendTo(collector, c.voteFor(collector, vote))
	}
	if vote.Kind == chain.KindPrepare {
		c.prepare, c.askAt = &vote, e.now()+askOthersAfter
	}
}

// askOthers saves a round in which the nearest collectors have stopped. The others hold the votes,
// but answer only those who ask.
func (e *Engine) askOthers(wake *alarm) {
	h := e.height
	c := &h.round.collection
	if c.prepare == nil || c.asked == len(c.collectors) || h.rules.Final() != nil || !wake.reached(c.askAt, e.now()) {
		return
	}
	next := c.collectors[c.asked]
	c.asked, c.askAt = c.asked+1, e.now()+askOthersEvery
	e.sendTo(next, c.voteFor(next, *c.prepare))
	wake.set(c.askAt)
}

// subscribe takes a voter's request for this round's certificates, and sends what is ready.
func (e *Engine) subscribe(l *link, vote *chain.Vote) {
	h := e.height
	switch {
	case e.commit != nil && vote.Position == e.commit.Position:
		// Whoever sends a commit has most likely asked with its prepare, and been answered.
		if vote.Kind == chain.KindPrepare {
			e.send(l, &wire.Message{Certificate: e.commit})
		}
	case vote.Position == h.round.Position && !slices.Contains(h.round.subscribers, l):
		h.round.subscribers = append(h.round.subscribers, l)
		if final := h.rules.Final(); final != nil {
			e.send(l, &wire.Message{Certificate: final})
		} else if lock := h.rules.Lock(); lock != nil && lock.Round == vote.Round && vote.Kind == chain.KindPrepare {
			e.send(l, &wire.Message{Certificate: lock})
		}
	}
}

// publish sends a prepare or commit certificate that is news to those who count on this validator.
func (e *Engine) publish(certificate *chain.Certificate) {
	h := e.height
	if certificate.Kind == chain.KindSkip || certificate.Position != h.round.Position {
		return
	}
	raw := wire.Encode(&wire.Message{Certificate: certificate})
	for _, l := range h.round.subscribers {
		e.config.Network.Send(l.id, raw)
	}
	if certificate.Kind != chain.KindCommit || h.rules.Leader() != h.rules.Self {
		return
	}
	// Those who have not prepared have asked nobody.
	prepare := certificate.Statement
	prepare.Kind = chain.KindPrepare
	for _, index := range h.byPower {
		if _, prepared := h.tally.Vote(prepare, index); !prepared {
			for _, l := range e.linksTo(index) {
				e.config.Network.Send(l.id, raw)
			}
		}
	}
}
