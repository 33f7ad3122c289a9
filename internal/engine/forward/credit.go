package forward

import (
	"slices"
	"time"

	"harbor/chain"
	"harbor/internal/consensus/schedule"
	"harbor/internal/engine/mempool"
	"harbor/internal/engine/pace"
	"harbor/internal/engine/peerset"
	"harbor/internal/p2p/wire"
)

// A Bank is how a coming leader lets in about one block of forwards, however many entry nodes have more.
//
// Whoever has lately been granted least is served first, so entry nodes share blocks evenly. Credit that is not used soon
// stops holding room, and its owner gets no more until it has used half.
//
// Anyone can ask, and a minority may have most of the seats. So once credit is seen to be hoarded, the room that is still empty
// also goes to those who have brought valid transactions. Hoarders thus keep next to nothing from a block.
type Bank struct {
	Pace *pace.Pace

	// accounts are in the order of their first demands. A peer has two for each coming height at most.
	accounts []*account
	// usage is what each member was granted at earlier turns. It fades with each turn.
	usage map[chain.PublicKey]int
	// nextAt is when there may next be something to grant.
	nextAt time.Duration
}

type account struct {
	// peer is nil for this node's own clients.
	peer      *peerset.Peer
	owner     chain.PublicKey
	height    uint64
	isBacklog bool
	// wanted has not been granted yet, and unsent has been but has not come.
	wanted, granted, unsent int
	// firstAt is the time of its first grant. What is unsent holds room until lapsesAt.
	firstAt, lapsesAt time.Duration
	// usage is the owner's at earlier turns.
	usage int
}

// A Grant is credit for a peer or, if that is nil, for this node's own clients.
type Grant struct {
	To *peerset.Peer
	wire.Credit
}

// A Vacancy is the room in a coming block.
type Vacancy struct {
	// Window is what the block may hold, and Held what the leader has for it already. A backlog may fill it to Backlog.
	Window, Held, Backlog int
	// Due is the uptime at which it should be proposed.
	Due time.Duration
	// PartOf returns the fraction of Held that a member has brought.
	PartOf func(chain.PublicKey) float64
}

// OnDemand takes a member's request for credit, while some height is being decided.
func (b *Bank) OnDemand(p *peerset.Peer, owner chain.PublicKey, demand wire.Credit, height uint64) {
	// The peer may be a block ahead.
	if demand.Height < height || demand.Height > height+schedule.Horizon {
		return
	}
	at := slices.IndexFunc(b.accounts, func(a *account) bool {
		return a.peer == p && a.height == demand.Height && a.isBacklog == demand.Backlog
	})
	if at < 0 {
		at, b.accounts = len(b.accounts), append(b.accounts, &account{peer: p, height: demand.Height, isBacklog: demand.Backlog, owner: owner, usage: b.usage[owner]})
	}
	b.accounts[at].wanted, b.nextAt = min(b.accounts[at].wanted+int(demand.Bytes), chain.MaxBlockTxBytes), 0
}

// OnForward takes the transactions that a peer has sent. Credit for less than one more like them is written off.
func (b *Bank) OnForward(p *peerset.Peer, isBacklog bool, txs, bytes int) {
	if at := slices.IndexFunc(b.accounts, func(a *account) bool { return a.peer == p && a.isBacklog == isBacklog && a.unsent > 0 }); at >= 0 {
		a := b.accounts[at]
		if a.unsent -= bytes; a.unsent < bytes/txs {
			a.unsent = 0
		}
	}
}

// Asked returns how much credit for fresh transactions has been asked for at a height.
func (b *Bank) Asked(height uint64) (bytes int) {
	for _, a := range b.accounts {
		if a.height == height && !a.isBacklog {
			bytes += a.wanted + a.granted
		}
	}
	return bytes
}

// OnFinal closes the accounts up to a height.
func (b *Bank) OnFinal(height uint64) {
	isOver := func(a *account) bool { return a.height <= height }
	if slices.ContainsFunc(b.accounts, isOver) {
		for owner, usage := range b.usage {
			if b.usage[owner] = usage * 7 / 8; usage == 0 {
				delete(b.usage, owner)
			}
		}
	}
	b.close(isOver)
}

// OnUnlinked closes a peer's accounts.
func (b *Bank) OnUnlinked(p *peerset.Peer) { b.close(func(a *account) bool { return a.peer == p }) }

func (b *Bank) close(isOver func(*account) bool) {
	if b.usage == nil {
		b.usage = map[chain.PublicKey]int{}
	}
	for _, a := range b.accounts {
		if isOver(a) && a.granted > 0 {
			b.usage[a.owner] += a.granted
		}
	}
	b.accounts, b.nextAt = slices.DeleteFunc(b.accounts, isOver), 0
}

func (a *account) isInLine(now time.Duration) bool {
	return a.wanted > 0 && (now < a.lapsesAt || a.unsent <= a.granted/2)
}

// slots is how many steps a period has. Each costs a pass over the accounts, and a message to some of them.
const slots = 16

// Advance returns the grants that are due, from some height on.
func (b *Bank) Advance(from uint64, vacancy func(height uint64) Vacancy, alarm *pace.Alarm) (grants []Grant) {
	if len(b.accounts) == 0 || !alarm.Reached(b.nextAt) {
		return nil
	}
	b.nextAt = pace.Never
	for height := from; height <= from+schedule.Horizon; height++ {
		if slices.ContainsFunc(b.accounts, func(a *account) bool { return a.height == height && a.wanted > 0 }) {
			grants, b.nextAt = b.grant(grants, height, vacancy(height), alarm.Now), alarm.Now+b.Pace.Period()/slots
		}
	}
	alarm.Set(b.nextAt)
	return grants
}

// grant lets a block's room out evenly, from a period before it is due until a third of one before. All at once,
// the forwards would queue in front of the parent's votes. Short periods count as two long round trips.
//
// A backlog gets what fresh transactions leave of its part, and always an eighth.
func (b *Bank) grant(grants []Grant, height uint64, v Vacancy, now time.Duration) []Grant {
	period := max(b.Pace.Period(), 2*pace.LongestTrip)
	opened := min(1.5*(now-v.Due+period).Seconds()/period.Seconds(), 1)
	open := int(opened * float64(v.Window))
	accounts := slices.DeleteFunc(slices.Clone(b.accounts), func(a *account) bool { return a.height != height })
	if hoarded(accounts, v, now) > v.Window/8 {
		grants = reward(grants, accounts, v, open-v.Held, now)
	}
	var fresh, backlog []*account
	taken, byBacklog := v.Held, 0
	for _, a := range accounts {
		if now < a.lapsesAt {
			taken += a.unsent
		}
		if a.isBacklog {
			byBacklog += a.granted
		}
		if a.isInLine(now) && a.isBacklog {
			backlog = append(backlog, a)
		} else if a.isInLine(now) {
			fresh = append(fresh, a)
		}
	}
	// The leader takes fresh transactions first, so a backlog keeps only its eighth from them.
	grants, given := share(grants, fresh, open-taken+max(byBacklog-open/mempool.BacklogShare, 0), v.Window/4, now)
	grants, _ = share(grants, backlog, max(int(opened*float64(v.Backlog))-taken-given, open/mempool.BacklogShare-byBacklog), v.Window/16, now)
	return grants
}

// hoarded returns the credit that has had its time, and has brought no valid transactions.
func hoarded(accounts []*account, v Vacancy, now time.Duration) (bytes int) {
	for _, a := range accounts {
		if now >= a.firstAt+pace.LongestTrip {
			bytes += max(a.granted-int(v.PartOf(a.owner)*float64(v.Held)), 0)
		}
	}
	return bytes
}

// reward grants some room in proportion to what each member has brought, whoever else has credit for it.
func reward(grants []Grant, accounts []*account, v Vacancy, room int, now time.Duration) []Grant {
	for _, a := range accounts {
		part := v.PartOf(a.owner)
		// Less than an eighth more is not worth the messages.
		if bytes := int(part*float64(room)) - a.unsent; a.wanted > 0 && bytes > int(part*float64(v.Held))/8 {
			grants = append(grants, a.grant(min(bytes, a.wanted), now))
		}
	}
	return grants
}

// share grants some room to the accounts in a line. Each gets what it wants up to least, since every grant costs messages.
func share(grants []Grant, line []*account, room, least int, now time.Duration) (_ []Grant, given int) {
	slices.SortStableFunc(line, func(a, b *account) int { return a.usage + a.granted - b.usage - b.granted })
	for i, a := range line {
		if given >= room {
			break
		}
		bytes := min(a.wanted, max((room-given)/(len(line)-i), least, chain.MaxTxBytes))
		grants, given = append(grants, a.grant(bytes, now)), given+bytes
	}
	return grants, given
}

func (a *account) grant(bytes int, now time.Duration) Grant {
	if a.granted == 0 {
		a.firstAt = now
	}
	if a.unsent <= a.granted/2 {
		a.lapsesAt = now + pace.LongestTrip
	}
	a.wanted, a.granted, a.unsent = a.wanted-bytes, a.granted+bytes, a.unsent+bytes
	return Grant{a.peer, wire.Credit{Height: a.height, Bytes: uint32(bytes), Backlog: a.isBacklog}}
}
