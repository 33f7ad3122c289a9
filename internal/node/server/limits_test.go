package server_test

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"harbor/api"
	v1 "harbor/api/harborv1"
	"harbor/chain"
	"harbor/internal/engine"
	"harbor/internal/node/server/servertest"
)

func TestBadRequestIsRefusedWithItsCause(t *testing.T) {
	s, ctx := serve(t, "quill"), t.Context()
	const invalid, exhausted = connect.CodeInvalidArgument, connect.CodeResourceExhausted
	for _, c := range []struct {
		err   error
		code  connect.Code
		cause string
	}{
		{errorOf(s.Submit(ctx, &v1.SubmitRequest{Transactions: make([][]byte, api.MaxBatch+1)})), invalid, "limit of 1024"},
		{errorOf(s.Submit(ctx, &v1.SubmitRequest{Transactions: [][]byte{make([]byte, api.MaxRequestBytes)}})), exhausted, "2097152"},
		{errorOf(s.Submit(ctx, &v1.SubmitRequest{WaitMs: 30_001})), invalid, "limit of 30000"},
		{errorOf(s.Submit(ctx, &v1.SubmitRequest{TransactionsHex: []string{"0g"}})), invalid, "transactions_hex[0]"},
		{ending(s.Watch(ctx, &v1.WatchRequest{Ids: []string{"abc"}})), invalid, "ids[0]"},
		{errorOf(s.GetTransaction(ctx, &v1.GetTransactionRequest{Id: strings.Repeat("z", 64)})), invalid, "hexadecimal"},
		{errorOf(s.GetTransaction(ctx, &v1.GetTransactionRequest{Id: strings.Repeat("0", 1<<17)})), exhausted, "65536"},
		{errorOf(s.GetHeader(ctx, &v1.GetHeaderRequest{Height: 99})), connect.CodeNotFound, "newest is 1"},
		{errorOf(s.GetBlocks(ctx, &v1.GetBlocksRequest{FromHeight: 1, Count: 129})), invalid, "limit of 128"},
		{errorOf(s.GetBlocks(ctx, &v1.GetBlocksRequest{})), invalid, "heights start at 1"},
		{errorOf(s.Query(ctx, &v1.QueryRequest{Name: "funds"})), connect.CodeNotFound, "it has balance, supply"},
		{errorOf(s.Query(ctx, &v1.QueryRequest{Name: "balance", RequestJson: strings.Repeat(" ", api.MaxQueryBytes+1)})), invalid, "limit of 16384"},
		{ending(s.StreamEvents(ctx, &v1.StreamEventsRequest{Account: "bob"})), invalid, "is not an address"},
		{errorOf(s.Deliver(ctx, &v1.DeliverRequest{Delivery: []byte{0, 0}})), invalid, "either a packet or evidence"},
		{errorOf(s.GetInbox(ctx, &v1.GetInboxRequest{FromLedgerId: 7})), connect.CodeNotFound, "from ledger 7"},
		{ending(s.GetFirstState(ctx, &v1.GetFirstStateRequest{})), connect.CodeFailedPrecondition, "keeps no first states"},
		{ending(serve(t, "provider").GetFirstState(ctx, &v1.GetFirstStateRequest{Root: "../../key"})), invalid, "root"},
	} {
		requireRefusal(t, c.err, c.code, c.cause)
	}
}

func (s *served) plainHTTP(method, path, body string, header ...string) (int, http.Header, string) {
	request, err := http.NewRequestWithContext(s.t.Context(), method, s.url+path, strings.NewReader(body))
	require.NoError(s.t, err)
	for i := 0; i < len(header); i += 2 {
		request.Header.Set(header[i], header[i+1])
	}
	response, err := http.DefaultClient.Do(request)
	require.NoError(s.t, err)
	text, err := io.ReadAll(response.Body)
	require.NoError(s.t, err)
	require.NoError(s.t, response.Body.Close())
	return response.StatusCode, response.Header, string(text)
}

func TestEveryProtocolReachesTheSameService(t *testing.T) {
	s := serve(t, "quill")
	for _, service := range []v1.LedgerServiceClient{
		v1.NewLedgerServiceClient(api.NewHTTPClient(), s.url, connect.WithGRPC()),
		v1.NewLedgerServiceClient(http.DefaultClient, s.url, connect.WithGRPCWeb()),
		v1.NewLedgerServiceClient(http.DefaultClient, s.url, connect.WithProtoJSON()),
	} {
		stream, err := service.StreamHeaders(t.Context(), &v1.StreamHeadersRequest{})
		require.NoError(t, err)
		require.Equal(t, uint64(1), next(t, stream).Block.Header.Height)
	}
	code, _, text := s.plainHTTP(http.MethodPost, v1.LedgerServiceQueryProcedure, `{"name":"supply","minimum":5}`, "Content-Type", "application/json")
	require.Equal(t, http.StatusBadRequest, code)
	require.Contains(t, text, "minimum")
	_, header, _ := s.plainHTTP(http.MethodOptions, v1.LedgerServiceQueryProcedure, "", "Origin", "https://wallet.example",
		"Access-Control-Request-Method", "POST", "Access-Control-Request-Headers", "connect-protocol-version,content-type")
	require.Equal(t, "*", header.Get("Access-Control-Allow-Origin"))
}

func TestNodeThatIsCatchingUpIsHealthyButNotReady(t *testing.T) {
	s := serve(t, "quill")
	expect := func(health, readiness int) {
		// haproxy asks with OPTIONS unless it is told otherwise.
		for _, method := range []string{http.MethodGet, http.MethodHead, http.MethodOptions} {
			for path, want := range map[string]int{"/healthz": health, "/readyz": readiness} {
				code, _, _ := s.plainHTTP(method, path, "")
				require.Equal(t, want, code, "%s %s", method, path)
			}
		}
	}
	expect(200, 200)
	s.node.Behave(servertest.Conduct{CatchingUp: true})
	expect(200, 503)
}

func TestReaderThatStopsIsCutOffWhileAQuietStreamLivesOn(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits out the 20 s that a reader is given")
	}
	t.Parallel()
	s := serve(t, "quill")
	s.pass(300_000)
	quiet, err := s.StreamHeaders(t.Context(), &v1.StreamHeadersRequest{})
	require.NoError(t, err)
	height := next(t, quiet).Block.Header.Height

	quietOverHTTP1, err := api.Dial(http.DefaultClient, s.url).StreamHeaders(t.Context(), &v1.StreamHeadersRequest{})
	require.NoError(t, err)
	next(t, quietOverHTTP1)

	narrow := api.NewHTTPClient()
	narrow.Transport.(*http.Transport).HTTP2.MaxReceiveBufferPerStream = 1 << 16
	stopped, err := api.Dial(narrow, s.url).StreamHeaders(t.Context(), &v1.StreamHeadersRequest{FromHeight: 1})
	require.NoError(t, err)
	time.Sleep(23 * time.Second)
	read := 0
	for read < int(height) && stopped.Receive() {
		read++
	}
	require.Error(t, stopped.Err())

	s.network.Step()
	require.Equal(t, height+1, next(t, quiet).Block.Header.Height)
	require.Equal(t, height+1, next(t, quietOverHTTP1).Block.Header.Height)
}

func TestNodeThatIsCatchingUpSaysSoInPlaceOfAnyOldAnswer(t *testing.T) {
	s, ctx := serve(t, "quill"), t.Context()
	s.node.Behave(servertest.Conduct{CatchingUp: true})
	for _, err := range []error{
		errorOf(s.Query(ctx, &v1.QueryRequest{Name: "supply", RequestJson: "{}"})),
		errorOf(s.GetTransaction(ctx, &v1.GetTransactionRequest{Id: s.payment(bob, 1, 0).ID.String()})),
		errorOf(s.GetHeader(ctx, &v1.GetHeaderRequest{Height: 99})),
		errorOf(s.GetHeader(ctx, &v1.GetHeaderRequest{SinceMs: 1 << 50})),
		errorOf(s.GetBlock(ctx, &v1.GetBlockRequest{Height: 99})),
		errorOf(s.GetValidators(ctx, &v1.GetValidatorsRequest{Height: 99})),
		errorOf(s.GetInbox(ctx, &v1.GetInboxRequest{})),
		ending(s.StreamEvents(ctx, &v1.StreamEventsRequest{})),
	} {
		requireRefusal(t, err, connect.CodeUnavailable, engine.ErrCatchingUp.Error())
	}
	status, err := s.GetStatus(ctx, &v1.GetStatusRequest{})
	require.NoError(t, err)
	require.False(t, status.Node.CaughtUp)
	require.NoError(t, errorOf(s.GetHeader(ctx, &v1.GetHeaderRequest{Height: 1})), "a final block stays true")
	require.NoError(t, ending(s.Export(ctx, &v1.ExportRequest{MinHeight: 1})), "and so does its state")
	requireRefusal(t, ending(s.Export(ctx, &v1.ExportRequest{MinHeight: 2})), connect.CodeUnavailable, "must be from 2")
}

func TestRequestIsCountedBeforeItIsDecoded(t *testing.T) {
	s := serve(t, "quill")
	for _, c := range []struct{ procedure, contentType, body, cause string }{
		{v1.LedgerServiceSubmitProcedure, "application/proto", strings.Repeat("\x0a\x00", 1<<20), "than the limit of 1024"},
		{v1.LedgerServiceSubmitProcedure, "application/json", `{"transactions":[` + strings.Repeat(`"",`, 2000) + `""]}`, "than the limit of 1024"},
		{v1.LedgerServiceGetStatusProcedure, "application/proto", strings.Repeat("\x7b", 5000) + strings.Repeat("\x7c", 5000), "holds a group"},
		{v1.LedgerServiceQueryProcedure, "application/json", `{"name":"\"` + strings.Repeat(",", 2000) + `"}`, "has no query"},
	} {
		_, _, text := s.plainHTTP(http.MethodPost, c.procedure, c.body, "Content-Type", c.contentType)
		require.Contains(t, text, c.cause)
	}
}

// The budget is far less than all the calls together, so this fails if any of them keeps a part.
func TestLongHonestUseNeverRunsOutOfBudget(t *testing.T) {
	s := serve(t, "quill")
	txs := make([]*chain.Tx, api.MaxBatch)
	request := new(v1.WatchRequest)
	for i := range txs {
		txs[i] = s.payment(bob, 1, 0)
		request.Ids = append(request.Ids, txs[i].ID.String())
	}
	s.save(txs...)
	stream, err := s.Pipeline(t.Context())
	require.NoError(t, err)
	large := &v1.WatchRequest{Transactions: [][]byte{make([]byte, 1<<20)}}
	for range 100 {
		require.NoError(t, stream.Send(large))
		require.NoError(t, stream.Send(request))
		for receipts := 0; receipts < len(txs); {
			progress, err := stream.Receive()
			require.NoError(t, err)
			for _, group := range progress.Receipts {
				receipts += len(group.Results)
			}
		}
		require.NoError(t, errorOf(s.Submit(t.Context(), &v1.SubmitRequest{Transactions: large.Transactions})))
	}
}

func TestAllReceiptsOfALargeBlockReachManyCallersAtOnce(t *testing.T) {
	const callers = 100
	s := serve(t, "quill")
	txs := make([]*chain.Tx, api.MaxBatch)
	request := new(v1.WatchRequest)
	for i := range txs {
		txs[i] = s.payment(bob, 1, 0)
		request.Ids = append(request.Ids, txs[i].ID.String())
	}
	var reading errgroup.Group
	for range callers {
		stream, err := api.Dial(api.NewHTTPClient(), s.url).Watch(t.Context(), request)
		require.NoError(t, err)
		next(t, stream)
		reading.Go(func() error { return ending(stream, nil) })
	}
	s.save(txs...)
	require.NoError(t, reading.Wait())
}

func TestAPageMaySendAProxysLogin(t *testing.T) {
	_, header, _ := serve(t, "quill").plainHTTP(http.MethodOptions, v1.LedgerServiceQueryProcedure, "", "Origin", "https://wallet.example",
		"Access-Control-Request-Method", "POST", "Access-Control-Request-Headers", "authorization,content-type")
	require.Equal(t, "*", header.Get("Access-Control-Allow-Origin"))
}
