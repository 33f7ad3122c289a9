package standing

import (
	"slices"
	"time"

	"harbor/chain"
	"harbor/internal/engine/height"
	"harbor/internal/engine/peerset"
	"harbor/internal/signer/shift"
)

// A company is what one of a validator's several hosts has heard from the other validators. It counts time in beats, so
// a host that has been frozen asks before it concludes anything.
type company struct {
	// heardAt is when one of them last spoke, or 0, and quiet counts the beats since.
	heardAt time.Duration
	quiet   int
	// repliedAt is when one of them last answered a question.
	repliedAt time.Duration
}

const (
	asksAfterBeats   = 2
	lonelyAfterBeats = 5
)

// OnReply takes a status that is no question.
func (w *Watcher) OnReply(p *peerset.Peer) {
	if p.Seat >= 0 && p.Seat != w.Peers.Self() {
		w.company.repliedAt = w.Uptime()
	}
}

// hasNewCompany takes the validator that spoke last. This host may hear and not be heard, which blocks show two turns late, so only
// an answer counts. Where that would take too long, any message will do while blocks show that this host's votes arrive.
func (w *Watcher) hasNewCompany(h *height.Height, last *peerset.Peer) bool {
	answersInTime := w.Peers.RoundTrip(last) < (lonelyAfterBeats-asksAfterBeats-1)*shift.BeatEvery
	if h.Self >= 0 && (answersInTime || h.IsAbsent(h.Self) || w.Uptime() > h.Due+w.Pace.Patience()) {
		return w.company.repliedAt > w.company.heardAt
	}
	return last.HeardAt > w.company.heardAt
}

// SeekCompany is called at each beat of a host whose shared signer holds some keys. It reports whether no other validator
// speaks to this host. A link shows nothing, since one that is cut stays open for seconds. Nor does silence on a ledger
// that makes no blocks. So the host asks: first the one who spoke last, and then several.
func (w *Watcher) SeekCompany(h *height.Height, own []chain.PublicKey) (isLonely bool) {
	set := w.Peers.Members()
	counts := func(seat int) bool {
		return seat >= 0 && (!slices.Contains(own, set.Members()[seat].Key) && seat != w.Peers.Self() || set.IsQuorum(set.Members()[seat].Power))
	}
	if counts(w.Peers.Self()) {
		return false
	}
	var last *peerset.Peer
	for _, p := range w.Peers.All() {
		if counts(p.Seat) && (last == nil || p.HeardAt > last.HeardAt) {
			last = p
		}
	}
	c := &w.company
	switch c.quiet++; {
	case last == nil:
	case w.hasNewCompany(h, last):
		c.heardAt, c.quiet = last.HeardAt, 0
	case c.quiet == asksAfterBeats:
		w.Ask(h, peerset.To(last))
	case c.quiet > asksAfterBeats && (c.quiet < lonelyAfterBeats || c.quiet%lonelyAfterBeats == 0):
		w.Ask(h, peerset.To(w.Peers.Spread(AskedAtOnce, func(p *peerset.Peer) bool { return counts(p.Seat) })...))
	}
	return c.heardAt == 0 || c.quiet >= lonelyAfterBeats
}
