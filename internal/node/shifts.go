package node

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync/atomic"
	"time"

	"harbor/chain"
	"harbor/internal/engine"
	"harbor/internal/ledger"
	"harbor/internal/signer"
	"harbor/internal/signer/shift"
	"harbor/internal/sleep"
	"harbor/internal/storage/disk"
)

// A SharedSigner serves several hosts of one validator, and tells each when it is on shift.
type SharedSigner interface {
	shift.Line
	io.Closer
}

// A lineage is the nodes that one process runs in turn. With a SharedSigner, each change of shift ends one and starts
// the next. The first is always a follower.
type lineage struct {
	modules moduleLoader
	newest  atomic.Pointer[Node]
	// All of them share these, since the state refers to them.
	dir   *disk.Dir
	watch *ledger.Watch

	// answer is the one to the newest beat. It has told of trouble since troubledSince, if it does.
	answer        atomic.Pointer[shift.Answer]
	troubledSince atomic.Pointer[time.Time]
	stopBeats     context.CancelFunc
	// lonelyBeats counts those in a row at which the host stood by and was lonely.
	lonelyBeats int
}

func newLineage() *lineage {
	l := &lineage{watch: new(ledger.Watch), stopBeats: func() {}}
	l.answer.Store(new(shift.Answer))
	return l
}

func (l *lineage) stop(err error) { l.newest.Load().stop(err) }

// beat goes on between two nodes too, or the signer would take the host for dead.
func (l *lineage) beat(ctx context.Context, signer SharedSigner) {
	for alive := true; alive; alive = sleep.For(ctx, shift.BeatEvery) {
		n, beat := l.newest.Load(), &shift.Beat{Lonely: true}
		call, confirm := &shift.Call{Shift: n.shift, Beat: beat}, func() {}
		if n.isStarted.Load() {
			// An engine that hangs holds the beat up, as it should.
			n.with(func(e *engine.Engine) { *beat, call.Reach, confirm = e.Beat(l.answer.Load().Keys) })
			n.beckon(beat.Lonely)
			if n.dir.Hangs() {
				beat.Lonely, beat.InTouch = true, false
			}
			// A retired ledger has no quorum to be in touch with.
			beat.InTouch = beat.InTouch || n.isRetired() && n.isRunning() && n.isReadable()
		}
		answer, err := n.awaitBeat(signer, call)
		if err != nil {
			l.stop(err)
			continue
		}
		if l.answer.Swap(answer).Trouble == "" {
			l.troubledSince.Store(new(time.Now()))
		}
		if answer.Shift != n.shift && n.isStarted.Load() {
			n.with((*engine.Engine).EndShift)
		} else if answer.Shift == n.shift && beat.AtWork && n.isRunning() {
			n.with(func(*engine.Engine) { confirm() })
		}
	}
}

// givesUpAfter is in beats, so that a node which was frozen itself does not wake to find it over. It is as long as a
// supervisor waits for a silent signer.
const givesUpAfter = 15

// awaitBeat ends the node's shift if no answer comes, as from a frozen supervisor. A standby has then taken over, and
// peers would go on taking this node for the validator.
func (n *Node) awaitBeat(signer SharedSigner, call *shift.Call) (*shift.Answer, error) {
	if n.shift != 0 && call.Beat.AtWork {
		unanswered, answered := context.WithCancel(context.Background())
		defer answered()
		go func() {
			for range givesUpAfter {
				if !sleep.For(unanswered, shift.BeatEvery) {
					return
				}
			}
			n.with((*engine.Engine).EndShift)
		}()
	}
	return signer.Call(call)
}

// Succeed starts the next node in place of one that has stopped with shift.ErrOver, from the same state in memory.
func (n *Node) Succeed() (*Node, error) {
	if err := n.stuck(); err != nil {
		return nil, err
	}
	var legacy *engine.Legacy
	err := n.end((*engine.Engine).EndShift, func(e *engine.Engine) (err error) {
		legacy, err = e.Bequeath()
		return err
	})
	if err != nil {
		return nil, err
	}
	// The last beat's answer may be older than the news that has ended the node.
	config := n.config
	answer, err := config.Shared.Call(new(shift.Call))
	if err != nil {
		return nil, err
	}
	config.Retired, config.Blocked, config.OpenSigner, config.keys = n.retirement.Load(), *n.blocked.Load(), nil, nil
	next := &Node{lineage: n.lineage, legacy: legacy}
	switch session, err := beginShift(config.Shared, answer.Shift); {
	case err == nil:
		next.shift, config.OpenSigner = answer.Shift, func(func() bool) (Signer, error) { return session, nil }
		config.Log.Info("this host now signs for the validator")
	case errors.Is(err, shift.ErrOver):
		config.Log.Warn("this host no longer signs for the validator", "cause", cmp.Or(answer.Trouble, "the signer has ended its shift"))
	default:
		return nil, err
	}
	next.config = config
	return start(next)
}

// A shiftSigner leaves the line open for the next shift.
type shiftSigner struct {
	shift.Session
	recalled *signer.Reply
}

// beginShift asks for the record before the node starts. A shift can end at any moment, and a start that failed would
// lose the state. The node learns of the end from its next beat or request instead.
func beginShift(line shift.Line, number shift.Number) (s shiftSigner, err error) {
	if number == 0 {
		return s, shift.ErrOver
	}
	s.Session = shift.Session{Line: line, Number: number}
	s.recalled, err = signer.Ask(s.Session, &signer.Request{Recall: &signer.Recall{}})
	return s, err
}

// Do answers Recall itself, which a node asks only before it has had anything signed.
func (s shiftSigner) Do(request *signer.Request) (*signer.Reply, error) {
	if request.Recall != nil {
		return s.recalled, nil
	}
	reply, err := s.Session.Do(request)
	if request.Link != nil && errors.Is(err, shift.ErrOver) {
		// Until the node ends, its peers take it for a follower.
		return new(signer.Reply), nil
	}
	return reply, err
}

func (shiftSigner) Close() error { return nil }

// peerListen is empty for a standby, so that a peer which dials a name of both hosts goes on to the other.
func (n *Node) peerListen() string {
	if n.config.Shared != nil && n.shift == 0 {
		return ""
	}
	return n.config.PeerListen
}

// beckon has a host that stands by, and finds nobody to dial, listen for half of the time. Its address may be the only one
// that is published. It takes each beat.
func (n *Node) beckon(isLonely bool) {
	const spell = 20
	l := n.lineage
	if l.lonelyBeats++; !isLonely || n.shift != 0 || n.config.PeerListen == "" {
		l.lonelyBeats = 0
	}
	if l.lonelyBeats%(2*spell) != spell {
		return
	}
	if err := n.mesh.ListenFor(n.config.PeerListen, spell*shift.BeatEvery); err != nil && n.isRunning() {
		n.config.Log.Warn("this host reaches no validator, and cannot listen for one", "cause", err)
	}
}

// maySpeak is rule H3. It holds for followers too, which take what a new link says for fresh.
func (n *Node) maySpeak() bool {
	if n.shift == 0 || (shift.Session{Line: n.config.Shared, Number: n.shift}).Confirm() == nil {
		return true
	}
	n.with((*engine.Engine).EndShift)
	return false
}

// isStandingBy reports whether another of the validator's hosts signs on this ledger.
func (n *Node) isStandingBy() bool { return n.shift == 0 && n.lineage.answer.Load().Other != "" }

// signersKeys returns none if a shared signer has not told them.
func (n *Node) signersKeys() (_ []chain.PublicKey, known bool) {
	if n.config.Shared == nil || n.shift != 0 {
		return n.config.keys, true
	}
	keys := n.lineage.answer.Load().Keys
	return keys, len(keys) > 0
}

// troubleWithSigner names the problem of a node that has been without its shared signer for longer than a restart takes.
func (n *Node) troubleWithSigner() string {
	const longerThanARestart = 5 * time.Second
	trouble, since := n.lineage.answer.Load().Trouble, n.lineage.troubledSince.Load()
	if trouble == "" || since == nil || time.Since(*since) < longerThanARestart {
		return ""
	}
	return NoSigner + ", so this host cannot sign: " + trouble
}

// NoSigner begins a problem that may pass by itself.
const NoSigner = "THE SIGNER CANNOT BE USED"
