package peer

import "time"

// What reading a link costs in processor time. Go cannot measure that for one goroutine, so these are prices.
const (
	costOfRead, costOfFrame = 5 * time.Microsecond, time.Microsecond
	// costOfWrapping is for each byte that is no part of a message: 3 of a frame, and 22 of a TLS record.
	costOfWrapping = 250 * time.Nanosecond
	// The handler charges for messages itself, so a link is let off this much for each, and for each byte.
	worthOfMessage, worthOfByte = 20 * time.Microsecond, 10 * time.Nanosecond
	// Strangers pay for messages here too, since their number is not the handler's to bound.
	costOfMessage, costOfByte = 25 * time.Microsecond, 3 * time.Nanosecond
	costOfHandshake           = time.Millisecond
)

const (
	// A link may waste a five-hundredth of the time that passes. It starts with firstWaste, and saves up to mostWaste.
	wasteShare            = 500
	firstWaste, mostWaste = 2 * time.Millisecond, 100 * time.Millisecond
	// strangersCores is for reading all strangers' links together, and as much again for their handshakes.
	strangersCores = 0.05
	// A stranger waits for its turn each time that it owes payAtOnce.
	payAtOnce = 100 * time.Microsecond
	// heldBackBytes is the most that TLS and a frame can hold back unfinished.
	heldBackBytes = 2 * (17 << 10)
)

// A meter makes a link pay for everything that is read from it, whether or not that comes to a message.
// Only the link's reader uses it. While the reader waits, TCP holds the peer back.
type meter struct {
	// spare is what the link may still waste, as of at.
	spare time.Duration
	at    time.Time
	// unexplained counts the bytes that have been read, and are neither paid for nor known to be a message's.
	unexplained int
	// unpaid is what a stranger has cost since its last turn.
	unpaid time.Duration
}

// spend returns how long the link must rest.
func (m *meter) spend(waste time.Duration) (rest time.Duration) {
	// The clock is read only when the link seems to be in debt, which an honest one never is for long.
	if m.spare = min(m.spare-waste, mostWaste); m.spare >= 0 {
		return 0
	}
	now := time.Now()
	m.spare, m.at = min(m.spare+now.Sub(m.at)/wasteShare, mostWaste), now
	if m.spare > -payAtOnce {
		return 0
	}
	return -m.spare * wasteShare
}

// payForRead pays for bytes that may never make a frame, as when they trickle in or are TLS's own.
// Those that were read before them have been through TLS by now, except for heldBackBytes.
func (l *link) payForRead(count int) {
	m := &l.meter
	wrapping := max(m.unexplained-heldBackBytes, 0)
	m.unexplained += count - wrapping
	l.pay(costOfRead+time.Duration(wrapping)*costOfWrapping, time.Duration(count)*worthOfByte, time.Duration(count)*costOfByte)
}

func (l *link) payForFrame(f frame) {
	if f.kind >= kindPing {
		l.pay(l.mesh.timing.ping, 0, 0)
		return
	}
	l.meter.unexplained -= int(f.number)
	if f.message == nil {
		l.pay(costOfFrame, 0, 0)
	} else {
		l.pay(costOfFrame, worthOfMessage, costOfMessage)
	}
}

// pay holds the reader back for whatever of a cost the link has not made good by its worth. A stranger
// also waits for its turn to pay the cost and a surcharge.
func (l *link) pay(cost, worth, surcharge time.Duration) {
	m := &l.meter
	l.rest(m.spend(cost - worth))
	if !l.stranger.Load() {
		return
	}
	if m.unpaid += cost + surcharge; m.unpaid >= payAtOnce {
		l.pulse.handling.Store(true)
		l.mesh.strangersTime.Await(l.caller, m.unpaid, nil)
		l.pulse.handling.Store(false)
		m.unpaid = 0
	}
}

// restStep is how often a reader that rests looks whether its link has ended.
const restStep = 100 * time.Millisecond

func (l *link) rest(span time.Duration) {
	for ; span > 0 && l.cause() == nil; span -= restStep {
		l.pulse.handling.Store(true)
		time.Sleep(min(span, restStep))
		l.pulse.handling.Store(false)
	}
}
