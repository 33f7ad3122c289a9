package server

import (
	"log/slog"
	"net/http"
	"net/http/httputil"
	"net/url"

	"connectrpc.com/connect"

	"harbor/api"
	"harbor/chain"
)

// withLodgers passes on each call that names a retired ledger whose ports this node has taken. It sits behind the
// gate, so such a call pays like any other.
func withLodgers(own http.Handler, addressOf func(chain.LedgerID) string) http.Handler {
	transport, refusals := api.NewHTTPClient().Transport, connect.NewErrorWriter()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		id, isNamed := api.Addressee(r)
		address := addressOf(id)
		if !isNamed || address == "" {
			own.ServeHTTP(w, r)
			return
		}
		proxy := httputil.ReverseProxy{
			Transport: transport, ErrorLog: slog.NewLogLogger(slog.DiscardHandler, slog.LevelDebug),
			Rewrite: func(p *httputil.ProxyRequest) {
				p.SetURL(&url.URL{Scheme: "http", Host: address})
				// The gate has answered for the origin, and a browser refuses two answers.
				p.Out.Header.Del("Origin")
			},
			ErrorHandler: func(w http.ResponseWriter, r *http.Request, _ error) {
				// A client that has gone needs no refusal.
				_ = refusals.Write(w, r, refuse(connect.CodeUnavailable, "this host's node of ledger %d does not answer; ask another", id))
			},
		}
		c := callOf(r.Context())
		c.rest()
		proxy.ServeHTTP(watchedWriter{w, c}, r)
	})
}

// A watchedWriter gives each write its own time, since an export may take minutes in all.
type watchedWriter struct {
	http.ResponseWriter
	call *call
}

func (w watchedWriter) Write(data []byte) (int, error) {
	defer w.call.watchWrite()()
	return w.ResponseWriter.Write(data)
}

func (w watchedWriter) FlushError() error {
	defer w.call.watchWrite()()
	return http.NewResponseController(w.ResponseWriter).Flush()
}
