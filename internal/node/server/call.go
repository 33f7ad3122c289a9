package server

import (
	"bytes"
	"context"
	"net/http"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"

	"harbor/internal/budget"
)

// memoryBudget is all the memory that callers together can make a node hold, beside the seats. At 2,000 transactions a second
// the collector adds half again, which leaves a node room for its own work under 300 MiB. One answer at a time may pass it: a
// whole block, if that takes more than half of the budget.
const memoryBudget = 96 << 20

// What things cost in that budget. Each figure is above what was measured.
const (
	// connectionBytes and callBytes are buffers and the stacks of goroutines.
	connectionBytes = 48 << 10
	callBytes       = 48 << 10
	headerBytes     = 160
	// requestCopies is how often a request's bytes are held: as read, twice in Connect's buffer, and decoded.
	requestCopies = 4
	// decodedCopies is what then stays, while the call runs.
	decodedCopies = 2
	// windowCopies allows for the pool in which HTTP/2 keeps buffers that it has used.
	windowCopies = 2
	// An answer is held as a message and encoded. JSON is longer, and grows by doubling.
	answerCopies, jsonAnswerCopies = 2, 5
	// admissionBytes is a parsed transaction with its answer, and watchedBytes an id that is awaited.
	admissionBytes = 768
	watchedBytes   = 256
	// acceptanceBytes is an id in an answer.
	acceptanceBytes = 80
	// A decoded event, and a result with its proof, take so much beside their own bytes.
	eventBytes, receiptBytes = 512, 1024
)

// slowAfter is how long a client may take to send a request, or to take one message.
const slowAfter = 20 * time.Second

// errNoMemory is a function since Connect adds to the errors that it is given.
func errNoMemory() error {
	return refuse(connect.CodeResourceExhausted,
		"this node's %d MiB for calls are in use, and this caller holds the most; finish some calls, or ask another node", memoryBudget>>20)
}

// A call is one request's hold on the node: its memory, its place in queues, and its deadlines.
type call struct {
	caller   *budget.Caller
	memory   *budget.Budget
	throttle *budget.Throttle
	held     atomic.Int64
	// covered is how much of that its seat pays for, if it has one.
	seats   *semaphore.Weighted
	covered int
	// hasTicket means that its connection has earned the call its way past the queues.
	hasTicket bool
	// answered is set once the call may have handed in transactions. It must then be answered, and has paid for that.
	answered       func()
	json, isSubmit bool
	// compact means that the caller has asked for that form of answers and receipts.
	compact atomic.Bool
	control *http.ResponseController
	gone    <-chan struct{}
	// A call has either a stream of requests, or one request and what Connect has not read of it.
	requests *requestStream
	request  []byte
	unread   bytes.Reader
	// withheld is the answer whose stand-in Connect is about to write.
	withheld []byte
}

type callKey struct{}

func callOf(ctx context.Context) *call { return ctx.Value(callKey{}).(*call) }

// hold takes bytes from the call's seat or else from the budget, until release or the call's end.
func (c *call) hold(size int) error {
	if beyond := c.beyondSeat(int(c.held.Load())+size, size); beyond > 0 && !c.memory.Take(c.caller, beyond) {
		return errNoMemory()
	}
	c.held.Add(int64(size))
	return nil
}

func (c *call) release(size int) {
	if beyond := c.beyondSeat(int(c.held.Add(-int64(size)))+size, size); beyond > 0 {
		c.memory.Give(c.caller, beyond)
	}
}

// beyondSeat returns how many of the last bytes of a holding are the budget's.
func (c *call) beyondSeat(holding, last int) int { return min(holding-c.covered, last) }

func (c *call) end() {
	c.release(int(c.held.Load()))
	if c.covered > 0 {
		c.seats.Release(1)
	}
	if c.answered != nil {
		c.answered()
	}
}

// Setting a deadline fails only if the client has gone, and the next read or write reports that.

func (c *call) readWithin(limit time.Duration) { _ = c.control.SetReadDeadline(time.Now().Add(limit)) }

func (c *call) stopReading() { c.readWithin(-time.Second) }

// writeWithin sets no deadline once the client has gone, since HTTP/2 would keep the stream for that long.
func (c *call) writeWithin(limit time.Duration) {
	select {
	case <-c.gone:
	default:
		_ = c.control.SetWriteDeadline(time.Now().Add(limit))
	}
}

// watchWrite breaks off a write that is not done within slowAfter. A deadline would do the same, but
// under HTTP/2 setting and clearing it each wake the connection's goroutine.
func (c *call) watchWrite() (done func()) {
	broken := make(chan struct{})
	timer := time.AfterFunc(slowAfter, func() {
		defer close(broken)
		c.writeWithin(-time.Second)
	})
	return func() {
		if !timer.Stop() {
			<-broken
		}
	}
}

// rest lets a stream stay quiet for as long as it has nothing to send.
func (c *call) rest() { _ = c.control.SetWriteDeadline(time.Time{}) }

// dropDeadlines stops the timers that were set just as the client went.
func (c *call) dropDeadlines() {
	c.rest()
	_ = c.control.SetReadDeadline(time.Time{})
}
