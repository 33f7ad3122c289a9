package queryprocess

import (
	"errors"
	"slices"
	"sync"
	"time"

	"harbor/chain"
	"harbor/internal/ledger"
	"harbor/internal/storage/state"
)

const (
	// setUpTime is how long a handler may go on setting itself up, such as by building a table on first use.
	setUpTime = time.Minute
	// sendersWait is how much of that a sender is told to try again. It ends well before a client gives up.
	sendersWait = 3 * time.Second
	// overrunsEach lets one transaction set up several things, since a read of the state may end its overtime early.
	overrunsEach = 3
	// maxOverruns bounds what is remembered of one child.
	maxOverruns = 64
	// maxStragglers is two because a runaway takes its child's set-ups with it, and the next child must repeat them.
	maxStragglers = 2
)

// An overtime lets children finish calls that nobody waits for any more. A one-time set-up looks like a runaway until
// it ends. If it does, that child takes the next calls, which are then quick.
//
// The oldest straggler has its whole setUpTime. A second starts once the first is late, and when late itself it yields
// to another sender's.
type overtime struct {
	sendersWait time.Duration
	// home takes the children that finish.
	home chan *process

	mutex      sync.Mutex
	stragglers []*straggler
	// failed is the latest transaction whose child crashed or never finished.
	failed chain.TxID
}

// A straggler is one call in overtime. A preview has no transaction, since it gets no verdict.
type straggler struct {
	tx     chain.TxID
	sender chain.Address
	child  *process
	began  time.Time
	// isToBlame means that the child has reported its handler as slow. Until then the machine may only be busy.
	isToBlame bool
}

func (o *overtime) isLate(s *straggler) bool { return time.Since(s.began) > o.sendersWait }

// holdsLastPlace reports whether a sender's own late call is what leaves no room for another.
func (o *overtime) holdsLastPlace(sender chain.Address) bool {
	if len(o.stragglers) < maxStragglers {
		return false
	}
	last := o.stragglers[maxStragglers-1]
	return last.sender == sender && o.isLate(last)
}

// isAllowed reports whether a transaction may overrun in a child. If not, it is refused when it does.
func (o *overtime) isAllowed(child *process, tx *chain.Tx) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	others := slices.DeleteFunc(slices.Clone(child.overruns), func(id chain.TxID) bool { return id == tx.ID })
	return !o.holdsLastPlace(tx.Sender) && len(child.overruns)-len(others) < overrunsEach
}

// verdictOn returns nil for a transaction that needs a rehearsal.
func (o *overtime) verdictOn(tx chain.TxID) error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if tx == o.failed {
		return ledger.ErrRunaway
	}
	for _, s := range o.stragglers {
		if s.tx == tx && s.isToBlame && o.isLate(s) {
			return ledger.ErrRunaway
		} else if s.tx == tx {
			return ledger.ErrStillInOvertime
		}
	}
	return nil
}

func (o *overtime) condemn(tx chain.TxID) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.failed = tx
}

// begin takes over a child that has overrun, or stops it if there is no room.
func (o *overtime) begin(s *straggler) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if n := len(o.stragglers); n > 0 && !o.isLate(o.stragglers[n-1]) || o.holdsLastPlace(s.sender) {
		s.child.stop()
		return
	}
	o.dismissFrom(maxStragglers - 1)
	s.began, o.stragglers = time.Now(), append(o.stragglers, s)
	s.child.setDeadline(s.began.Add(setUpTime))
	go func() { o.end(s, o.await(s)) }()
}

// dismissFrom ends the later stragglers without a verdict.
func (o *overtime) dismissFrom(first int) {
	for len(o.stragglers) > first {
		_ = o.stragglers[first].child.command.Process.Kill() // It may have exited already.
		o.stragglers = slices.Delete(o.stragglers, first, first+1)
	}
}

func (o *overtime) await(s *straggler) error {
	blame := func(string) {
		o.mutex.Lock()
		defer o.mutex.Unlock()
		s.isToBlame = true
	}
	// The call's state is gone. What the child makes of an empty one is no verdict.
	empty := state.New().Draft()
	_, err := s.child.await(empty, blame)
	if hasOverrun(err) {
		blame("")
		_, err = s.child.await(empty, blame)
	}
	if err == nil {
		return nil
	} else if cause := s.child.explain(err); errors.Is(err, ledger.ErrOvertime) || errors.Is(cause, ErrCrashed) {
		return ledger.ErrRunaway
	}
	return ErrUnavailable
}

func (o *overtime) end(s *straggler, err error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	place := slices.Index(o.stragglers, s)
	if place < 0 {
		s.child.stop()
		return
	}
	o.stragglers = slices.Delete(o.stragglers, place, place+1)
	if errors.Is(err, ledger.ErrRunaway) {
		o.failed = s.tx
	} else if err == nil {
		if s.isToBlame {
			s.child.overruns = append(s.child.overruns[max(0, len(s.child.overruns)+1-maxOverruns):], s.tx)
		}
		// A later child lacks this one's set-ups. If each replaced the other, none would ever have them all.
		o.dismissFrom(place)
		o.bringHome(s.child)
	}
}

// bringHome puts a child that has set itself up in the place of one that stood in for it.
func (o *overtime) bringHome(child *process) {
	for {
		select {
		case o.home <- child:
			return
		default:
		}
		select {
		case other := <-o.home:
			other.stop()
		default:
		}
	}
}
