package server

import (
	"fmt"
	"log/slog"
	"net/http"

	"connectrpc.com/connect"
	connectcors "connectrpc.com/cors"
	"connectrpc.com/grpcreflect"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/rs/cors"

	"harbor/api"
	"harbor/api/harborv1"
)

// Options may all be left zero.
type Options struct {
	// FirstStates is the folder in which a provider's node keeps first states, each named by its root.
	FirstStates string
	// Scratch is where an export is written while it is sent. The default is the system's.
	Scratch string
	// Metrics is served at /metrics, and Root at every path that is not the API's.
	Metrics prometheus.Gatherer
	Root    http.Handler
	Log     *slog.Logger
}

// New returns the handler of a node's whole API port.
func New(node Node, options Options) http.Handler {
	service := newService(node, options)
	mux := http.NewServeMux()
	// Hashes and signatures do not compress, so gzip would only cost time.
	common := connect.WithHandlerOptions(connect.WithCompression("gzip", nil, nil), connect.WithInterceptors(streamPacer{}),
		connect.WithCodec(jsonCodec("json")), connect.WithCodec(jsonCodec("json; charset=utf-8")))
	path, small := harborv1.NewLedgerServiceHandler(service, common, connect.WithReadMaxBytes(maxSmallRequestBytes))
	_, large := harborv1.NewLedgerServiceHandler(service, common, connect.WithReadMaxBytes(api.MaxRequestBytes))
	mux.Handle(path, small)
	for procedure, class := range classes {
		if class.largeRequests {
			mux.Handle(procedure, large)
		}
	}

	reflector := grpcreflect.NewStaticReflector(harborv1.LedgerServiceName)
	mux.Handle(grpcreflect.NewHandlerV1(reflector, connect.WithReadMaxBytes(maxSmallRequestBytes)))
	mux.Handle(grpcreflect.NewHandlerV1Alpha(reflector, connect.WithReadMaxBytes(maxSmallRequestBytes)))
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.HandleFunc("GET /readyz", service.serveReadiness)
	if options.Metrics != nil {
		mux.Handle("GET /metrics", promhttp.HandlerFor(options.Metrics, promhttp.HandlerOpts{MaxRequestsInFlight: 4}))
	}
	if options.Root != nil {
		mux.Handle("/", options.Root)
	}

	// Any page may call any node: the API has no cookies or secrets, and all that it changes is signed.
	return cors.New(cors.Options{
		AllowedOrigins: []string{"*"}, AllowedMethods: connectcors.AllowedMethods(),
		AllowedHeaders: connectcors.AllowedHeaders(), ExposedHeaders: connectcors.ExposedHeaders(), MaxAge: 7200,
	}).Handler(newGate(mux))
}

// serveReadiness says whether the node answers queries. A halted ledger's does.
func (s *service) serveReadiness(w http.ResponseWriter, _ *http.Request) {
	if status := s.node.Status(); !status.CaughtUp || status.Height == 0 {
		http.Error(w, fmt.Sprintf("catching up: at height %d of %d", status.Height, status.NetworkHeight), http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(w, "ready")
}
