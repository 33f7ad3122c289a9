package queryprocess

import (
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
)

// An overtime lets one child at a time finish a rehearsal that nobody waits for any more. A one-time set-up looks like
// a runaway until it ends. If it does, that child makes the next rehearsals, which are then quick.
type overtime struct {
	sendersWait time.Duration

	mutex sync.Mutex
	// These describe the latest overtime. hasFailed means that its child died.
	tx                   chain.TxID
	began                time.Time
	isRunning, hasFailed bool
}

// isAllowed reports whether a transaction may overrun in a child. If not, it is refused when it does.
func (o *overtime) isAllowed(child *process, tx chain.TxID) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	others := slices.DeleteFunc(slices.Clone(child.overruns), func(id chain.TxID) bool { return id == tx })
	return !o.isLate() && len(child.overruns)-len(others) < overrunsEach
}

func (o *overtime) isLate() bool { return o.isRunning && time.Since(o.began) > o.sendersWait }

// verdictOn returns nil for a transaction that needs a rehearsal.
func (o *overtime) verdictOn(tx chain.TxID) error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	switch {
	case o.tx != tx:
	case o.hasFailed || o.isLate():
		return ledger.ErrRunaway
	case o.isRunning:
		return ledger.ErrStillInOvertime
	}
	return nil
}

// begin takes over a child that has overrun, and passes it to keep if it finishes.
func (o *overtime) begin(child *process, tx chain.TxID, keep func(*process)) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.isRunning {
		child.stop()
		return
	}
	o.tx, o.began, o.isRunning, o.hasFailed = tx, time.Now(), true, false
	child.overruns = append(child.overruns[max(0, len(child.overruns)+1-maxOverruns):], tx)
	go func() {
		isInTime := child.killAfter(setUpTime)
		// The rehearsal's state is gone. What the child makes of an empty one is no verdict.
		_, err := child.await(state.New().Draft(), func(string) {})
		hasFailed := !isInTime() || err != nil
		if hasFailed {
			child.stop()
		} else {
			keep(child)
		}
		o.mutex.Lock()
		defer o.mutex.Unlock()
		o.isRunning, o.hasFailed = false, hasFailed
	}()
}
