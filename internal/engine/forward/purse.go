package forward

import (
	"slices"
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
	entries := line.Take(p.unasked + p.credit - p.sent)
	p.sent += mempool.BytesOf(entries)
	return entries
}

// ask returns how much more credit to ask for, if so many bytes are still to be sent. It asks seldom and for
// plenty, since on a full machine a leader's messages cost as much as its transactions.
func (p *purse) ask(unsent int) int {
	lacking := p.sent + unsent - p.unasked - p.asked
	if lacking <= 0 || p.credit < p.asked/2 {
		return 0
	}
	more := max(lacking*5/4+p.asked/2, chain.MaxTxBytes)
	p.asked += more
	return more
}

// unasked returns how much may go to some leaders without their credit, with so much time left.
func (f *Forwarder) unasked(leaders []int, left time.Duration) (fresh, backlog int) {
	switch a, queue := f.allowance, f.unsent.Fresh.Bytes(); {
	// No credit comes from release 0.3, or across a cut.
	case slices.ContainsFunc(leaders, f.isOfProtocol4):
		return max(2*a.Unasked+a.Spare, chain.MaxTxBytes), max(a.Unasked, chain.MaxTxBytes)
	case f.carrierTo(leaders) != nil:
		least := min(a.Spare/32, chain.MaxTxBytes)
		return max(a.Unasked, least), max(a.Unasked/2, least)
	// A queue would leave all at once, and so would those of the other entry nodes. After a skipped round there is
	// no time to ask, so it may go if blocks have had room for it.
	case queue > a.Unasked && left > pace.LongestTrip, queue > max(a.Unasked/2, a.Spare):
		return 0, 0
	case f.unsent.Backlog.Bytes() > a.Unasked/4:
		return a.Unasked, 0
	default:
		return a.Unasked, a.Unasked / 4
	}
}

// isOfProtocol4 goes when release 0.3 no longer has to be a peer.
func (f *Forwarder) isOfProtocol4(seat int) bool { return f.Peers.RulesOf(seat) == chain.StrictRules }

// backOff takes a final block. A full one serves only a few entry nodes, so in a large set those that it has not served
// ask less and less often. Their demands would otherwise cost each leader more than its transactions do.
func (f *Forwarder) backOff(height uint64, allowance flow.Allowance) {
	const askersWanted = 16
	asked, credit := 0, 0
	for _, b := range f.sent {
		if b.height == height {
			asked, credit = asked+b.fresh.asked+b.backlog.asked, credit+b.fresh.credit+b.backlog.credit
		}
	}
	switch {
	case credit > 0 || allowance.Denied == allowance.Unasked:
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
	if bytes := b.fresh.ask(f.unsent.Fresh.Bytes() + coming); bytes > 0 {
		demands = append(demands, wire.Credit{Height: b.height, Bytes: uint32(bytes)})
	}
	if bytes := b.backlog.ask(f.unsent.Backlog.Bytes()); bytes > 0 && !f.backlogRests {
		demands = append(demands, wire.Credit{Height: b.height, Bytes: uint32(bytes), Backlog: true})
	}
	return demands
}
