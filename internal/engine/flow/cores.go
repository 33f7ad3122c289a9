package flow

import "time"

// A Machine is what a ledger's node knows of the cores that it shares.
type Machine struct {
	// Cores is how many the validator can run on. Limit, unless 0, is how much of them its container may use.
	Cores float64 `json:"cores"`
	Limit float64 `json:"limit,omitempty"`
	// Ledgers is how many the validator runs, and Others how many cores the other ones use.
	Ledgers int     `json:"ledgers"`
	Others  float64 `json:"others"`
	// Foreign is how many go to anything else: other programs, the kernel's work on packets, and a virtual machine's host.
	Foreign float64 `json:"foreign,omitempty"`
}

// Grant returns the cores that a ledger may count on, given what it uses, and those of all the validator's ledgers together.
//
// Idle cores are shared out in proportion to use, as if everything on the machine grew alike. So the grants never add up to
// more than there is, even among validators that share a host. Within a validator, a ledger gets an equal share at least.
func (m Machine) Grant(used float64) (share, all float64) {
	all, part := m.Cores, 1/float64(max(m.Ledgers, 1))
	if own := used + m.Others; own > 0 {
		all, part = all*own/(own+m.Foreign), max(part, used/own)
	}
	if m.Limit > 0 {
		all = min(all, m.Limit)
	}
	return all * part, all
}

// A price is what a byte of a block costs the node's whole process in processor time: with its messages, its clients, its
// collector and its lost rounds. No wait for a core is part of it, so it does not rise as the machine fills.
//
// Fixed costs are spread over the bytes. So a light load seems dearer than a heavy one, and each larger block shows a lower price.
type price struct {
	// bytes and spent are running sums.
	bytes, spent float64
	// clock is the processor time at the last sample, or 0 before the first.
	clock time.Duration
}

func (p *price) take(bytes int, clock time.Duration) {
	// What came before the first block was the node's start.
	if p.clock > 0 {
		p.bytes, p.spent = p.bytes*4/5+float64(bytes+fixedBytes), p.spent*4/5+(clock-p.clock).Seconds()
	}
	p.clock = clock
}

// perCore returns the bytes a second that would fill one core, or a guess if no block has been timed.
func (p *price) perCore(guess float64) float64 {
	if p.spent == 0 {
		return guess
	}
	return p.bytes / p.spent
}
