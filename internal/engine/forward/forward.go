// Package forward sends what a node's clients have brought to the leaders that can use it. There is no
// gossip: a transaction goes to the first leader whose block it can still reach, and to a later one only
// if that block turns out to lack it.
//
// An entry node asks nobody. It sends each leader up to a quota, which follows from what recent blocks took of it
// (quota.go). So however much clients bring, links carry little that no block takes.
package forward

import (
	"slices"
	"time"

	"harbor/chain"
	"harbor/internal/engine/carry"
	"harbor/internal/engine/flow"
	"harbor/internal/engine/mempool"
	"harbor/internal/engine/outbox"
	"harbor/internal/engine/pace"
	"harbor/internal/engine/peerset"
	"harbor/internal/engine/trace"
	"harbor/internal/p2p/wire"
)

// A Turn is a coming block or, on a quick ledger, all that one leader makes in a row. Every height in this package counts those.
type Turn struct {
	Height uint64
	// Leaders are the seats that may lead it. There are two while the first may be dead.
	Leaders []int
	// Cutoff is when its last transactions must be there.
	Cutoff time.Duration
	// Open means that the leader has begun to run it, so a delivery would come too late.
	Open bool
	// Delayed means that its time has come, while its parent is overdue and can take nothing more. It is then
	// sent all that waits, whatever its cutoff says: to learn first what the parent lacks would be to miss it too.
	Delayed bool
	// Lingers means that its leader ends it with the first block after the cutoff, and has not done so yet.
	Lingers bool
}

// Config is what a Forwarder works with.
type Config struct {
	Peers      *peerset.Set
	Rider      *carry.Rider
	Pace       *pace.Pace
	Pool       *mempool.Pool
	Deliveries *mempool.Deliveries
	Work       *trace.Work
}

// A Forwarder holds the one record of what was sent where.
type Forwarder struct {
	Config
	unsent mempool.Queue
	sent   []*batch
	// delivered is who has had which delivery at this height.
	delivered map[delivered]bool
	notBefore time.Duration
	allowance flow.Allowance
	// backlogRests means that some of a backlog was sent in vain at this height. It can wait for the next.
	backlogRests bool
	// via is the validator through which a node outside the set goes at this height.
	via *peerset.Peer
}

// A batch is what went to the leaders of one height.
type batch struct {
	height  uint64
	to      []chain.PublicKey
	entries []*mempool.Entry
	// carrier has had them too, unless it is nil.
	carrier *peerset.Peer
	// fresh and backlog are the bytes of entries.
	fresh, backlog int
	// isAdopted means that it went to no leader, but to a validator that was asked to see to it.
	isAdopted bool
}

type delivered struct {
	what *chain.Delivery
	to   chain.PublicKey
}

const (
	// What would arrive within margin of a cutoff, on either side, goes to that leader and to the next.
	margin = 20 * time.Millisecond
	// A busy node waits for half of the time that is left, so its messages are few and only the last
	// small ones can be late.
	shortestPause = margin * 3 / 10
	// A message counts only once it is whole. Those that have little time are small anyway, since the pauses shrink.
	messageBytes = 64 << 10
)

// New returns a forwarder that has sent nothing.
func New(config Config) *Forwarder {
	return &Forwarder{Config: config, allowance: flow.Allowance{Held: chain.MaxBlockTxBytes, Share: chain.MaxTxBytes, Quota: chain.MaxTxBytes, BacklogQuota: chain.MaxTxBytes}, delivered: map[delivered]bool{}}
}

// OnFinal takes a final block, and how much may go to one leader from now on.
func (f *Forwarder) OnFinal(height uint64, allowance flow.Allowance) {
	f.takeBack(func(b *batch) bool { return b.height <= height })
	clear(f.delivered)
	f.via, f.allowance, f.backlogRests = nil, allowance, false
}

// HasSent reports whether fresh transactions that had come by some uptime have gone to the leaders of a height.
func (f *Forwarder) HasSent(height uint64, by time.Duration) bool {
	wasInTime := func(entry *mempool.Entry) bool { return entry.Arrived <= by }
	return slices.ContainsFunc(f.sent, func(b *batch) bool {
		return b.height == height && b.fresh > 0 && slices.ContainsFunc(b.entries, wasInTime)
	})
}

// Sent returns the bytes that have gone to the leaders of a height.
func (f *Forwarder) Sent(height uint64) (bytes int) {
	for _, b := range f.sent {
		if b.height == height {
			bytes += b.fresh + b.backlog
		}
	}
	return bytes
}

// OnLinked sends again what an earlier link to the same validator may have lost.
func (f *Forwarder) OnLinked(p *peerset.Peer) {
	isPeer := func(key chain.PublicKey) bool { return slices.Contains(p.Keys, key) }
	if slices.ContainsFunc(f.sent, func(b *batch) bool { return slices.ContainsFunc(b.to, isPeer) }) {
		f.takeBack(func(b *batch) bool { return slices.ContainsFunc(b.to, isPeer) })
	}
	for each := range f.delivered {
		if isPeer(each.to) {
			delete(f.delivered, each)
		}
	}
}

func (f *Forwarder) takeBack(lost func(*batch) bool) {
	var entries []*mempool.Entry
	f.sent = slices.DeleteFunc(f.sent, func(b *batch) bool {
		if lost(b) {
			entries, f.backlogRests = append(entries, b.entries...), f.backlogRests || b.backlog > 0
		}
		return lost(b)
	})
	f.unsent.PutBack(entries)
	f.notBefore = 0
}

// HasWork reports whether anything waits for a block.
func (f *Forwarder) HasWork() bool { return f.Pool.Len()+f.Deliveries.Len() > 0 }

// Advance returns what is due to be sent, given the coming blocks in order, and what is meant for this
// node as a leader.
func (f *Forwarder) Advance(turns []Turn, alarm *pace.Alarm) (letters []outbox.Letter, own []*mempool.Entry) {
	f.unsent.Fill(f.Pool)
	for _, turn := range turns {
		misses := func(b *batch) bool {
			return b.height == turn.Height && !f.covers(b, turn) || b.height < turn.Height && turn.Delayed
		}
		if slices.ContainsFunc(f.sent, misses) {
			f.takeBack(misses)
		}
	}
	for i, turn := range turns {
		if !turn.Open || i == len(turns)-1 {
			for _, seat := range turn.Leaders {
				letters = f.deliver(letters, f.keyOf(seat), f.Peers.ToSeat(seat), turn.Height)
			}
			if carrier := f.carrierTo(turn.Leaders); carrier != nil {
				letters = f.deliver(letters, carrier.Keys[0], peerset.To(carrier), turn.Height)
			}
			break
		}
	}
	if f.unsent.Bytes() == 0 || !alarm.Reached(f.notBefore) {
		return letters, own
	}
	aim, copies, left := f.aim(turns, alarm.Now)
	if f.hasLongQueue() {
		copies = nil
	}
	leaders := slices.Compact(slices.Concat(copies, aim.Leaders))
	carrier := f.carrierTo(leaders)
	b := f.batchFor(aim.Height, f.keysOf(aim.Leaders), carrier)
	entries, heldFor := f.take(b, left)
	for _, seat := range leaders {
		if seat == f.Peers.Self() {
			own = entries
		} else {
			letters = f.pack(letters, f.Peers.ToSeat(seat), entries, false)
		}
	}
	// A carrier answers for what it passes on, so it takes these as it would a client's.
	if carrier != nil {
		letters = f.pack(letters, peerset.To(carrier), entries, true)
	}
	f.pause(left, alarm)
	if heldFor > 0 && f.unsent.Bytes() > 0 {
		f.notBefore = min(f.notBefore, alarm.Now+heldFor)
		alarm.Set(f.notBefore)
	}
	return letters, own
}

// hasLongQueue reports whether the node has more to send than its quota, or the ledger is overloaded. A leader that is
// closing its block then has more than it can take, and copies would only make it late.
func (f *Forwarder) hasLongQueue() bool {
	return f.allowance.IsOverloaded || f.unsent.Fresh.Bytes() > f.allowance.Quota
}

// isCrowded reports whether leaders have about as much as they can take. They are then often late, and to send a late one's
// transactions by a second way would make more of them so. The node waits for evidence: its own skip, or a broken path.
func (f *Forwarder) isCrowded() bool { return f.allowance.IsFull || f.hasLongQueue() }

// carrierTo returns a carrier if one of the seats may need it, and otherwise nil.
func (f *Forwarder) carrierTo(seats []int) *peerset.Peer {
	for _, seat := range seats {
		if carrier := f.Rider.Toward(seat); carrier != nil && (!f.isCrowded() || f.Peers.IsPathBroken(seat)) {
			return carrier
		}
	}
	return nil
}

func (f *Forwarder) pause(left time.Duration, alarm *pace.Alarm) {
	f.notBefore = alarm.Now + min(max(left/2, shortestPause), f.Pace.Beat())
	if f.IsQuick() && f.unsent.Bytes() == 0 {
		// The next block may be cut at any moment.
		f.notBefore = min(f.notBefore, alarm.Now+shortestPause)
	}
	if f.unsent.Bytes() > 0 {
		alarm.Set(f.notBefore)
	}
}

// aim returns the first turn that is sure to be reached, the leaders before it that may be, and the
// time until that changes. Where a block takes most of the period, leaders are often late or busy, and a
// miss is found out too late for the next block, so the margin is wider.
func (f *Forwarder) aim(turns []Turn, now time.Duration) (aim Turn, copies []int, left time.Duration) {
	margin := max(margin, f.Pace.Usual()-f.Pace.Period()/2)
	for _, aim = range turns {
		var crossing time.Duration
		for _, seat := range aim.Leaders {
			crossing = max(crossing, f.Rider.TripTo(seat)/2)
		}
		if left = aim.Cutoff - crossing - now; left >= margin {
			break
		}
		if left > -margin || aim.Delayed || aim.Lingers && f.IsQuick() && left > -f.Pace.Period()/2 {
			copies = append(copies, aim.Leaders...)
		}
	}
	if len(copies) > 0 {
		return aim, copies, margin / 3
	}
	return aim, nil, left - margin
}

func (f *Forwarder) batchFor(height uint64, to []chain.PublicKey, carrier *peerset.Peer) *batch {
	at := slices.IndexFunc(f.sent, func(b *batch) bool { return b.height == height && slices.Equal(b.to, to) && b.carrier == carrier })
	if at < 0 {
		at, f.sent = len(f.sent), append(f.sent, &batch{height: height, to: to, carrier: carrier})
	}
	return f.sent[at]
}

func (f *Forwarder) keyOf(seat int) chain.PublicKey { return f.Peers.Members().Members()[seat].Key }

func (f *Forwarder) keysOf(seats []int) (keys []chain.PublicKey) {
	for _, seat := range seats {
		keys = append(keys, f.keyOf(seat))
	}
	return keys
}

func (f *Forwarder) covers(b *batch, turn Turn) bool {
	if carrier := f.carrierTo(turn.Leaders); carrier != nil && carrier != b.carrier {
		return false
	}
	return !slices.ContainsFunc(turn.Leaders, func(seat int) bool { return !slices.Contains(b.to, f.keyOf(seat)) })
}

func (f *Forwarder) pack(letters []outbox.Letter, to peerset.Audience, entries []*mempool.Entry, adopt bool) []outbox.Letter {
	for len(entries) > 0 && len(to) > 0 {
		m := &wire.Forward{Adopt: adopt, Backlog: entries[0].Backlog}
		for bytes := 0; len(entries) > 0 && entries[0].Backlog == m.Backlog && bytes < messageBytes && len(m.Txs) < wire.MaxForwardTxs; entries = entries[1:] {
			m.Txs, bytes = append(m.Txs, entries[0].Raw), bytes+len(entries[0].Raw)
		}
		f.Work.Forwards.Add(1)
		f.Work.TxsForwarded.Add(uint64(len(m.Txs)))
		letters = append(letters, outbox.Forward.Letter(to, &wire.Message{Forward: m}))
	}
	return letters
}

func (f *Forwarder) deliver(letters []outbox.Letter, key chain.PublicKey, to peerset.Audience, height uint64) []outbox.Letter {
	if f.Deliveries.Len() == 0 || len(to) == 0 {
		return letters
	}
	for _, delivery := range f.Deliveries.Fairest(height) {
		if each := (delivered{delivery, key}); !f.delivered[each] {
			f.delivered[each] = true
			letters = append(letters, outbox.Forward.Letter(to, &wire.Message{Forward: &wire.Forward{Delivery: delivery}}))
		}
	}
	return letters
}
