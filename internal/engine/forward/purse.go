package forward

import (
	"math"
	"time"

	"harbor/chain"
	"harbor/internal/engine/flow"
	"harbor/internal/engine/mempool"
	"harbor/internal/engine/pace"
	"harbor/internal/p2p/wire"
)

// A purse is how many bytes of one kind, fresh or backlog, an entry node may send to the leaders of one height.
type purse struct {
	// unasked may go without credit, and the leaders have been asked for so much more.
	sent, unasked, asked int
	// share becomes unasked once no more than shareAt is left until the cutoff.
	share   int
	shareAt time.Duration
	// granted is by leader, and credit the most of those.
	granted map[int]int
	credit  int
}

func (b *batch) purseFor(isBacklog bool) *purse {
	if isBacklog {
		return &b.backlog
	}
	return &b.fresh
}

func (p *purse) onCredit(leader, bytes int) {
	if p.granted == nil {
		p.granted = map[int]int{}
	}
	p.granted[leader] = min(p.granted[leader]+bytes, p.asked)
	p.credit = max(p.credit, p.granted[leader])
}

func (p *purse) spend(line *mempool.Line) []*mempool.Entry {
	entries := line.TakeOldest(p.unasked + p.credit - p.sent)
	p.sent += mempool.BytesOf(entries)
	return entries
}

// ask returns how much more credit to ask for, if so many bytes are still to be sent. It asks seldom and for
// no less than least, since on a full machine a leader's messages cost as much as its transactions.
func (p *purse) ask(unsent, least int) int {
	lacking := p.sent + unsent - p.share - p.asked
	if lacking <= 0 || p.credit < p.asked/2 {
		return 0
	}
	more := max(lacking*5/4+p.asked/2, least)
	p.asked += more
	return more
}

// allot sets how much of a batch may go without credit, and when.
func (f *Forwarder) allot(b *batch) {
	a := f.allowance
	fresh, backlog := a.Share, 0
	switch {
	// No credit comes across a cut.
	case b.carrier != nil:
		least := f.leastCarried()
		fresh, backlog = max(a.Share, least), max(a.Share/2, least)
	case f.unsent.Backlog.Bytes() <= a.Share/4:
		backlog = a.Share / 4
	}
	// A share is rounded up or down by lot, so that on average it holds for transactions that are larger than it.
	b.fresh.share, b.backlog.share = fresh+int(f.lot(b.height, math.Phi)*float64(f.unsent.Fresh.NextBytes())), backlog
	// A queue leaves all at once. If every node's left at the same time, they would hold up the parent's votes.
	period := max(f.Pace.Period(), 2*pace.LongestTrip)
	b.fresh.shareAt, b.backlog.shareAt = pace.Never, period/2+time.Duration(f.lot(b.height, math.Sqrt2)*float64(period/2))
	if f.unsent.Fresh.Bytes() > fresh && !f.IsQuick() {
		b.fresh.shareAt = b.backlog.shareAt
	}
}

// IsQuick reports whether leaders may cut a block at any moment, so that nothing should be held back for the end of a turn.
func (f *Forwarder) IsQuick() bool { return f.Pace.Gap() > 0 && !f.allowance.IsFull }

// release frees the share if its time has come, with so much left until the cutoff.
func (p *purse) release(left time.Duration) {
	if left <= p.shareAt {
		p.unasked = p.share
	}
}

// lot returns a number from 0 to 1. An irrational step spreads them evenly, over the seats and over the heights.
func (f *Forwarder) lot(height uint64, step float64) float64 {
	_, lot := math.Modf(float64(uint32(height)+uint32(f.Peers.Self())) * step)
	return lot
}

// askersWanted is about how many entry nodes one block serves, if each asks for plenty.
const askersWanted = 8

// backOff takes a final block. A full one serves only a few entry nodes, so in a large set those that it has not served
// ask less and less often. Their demands would otherwise cost each leader more than its transactions do.
func (f *Forwarder) backOff(height uint64, allowance flow.Allowance) {
	asked, credit := 0, 0
	for _, b := range f.sent {
		if b.height == height {
			asked, credit = asked+b.fresh.asked+b.backlog.asked, credit+b.fresh.credit+b.backlog.credit
		}
	}
	switch {
	case credit > 0 || !allowance.IsFull:
		f.denials, f.asksFrom = 0, 0
	case asked > 0:
		f.denials++
		// The seat spreads out those who were denied together.
		rest := min(4*f.denials, 2*f.Peers.Members().Len()/askersWanted)
		f.asksFrom = height + 1 + (height+uint64(max(f.Peers.Self(), 0)))%uint64(max(rest, 1))
	}
}

// demands returns what to ask a batch's leaders for. It covers what clients should bring in the time that is left,
// so that the credit is here before it is needed.
func (f *Forwarder) demands(b *batch, left time.Duration) (demands []wire.Credit) {
	if b.height < f.asksFrom {
		return nil
	}
	coming := min(int(f.arrivals*max(min(left, f.Pace.Period()), 0).Seconds()), max(f.allowance.Held-f.Pool.ReadyBytes(), 0))
	if bytes := b.fresh.ask(f.unsent.Fresh.Bytes()+coming, chain.MaxTxBytes); bytes > 0 {
		demands = append(demands, wire.Credit{Height: b.height, Bytes: uint32(bytes)})
	}
	// After a stall every node has a small backlog. If each of many asked for plenty, a few would hold all the room and leave it empty.
	least := chain.MaxTxBytes * askersWanted / max(f.Peers.Members().Len(), askersWanted)
	if bytes := b.backlog.ask(f.unsent.Backlog.Bytes(), least); bytes > 0 && !f.backlogRests {
		demands = append(demands, wire.Credit{Height: b.height, Bytes: uint32(bytes), Backlog: true})
	}
	return demands
}
