package client_test

import (
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/client"
)

// serveProxy returns the URL of a proxy. Route gives each request's node, or answers it itself and gives none.
func serveProxy(t testing.TB, route func(http.ResponseWriter, *http.Request) string) string {
	transport := api.NewHTTPClient().Transport.(*http.Transport)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if node, err := api.ParseURL(route(w, r)); err == nil {
			proxy := httputil.ReverseProxy{Transport: transport, FlushInterval: -1, ErrorLog: log.New(io.Discard, "", 0)}
			proxy.Rewrite = func(r *httputil.ProxyRequest) { r.SetURL(node) }
			proxy.ServeHTTP(w, r)
		}
	}))
	server.Config.Protocols = transport.Protocols
	server.Start()
	t.Cleanup(func() { require.NoError(t, server.Config.Close()) })
	return server.URL
}

func TestAProxysPassingRefusalsAreWaitedOut(t *testing.T) {
	for _, status := range []int{429, 502, 503, 504} {
		t.Run(http.StatusText(status), func(t *testing.T) {
			w := runningWorld(t)
			var calls sync.Map
			url := serveProxy(t, func(answer http.ResponseWriter, r *http.Request) string {
				if count, _ := calls.LoadOrStore(r.URL.Path, new(atomic.Int64)); count.(*atomic.Int64).Add(1) > 2 {
					return w.good.URL
				}
				http.Error(answer, "<h1>Not now</h1>", status)
				return ""
			})
			quill, err := w.connect(w.profile(), client.Options{Node: url, Patience: time.Minute}).Ledger(t.Context(), "quill")
			require.NoError(t, err)
			w.mustPay(quill, 5)
			require.EqualValues(t, 5, w.paid(quill))
			count, err := depositsAfter(t, quill, 0)
			require.NoError(t, err)
			require.Equal(t, 1, count)
		})
	}
}

func TestACallThatABalancerGivesToAFrozenNodeIsRepeated(t *testing.T) {
	w := runningWorld(t)
	w.mustPay(w.quill(), 5)
	w.bad.Freeze()
	var calls sync.Map
	url := serveProxy(t, func(_ http.ResponseWriter, r *http.Request) string {
		if _, isRepeat := calls.LoadOrStore(r.URL.Path, true); isRepeat {
			return w.good.URL
		}
		return w.bad.URL
	})
	count, err := depositsAfter(t, w.quill().At(url), 0)
	require.NoError(t, err)
	require.Equal(t, 1, count)
}

func TestAPasswordIsSentToTheProxyAndShownToNobody(t *testing.T) {
	const secret = "plum-teapot"
	w := runningWorld(t)
	var isDown atomic.Bool
	url := strings.Replace(serveProxy(t, func(answer http.ResponseWriter, r *http.Request) string {
		if _, password, _ := r.BasicAuth(); password == secret && !isDown.Load() {
			return w.good.URL
		}
		answer.WriteHeader(http.StatusForbidden)
		return ""
	}), "//", "//shop:"+secret+"@", 1)
	c := w.connect(w.profile(), client.Options{Node: url})
	quill := c.Open("quill", 1, 1)
	status, err := quill.Status(t.Context())
	require.NoError(t, err)
	require.NotContains(t, status.URL, secret)

	_, otherLedger := c.Ledger(t.Context(), "tessel")
	_, malformed := client.New(w.profile(), client.Options{Node: strings.TrimPrefix(url, "http://")})
	isDown.Store(true)
	_, unread := quill.Header(t.Context(), 0)
	_, unsent := quill.Send(t.Context(), w.payment(quill, 1, 0))
	for _, err := range []error{otherLedger, malformed, unread, unsent} {
		require.ErrorContains(t, err, "xxxxx@")
		require.NotContains(t, err.Error(), "shop")
		require.NotContains(t, err.Error(), secret)
	}
}

func TestAGenesisWaitsForTheLedgersFirstBlock(t *testing.T) {
	w := newWorld(t, 0)
	var asked atomic.Int64
	lieIn(func(*harborv1.GetGenesisResponse) {
		if asked.Add(1) == 3 {
			w.Step()
		}
	})(w.good)
	application, err := w.connect(w.profile(), client.Options{}).Open("quill", 1, 1).At(w.good.URL).Application(t.Context())
	require.NoError(t, err)
	require.Equal(t, "payments", application)
}
