package engine

import (
	"net"
	"slices"
	"time"

	"harbor/chain"
	"harbor/internal/peer"
	"harbor/internal/wire"
)

// Prepares and commits go to the leader and to a few other collectors, each of which makes the
// certificates. A validator asks its nearest collector for them, so on a wide network a phase takes
// one crossing, as if votes went to everyone, where through the leader alone it takes two. The
// leader still sends its certificates to all, so a collector that fails costs only that gain.
const (
	// With eight, a region of a quarter of the validators has one in nine rounds of ten.
	collectorCount = 8
	// askOthersAfter is longer than both phases take. Then one more collector is asked at each askOthersEvery.
	askOthersAfter = 450 * time.Millisecond
	askOthersEvery = 150 * time.Millisecond
)

// collection is the routing of one round's votes.
type collection struct {
	// collectors get this validator's votes, the leader first. It asks nearest for certificates.
	collectors []int
	nearest    int
	// unasked are the collectors left to ask with prepare, from askAt on, while the block is not final.
	prepare chain.Vote
	unasked []int
	askAt   time.Duration
	// subscribers are those who have asked this validator.
	subscribers []*link
}

func (e *Engine) newCollection() collection {
	h := e.height
	leader := h.rules.Leader()
	c := collection{collectors: []int{leader}, nearest: leader}
	attending := h.rules.Schedule.Attending(h.round.Round)
	// The first of that order pass on shards, so collectors come from its end.
	for i := len(attending) - 1; i >= 0 && len(c.collectors) < collectorCount; i-- {
		if attending[i] != leader {
			c.collectors = append(c.collectors, attending[i])
		}
	}
	least, most := e.roundTrip(leader), time.Duration(0)
	for _, collector := range c.collectors {
		trip := e.roundTrip(collector)
		if trip != unreachable {
			most = max(most, trip)
		}
		if trip+peer.Nearby < least || c.nearest != leader && trip < least {
			least, c.nearest = trip, collector
		}
	}
	if most < peer.Nearby && c.nearest == leader {
		c.collectors = c.collectors[:1]
	}
	return c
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
	return &wire.Message{Vote: &wire.Vote{Vote: vote, Subscribe: collector == c.nearest && collector != c.collectors[0]}}
}

func (e *Engine) sendToCollectors(vote chain.Vote) {
	c := &e.height.round.collection
	for _, collector := range c.collectors {
		e.sendTo(collector, c.voteFor(collector, vote))
	}
	if vote.Kind == chain.KindPrepare {
		c.prepare, c.askAt = vote, e.now()+askOthersAfter
		c.unasked = slices.DeleteFunc(slices.Clone(c.collectors[1:]), func(collector int) bool {
			return collector == c.nearest || collector == e.height.rules.Self
		})
	}
}

// askOthers saves a round whose leader has stopped since it proposed. The other collectors hold the
// votes, but answer only those who ask.
func (e *Engine) askOthers(wake *alarm) {
	h := e.height
	c := &h.round.collection
	if len(c.unasked) == 0 || h.rules.Final() != nil || !wake.reached(c.askAt, e.now()) {
		return
	}
	e.sendTo(c.unasked[0], &wire.Message{Vote: &wire.Vote{Vote: c.prepare, Subscribe: true}})
	c.unasked, c.askAt = c.unasked[1:], e.now()+askOthersEvery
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
		if lock := h.rules.Lock(); lock != nil && lock.Round == vote.Round && vote.Kind == chain.KindPrepare {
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
	message := &wire.Message{Certificate: certificate}
	if h.rules.Leader() == h.rules.Self {
		e.broadcast(message)
	} else if len(h.round.subscribers) > 0 {
		raw := wire.Encode(message)
		for _, l := range h.round.subscribers {
			e.config.Network.Send(l.id, raw)
		}
	}
}
