package server

import (
	"context"
	"io"
	"net/http"
	"strings"
	"time"

	"connectrpc.com/connect"
	connectcors "connectrpc.com/cors"
	"connectrpc.com/grpcreflect"
	"github.com/rs/cors"
	"golang.org/x/sync/semaphore"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/internal/budget"
)

const (
	// maxSmallRequestBytes bounds the requests that carry no transaction, delivery or file.
	maxSmallRequestBytes = 64 << 10
	// maxRefusals bounds the calls that are being told that there is no memory, since nothing pays for them.
	maxRefusals = 256
)

// A procedure says what its calls take, beside memory. The zero value is one small request.
type procedure struct {
	largeRequests, manyRequests bool
	// maxFiles bounds the calls at once, if each keeps a file open or holds as much as a part of one.
	maxFiles int
}

var procedures = map[string]procedure{
	harborv1.LedgerServiceSubmitProcedure:        {largeRequests: true},
	harborv1.LedgerServiceWatchProcedure:         {largeRequests: true},
	harborv1.LedgerServicePipelineProcedure:      {largeRequests: true, manyRequests: true},
	harborv1.LedgerServiceDeliverProcedure:       {largeRequests: true},
	harborv1.LedgerServicePutFirstStateProcedure: {largeRequests: true, manyRequests: true, maxFiles: 4},
	harborv1.LedgerServiceGetFirstStateProcedure: {maxFiles: 32},
	harborv1.LedgerServicePutModuleProcedure:     {largeRequests: true, manyRequests: true, maxFiles: 4},
	harborv1.LedgerServiceGetModuleProcedure:     {maxFiles: 32},
	harborv1.LedgerServiceExportProcedure:        {maxFiles: 2},
	"/metrics":                                   {maxFiles: 8},

	"/" + grpcreflect.ReflectV1ServiceName + "/ServerReflectionInfo":      {manyRequests: true},
	"/" + grpcreflect.ReflectV1AlphaServiceName + "/ServerReflectionInfo": {manyRequests: true},
}

func (p procedure) requestLimit() int {
	if p.largeRequests {
		return api.MaxRequestBytes
	}
	return maxSmallRequestBytes
}

// A gate makes each request a call: it pays for its memory, time and files, and has deadlines.
type gate struct {
	next     http.Handler
	cors     *cors.Cors
	memory   *budget.Budget
	seats    *semaphore.Weighted
	throttle *budget.Throttle
	files    map[string]*budget.Budget
	refusals *budget.Budget
	errors   *connect.ErrorWriter
}

func newGate(next http.Handler) *gate {
	g := &gate{
		next: next, memory: budget.New(memoryBudget), seats: newSeats(), throttle: newThrottle(), files: map[string]*budget.Budget{},
		refusals: budget.New(maxRefusals), errors: connect.NewErrorWriter(),
		// Any page may call any node: the API has no cookies or secrets, and all that it changes is signed.
		cors: cors.New(cors.Options{
			AllowedOrigins: []string{"*"}, AllowedMethods: connectcors.AllowedMethods(),
			// A proxy in front of the node may ask for a login, and leaves the preflight to the node.
			AllowedHeaders: append(connectcors.AllowedHeaders(), "Authorization"), ExposedHeaders: connectcors.ExposedHeaders(), MaxAge: 7200,
		}),
	}
	for path, p := range procedures {
		if p.maxFiles > 0 {
			g.files[path] = budget.New(p.maxFiles)
		}
	}
	return g
}

func (g *gate) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	ctx := r.Context()
	caller, isKnown := callerOf(r)
	if !isKnown {
		// Without a connection, each request is its own caller.
		var cancel func()
		ctx, cancel = context.WithCancel(ctx)
		defer cancel()
		caller = budget.NewCaller(r.RemoteAddr, cancel)
	}
	c := &call{
		caller: caller, memory: g.memory, seats: g.seats, throttle: g.throttle, control: http.NewResponseController(w), gone: ctx.Done(),
		json: strings.Contains(strings.ToLower(r.Header.Get("Content-Type")), "json"), isSubmit: r.URL.Path == harborv1.LedgerServiceSubmitProcedure,
	}
	defer c.caller.Serve()()
	end := c.end
	defer func() { end() }()
	c.readWithin(slowAfter)
	c.writeWithin(api.MaxWait + slowAfter)

	serve := g.serve
	if err := c.begin(r); err != nil {
		defer g.payForRefusal(c)()
		c.writeWithin(time.Second)
		serve = func(http.ResponseWriter, *http.Request) error { return err }
	}
	out := &awaitingWriter{ResponseWriter: w, call: c}
	g.cors.ServeHTTP(out, r.WithContext(context.WithValue(ctx, callKey{}, c)), func(w http.ResponseWriter, r *http.Request) {
		if err := serve(w, r); err != nil {
			// A client that has gone needs no refusal.
			_ = g.errors.Write(w, r, err)
		}
	})
	out.cutHeaders()
	// HTTP/2 would send the rest after the call has ended, when nothing pays for the wait. A seat can simply be kept
	// so long, which saves a third of the frames.
	switch closer, canTell := w.(streamCloser); {
	case r.ProtoMajor != 2:
	case canTell && c.fitsItsSeat() && ctx.Err() == nil:
		closed := closer.CloseNotify()
		end = func() { go func() { <-closed; c.end() }() }
	default:
		out.Flush()
		c.dropDeadlines()
	}
}

// A streamCloser tells when HTTP/2 is done with a stream. The request's context ends sooner, with the handler.
type streamCloser interface{ CloseNotify() <-chan bool }

func (c *call) begin(r *http.Request) error {
	if c.isSubmit {
		c.sitByTicket(r.Context())
	}
	if c.caller.IsCut() || c.wouldCrowd() {
		return errNoMemory()
	}
	return c.hold(callBytes + sizeOfHeaders(r))
}

// payForRefusal ends the call without a word if too many are being refused. That costs a caller its connection, unless
// it has come to hand in transactions.
func (g *gate) payForRefusal(c *call) (done func()) {
	isOwed := c.caller.IsOwed()
	if isOwed {
		c.sit()
	}
	switch isSpared := isOwed || c.isSubmit && !c.caller.IsCut(); {
	case c.covered > 0:
		return func() {}
	case isSpared && g.refusals.Free() == 0:
	case g.refusals.Take(c.caller, 1):
		return func() { g.refusals.Give(c.caller, 1) }
	case !isSpared:
		c.caller.Cut()
	}
	panic(http.ErrAbortHandler)
}

// serve returns an error only if nothing has been answered.
func (g *gate) serve(w http.ResponseWriter, r *http.Request) (err error) {
	c, p := callOf(r.Context()), procedures[r.URL.Path]
	if !c.awaitTurn(r.Context()) {
		// Only a caller who has been cut off is still there to hear it.
		return errNoMemory()
	}
	if files := g.files[r.URL.Path]; files != nil {
		if !files.Take(c.caller, 1) {
			return refuse(connect.CodeResourceExhausted, "this node runs at most %d %s; try again, or ask another", p.maxFiles, api.CallsAtOnce)
		}
		defer files.Give(c.caller, 1)
		if err := c.hold(api.FilePartBytes); err != nil {
			return err
		}
	}
	var body io.Reader
	if p.manyRequests {
		var stop func()
		body, stop = c.streamRequests(r.Context(), r.Body, p.requestLimit())
		defer stop()
	} else if body, err = c.readRequest(r.Body, p.requestLimit()); err != nil {
		return err
	}
	r.Body = io.NopCloser(body)
	g.next.ServeHTTP(w, r)
	return nil
}

func sizeOfHeaders(r *http.Request) int {
	size := 2 * len(r.RequestURI)
	for name, values := range r.Header {
		for _, value := range values {
			size += headerBytes + len(name) + len(value)
		}
	}
	return size
}
