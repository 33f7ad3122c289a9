package audit

import (
	"errors"
	"fmt"
	"sort"

	"harbor/chain"
)

// relayedWithin is twice the longest pause of a relay. Younger evidence may be on its way.
const relayedWithin = chain.Minute

// errUnrelayed is no violation, since relays may be down, and the offender can still be punished.
var errUnrelayed = errors.New("no relay has brought it to the provider; start one, and audit again")

// unbrought looks for evidence that a consumer saved, that no packet has shown the provider, and whose offender is not
// banned. The provider's own checkers judge only what came to it.
type unbrought struct {
	counter
	timeline *timeline
	record   *record
}

func (u *unbrought) check(b *block) error {
	self := u.timeline.consumers[b.Ledger]
	if b.Log.Length <= self.outbox.Length {
		return nil
	}
	for _, delivery := range b.deliveries {
		if delivery.Evidence == nil {
			continue
		}
		// Under the newest rules the proof holds on a retired ledger too.
		p := u.timeline.doubleSign(&block{Header: b.Header, rules: chain.NewestRules}, delivery.Evidence)
		if p == nil || u.timeline.book.validators[p.validator].banned {
			continue
		}
		if p.providerHeight < u.timeline.book.horizon {
			u.record.escapes = append(u.record.escapes, Escape{self.name, b.Height, p.validator})
		} else if u.record.unrelayed == nil && u.isOverdue(b.Time) {
			u.record.unrelayed = fmt.Errorf("block %d of %s saved evidence against %s, and %w", b.Height, self.name, p.validator, errUnrelayed)
		}
	}
	return nil
}

// isOverdue leaves out the provider's longest gap between blocks, since nothing can be brought to it in an outage.
func (u *unbrought) isOverdue(saved chain.Time) bool {
	var longest chain.Duration
	last, moments := saved, u.timeline.moments
	for _, m := range moments[sort.Search(len(moments), func(i int) bool { return moments[i].time > saved }):] {
		longest, last = max(longest, m.time.Since(last)), m.time
	}
	return last > saved.Add(relayedWithin+longest)
}

// checkRelayed comes after every other check, so that asking for a relay hides no violation.
func checkRelayed(subjects []*subject) error {
	for _, s := range subjects {
		if s.unrelayed != nil {
			return s.unrelayed
		}
	}
	return nil
}
