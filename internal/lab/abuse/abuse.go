// Package abuse calls a node's API, and links to it, in the ways that cost the node most and the caller least. The
// server's tests and the hostile scenario aim it at nodes that they have started themselves.
package abuse

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"harbor/internal/sleep"
)

// A Flood is one bad habit, and how many callers have it at once.
type Flood struct {
	Name string
	// Each of the clients has connections of its own, and keeps so many calls going.
	clients, calls int
	// once returns when the node has refused, answered or cut off the call.
	once func(context.Context, *caller)
}

// Floods lists the floods that aim at memory.
var Floods = []Flood{
	{"empty transactions", 8, 32, submitEmpty},
	{"empty transactions as JSON", 8, 32, submitEmptyJSON},
	{"unfinished bodies", 8, 40, leaveBodyUnfinished},
	{"unfinished messages of pipelines", 8, 128, leaveMessageUnfinished},
	{"unread blocks", 8, 40, neverReadBlocks},
	{"unread events", 8, 40, neverReadEvents},
	{"unread pipelines", 256, 2, neverReadPipeline},
	{"quiet pipelines among large requests", 8, 128, idleAfterLargeRequest},
	{"made-up ids", 8, 8, awaitMadeUpIDs},
	{"quiet streams", 32, 250, awaitFarHeader},
	{"unfinished headers", 1, 2000, leaveHeadersUnfinished},
	{"half-sent requests", 1, 2000, leaveRequestHalfSent},
	{"unread pings", 1, 500, neverReadPings},
}

// IdleConnections holds more connections than the usual limit of 1,024 open files. It suits any TCP port.
var IdleConnections = Flood{"idle connections", 1, 1100, holdConnection}

// retryAfter keeps the flood's own cost down, so that on one machine it is the node that is measured.
const retryAfter = 250 * time.Millisecond

// Run floods a host and port until ctx ends, and returns how many calls it made.
func (f Flood) Run(ctx context.Context, address string) int64 {
	var made atomic.Int64
	var running sync.WaitGroup
	for range f.clients {
		c := newCaller(address)
		defer c.close()
		for range f.calls {
			running.Go(func() {
				for more := true; more; more = sleep.For(ctx, retryAfter) {
					made.Add(1)
					call, cancel := context.WithCancel(ctx)
					f.once(call, c)
					cancel()
				}
			})
		}
	}
	running.Wait()
	return made.Load()
}
