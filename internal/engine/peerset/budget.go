package peerset

import (
	"time"

	"harbor/chain"
	"harbor/internal/engine/pace"
)

// A budget is the processor time that a peer may still cause. Every message is charged, and time and
// final blocks pay in a few times what an honest peer spends. Work that turns out to be useful, such as
// checking a transaction that is then saved, is not charged at all.
//
// A peer in debt gets nothing that consensus can do without: its forwards and its requests are passed
// over unread. One that is deep in debt is not even read from, until time has paid.
type budget struct {
	balance time.Duration
	// allowance is earned alike, and pays for the blocks and shards that the peer asks for. It is kept
	// apart, since a faulty leader can make an honest peer ask.
	allowance time.Duration
	// The balance holds what was earned up to that uptime, and up to that much of the set's income.
	at, income  time.Duration
	isStrangers bool
}

// What things cost, roughly, on one core.
const (
	CostOfMessage = 10 * time.Microsecond
	CostOfKiB     = time.Microsecond
	// CostOfCopy is for a transaction that is parsed and looked up, and CostOfCheck for its signature.
	CostOfCopy     = 3 * time.Microsecond
	CostOfCheck    = 15 * time.Microsecond
	CostOfAnswer   = 100 * time.Microsecond
	CostOfDelivery = 2 * time.Millisecond
	// CostOfForgery outlasts the few seconds for which a dropped peer is refused.
	CostOfForgery = mostCredit + deepDebt
)

const (
	// A peer earns a five-hundredth of the time that passes.
	timeShare       = 500
	incomePerBlock  = time.Millisecond
	mostCredit      = 100 * time.Millisecond
	strangersCredit = mostCredit / 10
	deepDebt        = mostCredit / 2
	// All strangers together may spend what strangerShares peers earn. While they have spent more, each
	// earns so many times less, which a light follower does not notice, and a new link brings no credit.
	strangerShares = 8
)

func (s *Set) strangersBudget(now time.Duration) *budget {
	credit := strangersCredit
	if s.areStrangersInDebt(now) {
		credit = -incomePerBlock
	}
	return &budget{balance: credit, allowance: credit, at: now, income: s.income, isStrangers: true}
}

func (s *Set) areStrangersInDebt(now time.Duration) bool {
	s.settle(&s.strangers, now)
	return s.strangers.balance < 0
}

// share enters a cost, or with a negative one a refund, in the budget that all strangers have together.
func (s *Set) share(b *budget, cost time.Duration) {
	if b.isStrangers {
		s.strangers.balance = max(s.strangers.balance-cost/strangerShares, -strangersCredit)
	}
}

func (s *Set) keepBudgets() {
	kept := make(map[chain.PublicKey]*[2]budget, s.members.Len())
	for _, member := range s.members.Members() {
		if kept[member.Key] = s.budgets[member.Key]; kept[member.Key] == nil {
			full := budget{balance: mostCredit, allowance: mostCredit, income: s.income}
			kept[member.Key] = &[2]budget{full, full}
		}
	}
	s.budgets = kept
}

// PayForBlock gives every peer what a block of so many bytes may have cost it to help with.
func (s *Set) PayForBlock(bytes int) {
	s.income += incomePerBlock + 4*CostOfKiB*time.Duration(bytes>>10)
}

func (s *Set) settle(b *budget, now time.Duration) {
	// The rest of the division stays unearned, so that frequent messages lose nothing to rounding.
	earned := (now - b.at) / timeShare
	gain := earned + s.income - b.income
	if b.isStrangers && s.areStrangersInDebt(now) {
		gain /= strangerShares
	}
	b.balance, b.allowance = min(b.balance+gain, mostCredit), min(b.allowance+gain, mostCredit)
	b.at, b.income = b.at+earned*timeShare, s.income
}

// Charge takes a cost from a peer's budget, and stops reading from one that is deep in debt.
func (s *Set) Charge(p *Peer, cost, now time.Duration) {
	s.settle(p.budget, now)
	s.share(p.budget, cost)
	if p.budget.balance -= cost; p.budget.balance < -deepDebt {
		s.network.Pause(p.ID, min((-deepDebt-p.budget.balance)*timeShare, longestPause))
	}
}

// servingFactor makes a byte that a peer asks for dearer than one that it sends, since it takes the uplink.
const servingFactor = 4

// Serve calls answer, which returns the bytes that it sends, unless the peer has had its allowance or is
// in debt. It reports whether it did.
func (s *Set) Serve(p *Peer, now time.Duration, answer func() (bytes int)) bool {
	if s.InDebt(p, now) || p.budget.allowance < 0 {
		return false
	}
	cost := servingFactor * CostOfKiB * time.Duration(answer()>>10)
	s.share(p.budget, cost)
	p.budget.allowance -= cost
	return true
}

// Refund gives back a charge for work that turned out to be useful.
func (s *Set) Refund(p *Peer, cost time.Duration) {
	s.share(p.budget, -cost)
	p.budget.balance += cost
}

// longestPause lets a link be read now and then, so that its end is noticed.
const longestPause = pace.GiveUpAfter

// ChargeWaste charges a member for work that came to nothing, which an overload makes honest ones
// cause too. So it never takes the debt to where the member's votes would wait.
func (s *Set) ChargeWaste(member chain.PublicKey, cost, now time.Duration) {
	if both := s.budgets[member]; both != nil {
		b := &both[0]
		s.settle(b, now)
		b.balance = max(b.balance-cost, min(b.balance, -deepDebt/4))
	}
}

// InDebt reports whether a peer has spent its budget.
func (s *Set) InDebt(p *Peer, now time.Duration) bool {
	s.settle(p.budget, now)
	return p.budget.balance < 0
}
