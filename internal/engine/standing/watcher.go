package standing

import (
	"slices"
	"sync/atomic"
	"time"

	"harbor/chain"
	"harbor/internal/engine/catchup"
	"harbor/internal/engine/height"
	"harbor/internal/engine/outbox"
	"harbor/internal/engine/pace"
	"harbor/internal/engine/part"
	"harbor/internal/engine/peerset"
	"harbor/internal/engine/recovery"
	"harbor/internal/engine/seat"
	"harbor/internal/storage/blockstore"
)

// A Watcher is the part of the engine that knows where the node stands. The node is current while three things hold:
// its Claims say that it has caught up, it is in Touch, and its Proof has not run out.
type Watcher struct {
	Config
	claims  Claims
	touch   Touch
	proof   Proof
	answers answerTimer
	// company is kept only by a host that takes shifts.
	company company

	startHeight uint64
	// caughtUp is what OnCaughtUp was last called for.
	caughtUp bool
	// askedAt is when a peer was last asked why the head has not moved.
	askedAt time.Duration
	// wantAt is when a peer may next be asked for a certificate that its answer shows.
	wantAt time.Duration
	// owed are the echoes that wait to be returned, at most one of each peer.
	owed []*owedEcho
	// currentUntil is an uptime, so that a node which has been frozen is not current as it wakes.
	currentUntil  atomic.Int64
	networkHeight atomic.Uint64
}

// Config is what a Watcher works with.
type Config struct {
	*part.Env
	Seat      *seat.Seat
	Recovery  *recovery.Recovery
	Sync      *catchup.Sync
	Blocks    *blockstore.Store
	Snapshots *catchup.Snapshots
	Dialer    *peerset.Dialer
	// Heirs are the provider's newest validators that the node knows of, or nil.
	Heirs *chain.Set
	// OnCaughtUp is called when CaughtUp has changed.
	OnCaughtUp func()
}

// NewWatcher returns the watcher of a node that has heard from nobody.
func NewWatcher(config Config) *Watcher {
	w, wholeSet := &Watcher{Config: config}, !config.Seat.IsFollower()
	w.claims = Claims{Peers: w.Peers}
	w.touch = Touch{Peers: w.Peers, Pace: w.Pace, WholeSet: wholeSet}
	w.proof = Proof{Peers: w.Peers, Touch: &w.touch, Recovery: w.Seat.Restart, WholeSet: wholeSet, mayBeReplaced: wholeSet && w.Seat.TakesShifts}
	// A host that stands by answers under its validator's name, and so catches up by a validator's rule.
	if wholeSet || w.Seat.TakesShifts {
		w.claims.Recovery = w.Seat.Restart
	}
	return w
}

// Start takes the time of the node's start.
func (w *Watcher) Start(at chain.Time) {
	w.startHeight, w.claims.StartTime, w.proof.timelyAt = w.Seat.OnDisk().Height, at, w.Uptime()
}

// Stop makes the node answer nobody from now on.
func (w *Watcher) Stop() { w.currentUntil.Store(0) }

// CaughtUp reports whether the node's state is recent enough to answer from. Any goroutine may call it.
func (w *Watcher) CaughtUp() bool { return w.StaysCaughtUp(0) }

// StaysCaughtUp reports whether CaughtUp will hold for a span, if nothing happens. Any goroutine may call it.
func (w *Watcher) StaysCaughtUp(span time.Duration) bool {
	return int64(w.Uptime()+span) < w.currentUntil.Load()
}

// InTouch is CaughtUp without the proof. It is enough for passing things on, which gives nobody an answer.
func (w *Watcher) InTouch() bool { return w.claims.CaughtUp() && w.Uptime() < w.touch.Until() }

// Await takes a reader, for whom the node asks its peers if its proof has run out. Prove calls done.
func (w *Watcher) Await(h *height.Height, need Need, done func(isCurrent bool)) {
	if need == Glance && echoesAreMany(w.Peers) && w.expectsBlock(h) {
		need = nextBlock
	}
	w.proof.Await(need, w.Uptime(), done)
}

// OnProven takes an uptime at which, by a proof that a caller asked for, no block above the head was final.
func (w *Watcher) OnProven(asOf time.Duration) { w.proof.extend(asOf) }

// OnShift takes an uptime after which a shared signer has said that this host's shift goes on.
func (w *Watcher) OnShift(asOf time.Duration) { w.proof.onShiftAt, w.proof.isCounted = asOf, false }

// NetworkHeight is the newest block that over a third of the power claims. Any goroutine may call it.
func (w *Watcher) NetworkHeight() uint64 { return w.networkHeight.Load() }

// IsStalled reports whether the block of h is so late that the operator should know.
func (w *Watcher) IsStalled(h *height.Height) bool { return w.Uptime() > h.Due+pace.StalledAfter }

// TakesDeliveries needs no proof that a halted node is current. A packet proves itself, and where peers cannot
// vouch, only the block that it brings would make them current again. One that is cut off would only waste it.
func (w *Watcher) TakesDeliveries(h *height.Height) bool {
	return w.InTouch() || w.claims.CaughtUp() && w.IsHalted(h.Parent) && w.touch.ReachesAThird(h.Number, w.Uptime())
}

// OnHeight takes a height that the node entered at an uptime. Until the next Weigh, it stands as the last one did.
func (w *Watcher) OnHeight(h *height.Height, now time.Duration) {
	w.proof.OnHead(h.Parent.Time.Std(), w.Now().Std(), h.Parent.Settings.BlockInterval.Std(), now, w.Awake())
	h.Behind, h.NetworkHeight = w.claims.Behind, w.claims.NetworkHeight
	w.wantAt = 0
}

// OnRound takes a round that is about to be opened. afterSkip means that it is not the first here at its height.
func (w *Watcher) OnRound(h *height.Height, afterSkip bool, now time.Duration) {
	// This is how long after the round's start the node asks around, unless a skip has shown a broken path sooner.
	overdueAfter := 5 * w.Pace.LedgersPatience()
	if h.Self < 0 {
		overdueAfter = 2 * w.Pace.LedgersPatience()
	}
	// A block that is long past shows only that some peer has it.
	age := w.Now().Since(h.Parent.Time).Std()
	if afterSkip || age < h.Parent.Settings.ClockAllowance.Std()+4*w.Pace.LedgersPatience() {
		w.touch.Progress(h.Number, age, h.RoundStart()+overdueAfter, now)
	}
}

// OnSkipped takes this validator's own skip. A broken path to one who attends no block says nothing of this node.
func (w *Watcher) OnSkipped(h *height.Height) {
	w.touch.Skipped(slices.DeleteFunc(append(h.ComingLeaders(), h.Leader()), h.IsAbsent), w.Uptime())
}

// OnHeard takes any message of a peer.
func (w *Watcher) OnHeard(p *peerset.Peer) { w.touch.Heard(p, w.Uptime()) }

// onNews has the peers' words counted again when they are next needed.
func (w *Watcher) onNews() { w.touch.hearing, w.proof.isCounted = hearing{}, false }

// NoteHeight takes a sign that a peer has reached the height with some number.
func (w *Watcher) NoteHeight(h *height.Height, p *peerset.Peer, number uint64) {
	if number > h.Number && number > p.Claimed {
		p.Claimed = number
		w.Sync.Holds(p.ID, number-1)
		w.Weigh(h)
	}
}

// Weigh works out afresh whether the node is behind. It follows every change in the height, the links or the peers' answers.
func (w *Watcher) Weigh(h *height.Height) {
	w.onNews()
	view := View{
		Height: h.Number, HeadTime: h.Parent.Time, Seated: h.Self >= 0, BlocksPerTurn: w.Pace.BlocksPerTurn(),
		Replaying: w.isReplaying(h), Doubts: w.Sync.Doubts(h.Parent), Halted: w.IsHalted(h.Parent),
	}
	// A retired ledger's node answers without a quorum, so it must notice peers that are ahead under newer keys.
	if view.Doubts && w.Seat.Retired() {
		view.Heirs = w.Heirs
	}
	if w.claims.NetworkHeight > h.Number+1 {
		w.Sync.NetworkHolds(w.claims.NetworkHeight - 2)
	}
	joins := w.claims.Weigh(view)
	h.Behind, h.NetworkHeight = w.claims.Behind, w.claims.NetworkHeight
	// Peers sent no lock or vote while this node stood at an older height.
	if joins && h.Number > w.startHeight {
		w.Ask(h, w.Peers.Everyone())
	}
	w.networkHeight.Store(h.NetworkHeight - 1)
	if w.Recovery.Settle(h, view.Doubts) {
		w.Announce(h, w.Peers.Everyone())
	}
}

// isReplaying reports whether the node's own log or signer has got past its state, other than by the block being saved.
func (w *Watcher) isReplaying(h *height.Height) bool {
	return max(w.Blocks.Last(), w.Seat.Signed().Position.Height) > h.Number || w.Blocks.Last() == h.Number && (!h.Saving || h.LogRead)
}

// Inquire returns the peers whom the node must ask where they stand, since a certificate is overdue.
func (w *Watcher) Inquire(h *height.Height, alarm *pace.Alarm) peerset.Audience {
	w.Pace.SetAnswerTimes(w.answers.current(alarm.Now))
	return peerset.To(w.touch.Watch(h.Number, alarm)...)
}

// Prove keeps CaughtUp up to date, sends the echoes that readers need, and ends their waits.
func (w *Watcher) Prove(h *height.Height, alarm *pace.Alarm) {
	if w.Recovery.EndsWaitForNewcomers(h, alarm) {
		w.Weigh(h)
		// That has ended the doubt after weighing the claims, and a lone validator of a halted ledger has no next event.
		w.Weigh(h)
		alarm.Set(alarm.Now) // The voter has had its turn.
	}
	for _, p := range w.proof.Watch(h.Number, w.Seat.HandsOver(h), alarm) {
		w.Out.Send(outbox.Control, peerset.To(p), p.Echo(alarm.Now))
	}
	var until time.Duration
	if w.claims.CaughtUp() {
		until = min(w.touch.Until(), w.proof.Until())
	}
	if w.currentUntil.Store(int64(until)); w.caughtUp != w.CaughtUp() {
		w.caughtUp = !w.caughtUp
		w.OnCaughtUp()
	}
	w.proof.Release(h.Number, w.claims.CaughtUp(), alarm)
	w.returnOwedEchoes(h)
}

// Poll returns more peers to ask, when the head has stopped moving. A node that runs no round timer would
// otherwise never learn of a block that it missed.
func (w *Watcher) Poll(h *height.Height, alarm *pace.Alarm) (ask peerset.Audience) {
	overdue, gap := w.askedAt, max(pace.AskEvery, w.Pace.Patience())
	if w.caughtUp {
		overdue = max(overdue, h.Due)
	}
	if !alarm.Reached(overdue + gap) {
		return nil
	}
	w.askedAt = alarm.Now
	alarm.Set(alarm.Now + gap)
	// The provider's word on a doubted set comes with no event.
	if h.Behind {
		if w.Weigh(h); !h.Behind {
			alarm.Set(alarm.Now)
		}
	}
	if p := w.Peers.Next(func(*peerset.Peer) bool { return true }); p != nil {
		ask = peerset.To(p)
	}
	stalled := w.IsStalled(h)
	if stalled {
		ask = append(ask, peerset.To(w.touch.Unheard(h.Due, alarm.Now)...)...)
	}
	if stalled && w.Seat.IsFollower() && len(w.Peers.All()) < peerset.FollowerLinks/2 {
		w.Dialer.Dial()
	}
	return ask
}
