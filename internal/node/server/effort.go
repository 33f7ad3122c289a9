package server

import (
	"context"
	"runtime"
	"time"

	"harbor/internal/budget"
	"harbor/internal/engine"
)

// What callers' work costs in processor time. Go cannot measure that for one goroutine, so these are
// prices, each above what was measured.
const (
	// readTime is for one read of a connection. HTTP/2 makes two for each frame, however small.
	readTime = 15 * time.Microsecond
	// byteTime is for a byte that is read, and the others for one of an answer.
	byteTime, answerByteTime, jsonByteTime = 10 * time.Nanosecond, time.Nanosecond, 30 * time.Nanosecond
	// callTime is for a call, or one request of a stream, and idTime for each transaction or id in it.
	callTime, idTime = 100 * time.Microsecond, 3 * time.Microsecond
	// forgeryTime is what it takes to find a bad signature in a batch.
	forgeryTime = 150 * time.Microsecond
	// A connection pays for its reads once they come to readsAtOnce.
	readsAtOnce = 250 * time.Microsecond
	// connectionTime is for accepting a connection, its buffers and its goroutines, and for finding one to give way.
	connectionTime = time.Millisecond
	// earnedTime is what a transaction earns its caller once it is saved. Fees and the size of blocks bound those.
	earnedTime = 400 * time.Microsecond
	// droppedTime is for one that leaves the pool unsaved, which a leader may have checked too.
	droppedTime = 100 * time.Microsecond
)

// newThrottle leaves callers half of the processor, and two cores at most, since a machine has many nodes.
func newThrottle() *budget.Throttle {
	return budget.NewThrottle(min(float64(runtime.GOMAXPROCS(0))/2, 2))
}

// awaitTurn is false if the client has gone.
func (c *call) awaitTurn(ctx context.Context) bool {
	return c.throttle.Await(c.caller, callTime, c.gone) && (c.hasTicket || c.throttle.Yield(ctx, c.caller))
}

func (c *call) charge(cost time.Duration) { c.throttle.Charge(c.caller, cost) }

// settleUp pays for a request of so many transactions and ids, and for the forgeries among them.
func (c *call) settleUp(count int, admissions []engine.Admission) {
	cost := time.Duration(count) * idTime
	for _, admission := range admissions {
		if admission.Err != nil && admission.Err.Code == engine.RefusedSignature {
			cost += forgeryTime
		}
	}
	c.charge(cost)
}

// settleLater returns how the caller earns or pays for a transaction that leaves the pool. That may be after the call.
func (c *call) settleLater() func(saved bool) {
	throttle, caller := c.throttle, c.caller
	return func(saved bool) {
		if saved {
			caller.Earn(earnedTime)
		} else {
			throttle.Charge(caller, droppedTime)
		}
	}
}

// payForRead waits for the connection's turn now and then. It is false if the connection was cut off.
func (c *connection) payForRead(count int) bool {
	if c.unpaid += readTime + time.Duration(count)*byteTime; c.unpaid < readsAtOnce {
		return true
	}
	cost := c.unpaid
	c.unpaid = 0
	return c.throttle.Await(c.Caller, cost, nil)
}
