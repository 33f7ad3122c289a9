package engine

import (
	"cmp"
	"slices"
	"time"

	"harbor/chain"
	"harbor/internal/p2p/peer"
	"harbor/internal/p2p/wire"
)

// A link is a live peer process.
type link struct {
	id   peer.ID
	keys []chain.PublicKey
	// heardAt is the uptime of its last message.
	heardAt time.Duration
	// quietSince is when the first skipped round ended in which it did not speak, or 0 if it has since.
	quietSince time.Duration
	// claimed is the highest height that it has said it is at, or 0 before its first status.
	claimed uint64
	// rules is the newest version of Harbor's rules that it has announced.
	rules uint32
	// deliveries counts what it has forwarded at this height.
	deliveries int
	early      []early
	earlyBytes int
}

// links keeps its own order, since the order of a Go map would make a simulated run unrepeatable.
type links struct {
	all   []*link
	byID  map[peer.ID]*link
	byKey map[chain.PublicKey][]*link
	// earlyDue means that the position has moved since held messages were last looked at.
	earlyDue   bool
	earlyBytes int
	// turn rotates choices of a peer.
	turn int
}

// followerLinks is how many validators a node without a key dials.
const followerLinks = 8

func newLinks() links {
	return links{byID: map[peer.ID]*link{}, byKey: map[chain.PublicKey][]*link{}}
}

// isQuiet reports whether a peer has been silent since a round in which every live validator spoke.
func (l *link) isQuiet() bool { return l.quietSince != 0 }

// noteSkipped ends a round in which every live validator should have spoken since the first skip.
func (ls *links) noteSkipped(firstSkip, now time.Duration) {
	for _, l := range ls.all {
		if l.heardAt < firstSkip && !l.isQuiet() {
			l.quietSince = now
		}
	}
}

func (ls *links) newHeight() {
	for _, l := range ls.all {
		l.deliveries = 0
	}
}

// seat returns the index in set of the validator at the link's far end, or −1.
func (l *link) seat(set *chain.Set) int {
	for _, key := range l.keys {
		if index, isMember := set.ByKey(key); isMember {
			return index
		}
	}
	return -1
}

func (l *link) speaksFor(set *chain.Set, index int) bool {
	return index < set.Len() && slices.Contains(l.keys, set.Members()[index].Key)
}

// Linked takes the news of a link to a process that holds keys.
func (e *Engine) Linked(id peer.ID, keys []chain.PublicKey) {
	if e.stopped() {
		return
	}
	l := &link{id: id, keys: keys, heardAt: e.now()}
	e.links.all, e.links.byID[id] = append(e.links.all, l), l
	for _, key := range keys {
		e.links.byKey[key] = append(e.links.byKey[key], l)
		if slices.Contains(e.ownKeys(), key) {
			e.sawTwin("it is linked to this one")
		}
	}
	if l.speaksFor(e.height.set, e.height.rules.Leader()) {
		e.forwarding.restart()
		e.height.round.forwarded = nil
	}
	if s := &e.height.successor; l.speaksFor(e.height.set, s.seat) {
		s.sent, s.swept = map[chain.TxID]bool{}, false
	}
	e.sendStatus(l, true)
	e.advance()
}

// Unlinked takes the news that a link has ended.
func (e *Engine) Unlinked(id peer.ID) {
	l := e.links.byID[id]
	if e.stopped() || l == nil {
		return
	}
	isLink := func(other *link) bool { return other == l }
	delete(e.links.byID, id)
	e.links.all = slices.DeleteFunc(e.links.all, isLink)
	e.links.takeEarly(l)
	stranger := l.seat(e.height.set) < 0 && (e.Head().Signers == nil || l.seat(e.Head().Signers) < 0)
	for _, key := range l.keys {
		if e.links.byKey[key] = slices.DeleteFunc(e.links.byKey[key], isLink); len(e.links.byKey[key]) == 0 {
			delete(e.links.byKey, key)
			if stranger && !slices.Contains(e.ownKeys(), key) {
				e.recovery.Forget(key)
			}
		}
	}
	e.sync.Unlinked(id)
	e.weighClaims()
	e.advance()
}

// linksTo returns the links to a member of the current set. There are two if its key runs twice.
func (e *Engine) linksTo(index int) []*link { return e.links.byKey[e.height.set.Members()[index].Key] }

func (e *Engine) send(l *link, m *wire.Message) { e.config.Network.Send(l.id, wire.Encode(m)) }

func (e *Engine) sendTo(index int, m *wire.Message) {
	for _, l := range e.linksTo(index) {
		e.send(l, m)
	}
}

// broadcast sends to every member of the current set.
func (e *Engine) broadcast(m *wire.Message) { e.broadcastBy(e.config.Network.Send, m) }

func (e *Engine) broadcastBy(send func(peer.ID, []byte), m *wire.Message) {
	raw := wire.Encode(m)
	for _, index := range e.height.byPower {
		for _, l := range e.linksTo(index) {
			send(l.id, raw)
		}
	}
}

// orderByPower is the order of a broadcast, which takes milliseconds: a quorum hears it soonest. Among
// equals it starts after this validator, so that none is always served last.
func orderByPower(set *chain.Set, self int) []int {
	order := make([]int, set.Len())
	for i := range order {
		order[i] = (self + 1 + i) % len(order)
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(set.Members()[b].Power, set.Members()[a].Power) })
	return order
}

// nextLink returns a link for which suits is true, a different one each time, or nil.
func (e *Engine) nextLink(suits func(*link) bool) *link {
	for range e.links.all {
		e.links.turn++
		if l := e.links.all[(int(e.config.Salt)+e.links.turn)%len(e.links.all)]; suits(l) {
			return l
		}
	}
	return nil
}

// chooseTargets says whom to dial. A node with a key dials the whole set, even from standby, so
// that it can vote from the first block at which it is a member.
func (e *Engine) chooseTargets() {
	var targets []peer.Target
	var known []chain.PublicKey
	members := e.height.set.Members()
	for i := range members {
		member := members[(int(e.config.Salt)+e.links.turn+i)%len(members)]
		known = append(known, member.Key)
		address, ok := chain.SlotAddress(member.Address, e.config.Genesis.Slot)
		if ok && (len(e.config.Keys) > 0 || i < followerLinks) {
			targets = append(targets, peer.Target{Key: member.Key, Address: address})
		}
	}
	if previous := e.Head().Signers; previous != nil {
		for _, member := range previous.Members() {
			known = append(known, member.Key)
		}
	}
	for _, seed := range e.config.Seeds {
		targets = append(targets, peer.Target{Address: seed})
	}
	e.config.Network.Know(known)
	e.config.Network.Want(targets)
}
