package server

import (
	"fmt"
	"log/slog"
	"net/http"

	"connectrpc.com/connect"
	"connectrpc.com/grpcreflect"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/chain"
	"harbor/internal/sandbox/shelf"
)

// Options may all be left zero.
type Options struct {
	// FirstStates is the folder in which a provider's node keeps first states, each named by its root.
	FirstStates string
	// Modules is where the node's home keeps modules. Without it the node serves none.
	Modules shelf.Shelf
	// OwnModules is where a confined node keeps those that its home lacks.
	OwnModules shelf.Shelf
	// Scratch is where an export is written while it is sent. The default is the system's.
	Scratch string
	// Endorse returns the validator's signatures of chain.DescriptionDigest. It is nil for a follower.
	Endorse func(description string) ([]chain.Endorsement, error)
	// History is nil unless the node keeps an index.
	History *History
	// Lodger, if set, returns the address of a retired ledger's node whose calls this one passes on, or nothing.
	Lodger func(chain.LedgerID) string
	// Metrics is served at /metrics, and Root at every path that is not the API's.
	Metrics prometheus.Gatherer
	Root    http.Handler
	Log     *slog.Logger
}

// New returns the handler of a node's whole API port.
func New(node Node, options Options) http.Handler { return newGate(newRoutes(node, options)) }

func newRoutes(node Node, options Options) http.Handler {
	service := newService(node, options)
	mux := http.NewServeMux()
	// Hashes and signatures do not compress, so gzip would only cost time.
	common := connect.WithHandlerOptions(connect.WithCompression("gzip", nil, nil), connect.WithInterceptors(meter{}),
		connect.WithConditionalHandlerOptions(codecsFor))
	mux.Handle(harborv1.NewLedgerServiceHandler(service, common, connect.WithReadMaxBytes(api.MaxRequestBytes)))
	reflector := grpcreflect.NewStaticReflector(harborv1.LedgerServiceName)
	mux.Handle(grpcreflect.NewHandlerV1(reflector, common))
	mux.Handle(grpcreflect.NewHandlerV1Alpha(reflector, common))
	// These take any method, since haproxy asks with OPTIONS by default.
	mux.HandleFunc("/healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.HandleFunc("/readyz", service.serveReadiness)
	if options.Metrics != nil {
		// A compressor takes more memory than the gate charges a scrape.
		mux.Handle("GET /metrics", promhttp.HandlerFor(options.Metrics, promhttp.HandlerOpts{DisableCompression: true}))
	}
	if options.Root != nil {
		mux.Handle("/", options.Root)
	}
	if options.Lodger != nil {
		return withLodgers(mux, node.Genesis().Ledger, options.Lodger)
	}
	return mux
}

// serveReadiness says whether the node answers queries. A halted ledger's does.
func (s *service) serveReadiness(w http.ResponseWriter, _ *http.Request) {
	if status := s.node.Status(); !status.CaughtUp || status.Height == 0 {
		http.Error(w, fmt.Sprintf("catching up: at height %d of %d", status.Height, status.NetworkHeight), http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(w, "ready")
}
