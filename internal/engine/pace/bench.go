package pace

import (
	"time"

	"harbor/chain"
)

// A Bench is one validator's record of the leaders whose turns run late. It skips a benched leader's
// first round at once, which leaves the next leader all the time that it needs.
//
// It holds under a third of the power. If more seems late then the network is slow, or faulty voters
// are at work, and either way most honest leaders keep their turns.
type Bench struct {
	records map[string]*record
}

type record struct {
	// strikes counts late turns in a row.
	strikes int
	until   time.Duration
}

const (
	// One late turn is bad luck.
	strikesAllowed = 1
	firstBench     = 30 * time.Second
	longestBench   = firstBench << 5
)

// Holds reports whether a leader is benched.
func (b *Bench) Holds(name string, now time.Duration) bool {
	r := b.records[name]
	return r != nil && now < r.until
}

// Observe takes the turn of the member in a seat, unless that was skipped from the bench.
func (b *Bench) Observe(set *chain.Set, seat int, late bool, now time.Duration) {
	leader := set.Members()[seat]
	if !late {
		delete(b.records, leader.Name)
		return
	}
	kept, power := map[string]*record{leader.Name: {}}, leader.Power
	for _, member := range set.Members() {
		if r := b.records[member.Name]; r != nil {
			kept[member.Name] = r
		}
		if b.Holds(member.Name, now) {
			power += member.Power
		}
	}
	r := kept[leader.Name]
	if b.records, r.strikes = kept, r.strikes+1; r.strikes > strikesAllowed && 3*power < set.Power() {
		r.until = now + min(firstBench<<min(r.strikes-strikesAllowed-1, 8), longestBench)
	}
}

// IsLate reports whether a block that was final so long after it was due counts against its first leader.
func (p *Pace) IsLate(took time.Duration) bool { return took > 2*p.Patience() }
