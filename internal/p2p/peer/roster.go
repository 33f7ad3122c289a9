package peer

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"time"

	"harbor/chain"
)

const (
	// maxLinksPerKey leaves room for a process, its dead predecessor and a twin.
	maxLinksPerKey = 3
	maxStrangers   = 64
	// maxStrangersPerSource does not apply to loopback, where a whole network may share one address.
	maxStrangersPerSource = 8
	maxMarks              = 4096
)

// A roster holds the links and decides who gets one. Mesh.mu guards it.
//
// A stranger is a process that dialled us and has no key that is known or wanted. Only strangers
// count against the limits on strangers, so they can never take the place of anyone else.
type roster struct {
	links     map[ID]*link
	byKey     map[chain.PublicKey][]*link // oldest first
	strangers []*link                     // oldest first

	known, wanted, blocked map[chain.PublicKey]bool
	// shunned holds until when an ID, a key or a source is refused.
	shunned marks
	// suspects are the sources whose last handshake brought no link with a known peer. They are apart from the
	// shunned, since a flood can fill their record.
	suspects marks
	// familiar is where known keys have last been met, which outlasts their links.
	familiar map[meeting]netip.Prefix
}

// marks hold until when something is held against a name.
type marks map[any]time.Time

func newRoster() *roster {
	return &roster{links: map[ID]*link{}, byKey: map[chain.PublicKey][]*link{}, shunned: marks{}, suspects: marks{}, familiar: map[meeting]netip.Prefix{}}
}

// admit says why l may not join, whatever other link its process has, or else whose place it would take, if anyone's.
func (r *roster) admit(l *link) (taken *link, refusal error) {
	if l.holdsAny(r.blocked) {
		return nil, errBlocked
	}
	for _, name := range r.namesOf(l) {
		if time.Now().Before(r.shunned[name]) {
			return nil, errDropped
		}
	}
	taken, found := r.placeFor(l)
	if !found {
		return nil, errCrowded
	}
	return taken, nil
}

func (r *roster) add(l *link) error {
	if earlier := r.links[l.id]; earlier != nil {
		// The peer may be dialling because the earlier link is dead at its end.
		earlier.pulse.expectAnswer()
		return errDuplicate
	}
	taken, err := r.admit(l)
	if err != nil {
		return err
	}
	if taken != nil {
		taken.end(errCrowded)
		r.strangers = without(r.strangers, taken)
	}
	r.links[l.id] = l
	for _, key := range l.keys {
		r.byKey[key] = append(r.byKey[key], l)
		holders := r.byKey[key]
		for _, oldest := range holders[:max(0, len(holders)-maxLinksPerKey)] {
			oldest.end(errReplaced)
		}
	}
	r.classify(l)
	return nil
}

func (r *roster) remove(l *link) {
	delete(r.links, l.id)
	r.strangers = without(r.strangers, l)
	for _, key := range l.keys {
		if r.byKey[key] = without(r.byKey[key], l); len(r.byKey[key]) == 0 {
			delete(r.byKey, key)
		}
	}
}

// want takes in new targets, and ends the links that were dialled for old ones and serve nobody now.
func (r *roster) want(targets map[Target]bool) {
	r.wanted = make(map[chain.PublicKey]bool, len(targets))
	addresses := make(map[string]bool, len(targets))
	for t := range targets {
		r.wanted[t.Key], addresses[t.Address] = true, true
	}
	for _, l := range r.links {
		if l.dialled != "" && !addresses[l.dialled] && !l.holdsAny(r.wanted) && !l.holdsAny(r.known) {
			l.end(errUnwanted)
		}
	}
	r.review()
}

// review applies changed lists of keys to the links that are up. Of too many strangers, the oldest stay.
func (r *roster) review() {
	r.strangers = nil
	maps.DeleteFunc(r.familiar, func(m meeting, _ netip.Prefix) bool { return !r.known[m.key] && !r.wanted[m.key] })
	for _, l := range slices.SortedFunc(maps.Values(r.links), func(a, b *link) int { return a.greeted.Compare(b.greeted) }) {
		switch {
		case l.holdsAny(r.blocked):
			l.end(errBlocked)
		case l.cause() != nil:
			// It is on its way out, and its place may be another's already.
		case r.isStranger(l) && r.rivalsOf(l) != nil:
			l.end(errCrowded)
		default:
			r.classify(l)
		}
	}
}

func (r *roster) classify(l *link) {
	stranger := r.isStranger(l)
	l.stranger.Store(stranger)
	if stranger {
		r.strangers = append(r.strangers, l)
	}
	r.meet(l)
}

func (r *roster) isStranger(l *link) bool {
	return l.dialled == "" && !l.holdsAny(r.known) && !l.holdsAny(r.wanted)
}

// trimStrangers ends the link of the stranger that holds most memory, if together they hold over limit.
func (r *roster) trimStrangers(limit int) {
	total := 0
	for _, l := range r.strangers {
		total += l.held()
	}
	if total > limit {
		slices.MaxFunc(r.strangers, func(a, b *link) int { return cmp.Compare(a.held(), b.held()) }).end(errCrowded)
	}
}

func (r *roster) shun(l *link, until time.Time) {
	for _, name := range r.namesOf(l) {
		r.shunned.mark(name, until)
	}
}

func (m marks) mark(name any, until time.Time) {
	if len(m) < maxMarks || !m[name].IsZero() {
		m[name] = until
	}
}

func (r *roster) forgive(now time.Time) {
	for _, m := range []marks{r.shunned, r.suspects} {
		maps.DeleteFunc(m, func(_ any, until time.Time) bool { return now.After(until) })
	}
}

// namesOf lists what a peer is shunned by. A stranger can draw a new ID and keys for nothing, so its
// source counts too.
func (r *roster) namesOf(l *link) []any {
	names := []any{l.id}
	for _, key := range l.keys {
		names = append(names, key)
	}
	if r.isStranger(l) && !isLoopback(l.source) {
		names = append(names, l.source)
	}
	return names
}

func isLoopback(source netip.Prefix) bool { return source.Addr().IsLoopback() }

func without(links []*link, l *link) []*link {
	return slices.DeleteFunc(links, func(other *link) bool { return other == l })
}
