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

// withLodgers passes on each call that names a retired ledger whose ports this node has taken, and refuses one that
// names any other but its own. It sits behind the gate, so such a call pays like any other.
func withLodgers(own http.Handler, ownID chain.LedgerID, addressOf func(chain.LedgerID) string) http.Handler {
	transport, refusals := api.NewHTTPClient().Transport, connect.NewErrorWriter()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// A client that has gone needs no refusal.
		decline := func(err error) { _ = refusals.Write(w, r, err) }
		id, isNamed, err := api.Addressee(r)
		if err != nil {
			decline(invalid("the Accept header", err))
			return
		}
		if !isNamed || id == ownID {
			own.ServeHTTP(w, r)
			return
		}
		address := addressOf(id)
		if address == "" {
			decline(refuse(connect.CodeUnavailable, "this port serves ledger %d, and not ledger %d; ask another node", ownID, id))
			return
		}
		proxy := httputil.ReverseProxy{
			Transport: transport, ErrorLog: slog.NewLogLogger(slog.DiscardHandler, slog.LevelDebug),
			Rewrite: func(p *httputil.ProxyRequest) {
				p.SetURL(&url.URL{Scheme: "http", Host: address})
				// The gate has answered for the origin, and a browser refuses two answers.
				p.Out.Header.Del("Origin")
			},
			ErrorHandler: func(http.ResponseWriter, *http.Request, error) {
				decline(refuse(connect.CodeUnavailable, "this host's node of ledger %d does not answer; ask another", id))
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
