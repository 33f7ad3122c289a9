package server

import (
	"context"
	"net/http"

	"connectrpc.com/connect"

	"harbor/api"
	"harbor/api/harborv1"
)

// maxSmallRequestBytes bounds the requests that carry no transaction, delivery or file.
const maxSmallRequestBytes = 64 << 10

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
	queries     = &class{name: "queries", limit: 512}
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
	harborv1.LedgerServiceQueryProcedure:         queries,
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
