package server_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"harbor/api"
	v1 "harbor/api/harborv1"
	"harbor/chain"
	"harbor/internal/node/server"
)

// HTTP/2 keeps a connection's buffers at the size of the largest headers and frame that it has sent.

func TestNoErrorQuotesMuchOfARequest(t *testing.T) {
	s := serve(t, "quill")
	unknownField := `{"` + strings.Repeat("%", 1<<20) + `": 1}`
	framed := string(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(unknownField)))) + unknownField
	for _, c := range []struct{ path, kind, encoding, body string }{
		{v1.LedgerServiceSubmitProcedure, "application/json", "", unknownField},
		{v1.LedgerServiceSubmitProcedure, "application/grpc+json", "", framed},
		{v1.LedgerServiceWatchProcedure, "application/grpc-web+json", "", framed},
		{v1.LedgerServiceGetStatusProcedure, "application/grpc", strings.Repeat("%", 12<<10), ""},
		{"/a/../" + strings.Repeat("x", 12<<10), "application/json", "", ""},
	} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, s.url+c.path, strings.NewReader(c.body))
		require.NoError(t, err)
		request.Header.Set("Content-Type", c.kind)
		request.Header.Set("Grpc-Encoding", c.encoding)
		response, err := api.NewHTTPClient().Do(request)
		require.NoError(t, err)
		var answer bytes.Buffer
		require.NoError(t, errorOf(io.Copy(&answer, response.Body)))
		require.NoError(t, response.Body.Close())
		require.NoError(t, response.Header.Write(&answer))
		require.NoError(t, response.Trailer.Write(&answer))
		require.Less(t, answer.Len(), 8<<10, "%.60s as %s", c.path, c.kind)
	}
}

// A frameMeter notes the longest frame that a server sends.
type frameMeter struct {
	net.Conn
	unread  bytes.Buffer
	longest *atomic.Int64
}

func (m *frameMeter) Read(data []byte) (int, error) {
	if m.unread.Len() == 0 {
		const headerBytes = 9
		if _, err := io.CopyN(&m.unread, m.Conn, headerBytes); err != nil {
			return 0, err
		}
		length := int64(binary.BigEndian.Uint32(m.unread.Bytes()) >> 8)
		m.longest.Store(max(m.longest.Load(), length))
		if _, err := io.CopyN(&m.unread, m.Conn, length); err != nil {
			return 0, err
		}
	}
	return m.unread.Read(data)
}

func TestACallerCannotAskForLargeFrames(t *testing.T) {
	s := serve(t, "quill")
	txs := make([]*chain.Tx, 1000)
	for i := range txs {
		txs[i] = s.payment(bob, 1, 0)
	}
	s.save(txs...)
	var longest atomic.Int64
	client := api.NewHTTPClient()
	transport := client.Transport.(*http.Transport)
	transport.HTTP2.MaxReadFrameSize = 4 << 20
	dial := transport.DialContext
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := dial(ctx, network, address)
		return &frameMeter{Conn: connection, longest: &longest}, err
	}
	page, err := api.Dial(client, s.url).GetBlocks(t.Context(), &v1.GetBlocksRequest{FromHeight: 2, WithBody: true})
	require.NoError(t, err)
	require.Greater(t, len(page.Blocks[0].Body), 100<<10)
	require.LessOrEqual(t, longest.Load(), int64(16<<10))
}

func TestScrapesThatNobodyTakesShutOutNoOtherCaller(t *testing.T) {
	var gathered atomic.Int64
	metrics := prometheus.NewRegistry()
	large := prometheus.GaugeOpts{Name: "scrapes", Help: strings.Repeat("x", 32<<10)}
	metrics.MustRegister(prometheus.NewGaugeFunc(large, func() float64 { return float64(gathered.Add(1)) }))
	listening, err := server.Listen("127.0.0.1:0", serve(t, "quill").node, server.Options{Metrics: metrics})
	require.NoError(t, err)
	defer func() { require.NoError(t, listening.Close()) }()
	scrape := func(client *http.Client) *http.Response {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+listening.Addr().String()+"/metrics", nil)
		require.NoError(t, err)
		response, err := client.Do(request)
		require.NoError(t, err)
		return response
	}

	stranger := api.NewHTTPClient()
	stranger.Transport.(*http.Transport).HTTP2.MaxReceiveBufferPerStream = 1
	for status := http.StatusOK; status == http.StatusOK; {
		require.Less(t, gathered.Load(), int64(100), "scrapes have no bound")
		untaken := scrape(stranger)
		defer func() { _ = untaken.Body.Close() }()
		status = untaken.StatusCode
	}
	answer := scrape(api.NewHTTPClient())
	require.NoError(t, answer.Body.Close())
	require.Equal(t, http.StatusOK, answer.StatusCode)
}
