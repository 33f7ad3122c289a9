package server

import (
	"context"
	"net/http"
	"time"

	"connectrpc.com/connect"

	"harbor/api"
	"harbor/api/harborv1"
)

const (
	// maxSmallRequestBytes bounds the requests that carry no transaction, delivery or file.
	maxSmallRequestBytes = 64 << 10
	// slowAfter is how long a client may take to send a request, or to take one message.
	slowAfter = 20 * time.Second
)

// A class is calls that cost alike, and so share a limit on how many run at once.
type class struct {
	name          string
	limit         int
	largeRequests bool
}

var (
	smallCalls  = &class{name: "small calls", limit: 2048}
	submissions = &class{name: "submissions", limit: 1024, largeRequests: true}
	deliveries  = &class{name: "deliveries", limit: 64, largeRequests: true}
	bulkReads   = &class{name: "reads of blocks, events and logs", limit: 256}
	uploads     = &class{name: "uploads", limit: 4, largeRequests: true}
	downloads   = &class{name: "downloads", limit: 32}
	exports     = &class{name: "exports", limit: 2}
)

// classes lists every procedure that is not a small call.
var classes = map[string]*class{
	harborv1.LedgerServiceSubmitProcedure:        submissions,
	harborv1.LedgerServiceWatchProcedure:         submissions,
	harborv1.LedgerServicePipelineProcedure:      submissions,
	harborv1.LedgerServiceDeliverProcedure:       deliveries,
	harborv1.LedgerServiceGetBlocksProcedure:     bulkReads,
	harborv1.LedgerServiceGetBlockProcedure:      bulkReads,
	harborv1.LedgerServiceStreamEventsProcedure:  bulkReads,
	harborv1.LedgerServiceStreamHeadersProcedure: bulkReads,
	harborv1.LedgerServiceGetLogProcedure:        bulkReads,
	harborv1.LedgerServicePutFirstStateProcedure: uploads,
	harborv1.LedgerServiceGetFirstStateProcedure: downloads,
	harborv1.LedgerServiceExportProcedure:        exports,
}

// A gate admits each request within its class's quota, and gives it deadlines.
type gate struct {
	next    http.Handler
	quotas  map[*class]*quota
	refusal *connect.ErrorWriter
}

func newGate(next http.Handler) *gate {
	g := &gate{next: next, quotas: map[*class]*quota{smallCalls: {limit: smallCalls.limit}}, refusal: connect.NewErrorWriter()}
	for _, class := range classes {
		g.quotas[class] = &quota{limit: class.limit}
	}
	return g
}

func (g *gate) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	class := classes[r.URL.Path]
	if class == nil {
		class = smallCalls
	}
	pace := pace{http.NewResponseController(w)}
	pace.readWithin(slowAfter)
	pace.writeWithin(api.MaxWait + slowAfter)
	release, ok := g.quotas[class].take(r.RemoteAddr)
	if !ok {
		// A client that has gone needs no refusal.
		_ = g.refusal.Write(w, r, refuse(connect.CodeResourceExhausted,
			"this node runs at most %d %s at once, and a quarter of that for one host; try again, or ask another", class.limit, class.name))
		return
	}
	defer release()
	g.next.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), paceKey{}, pace)))
}

// A pace sets a request's deadlines, which streams move as they go. Setting one fails only if the
// client has gone, and the next read or write reports that.
type pace struct{ control *http.ResponseController }

type paceKey struct{}

func paceOf(ctx context.Context) pace { return ctx.Value(paceKey{}).(pace) }

func (p pace) readWithin(limit time.Duration) { _ = p.control.SetReadDeadline(time.Now().Add(limit)) }

func (p pace) writeWithin(limit time.Duration) { _ = p.control.SetWriteDeadline(time.Now().Add(limit)) }

// rest lets a stream stay quiet for as long as it has nothing to send.
func (p pace) rest() { _ = p.control.SetWriteDeadline(time.Time{}) }

// paced returns a stream's send function, made to cut off a client that does not take a message.
func paced[Message any](ctx context.Context, send func(*Message) error) func(*Message) error {
	pace := paceOf(ctx)
	pace.rest()
	return func(message *Message) error {
		pace.writeWithin(slowAfter)
		defer pace.rest()
		return send(message)
	}
}
