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

// unbrought looks for evidence and reports of downtime that a consumer saved, and that no packet has shown the
// provider. The provider's own checkers judge only what came to it.
type unbrought struct {
	counter
	timeline *timeline
	record   *record
	// outbox is its length before the block.
	outbox uint64
}

func (u *unbrought) check(b *block) error {
	t, self, added := u.timeline, u.timeline.consumers[b.Ledger], b.Log.Length-u.outbox
	if u.outbox = b.Log.Length; b.Log.Length <= self.outbox.Length {
		return nil
	}
	isRead := self.retired == 0 || t.newest().rules >= chain.StrictRules
	for _, delivery := range b.deliveries {
		if delivery.Evidence == nil {
			continue
		}
		added--
		// Under the newest rules the proof holds on a retired ledger too.
		p := t.doubleSign(&block{Header: b.Header, rules: chain.NewestRules}, delivery.Evidence)
		if p == nil {
			continue
		}
		// Any further height may raise a ban's slash, since other holders may have backed it.
		if v := t.book.validators[p.validator]; v.banned && (v.doubleSigned[p.providerHeight] || !isRead) {
			continue
		}
		if p.providerHeight < t.book.horizon {
			u.record.escapes = append(u.record.escapes, Escape{self.name, b.Height, p.validator})
		} else {
			u.await(b, "evidence against "+p.validator)
		}
	}
	// What else a block adds is about downtime, in a window that ended with its parent.
	if added > 0 && isRead && b.ProviderHeight >= t.book.horizon {
		u.await(b, "a report of downtime")
	}
	return nil
}

// await notes the first thing that a relay should have brought by now.
func (u *unbrought) await(b *block, what string) {
	if u.record.unrelayed == nil && u.isOverdue(b.Time) {
		u.record.unrelayed = fmt.Errorf("block %d of %s saved %s, and %w", b.Height, u.timeline.consumers[b.Ledger].name, what, errUnrelayed)
	}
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
