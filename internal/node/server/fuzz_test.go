package server_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	v1 "harbor/api/harborv1"
	"harbor/chain"
	"harbor/codec"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/node/server"
)

// FuzzCalls sends any bytes to any call, on the provider and on a consumer. Nothing may panic, and
// each refusal must be one that was meant.
func FuzzCalls(f *testing.F) {
	s := serve(f, "quill")
	tx := s.payment(bob, 1, 0)
	s.save(tx)
	s.delegate()
	var evidence *chain.Delivery
	s.network.Edit(func(n *ledgertest.Network) { evidence = n.Consumer("quill").DoubleSign("v2", 2) })
	options := server.Options{FirstStates: f.TempDir(), Scratch: f.TempDir()}
	handlers := map[bool]http.Handler{false: server.New(s.node, options), true: server.New(s.network.NewNode("provider", 1), options)}

	root, watch := s.node.Genesis().FirstState.String(), &v1.WatchRequest{Transactions: [][]byte{tx.Raw}, Ids: []string{tx.ID.String()}}
	seeds := map[string]proto.Message{
		"Submit": &v1.SubmitRequest{Transactions: [][]byte{tx.Raw}, WaitMs: 1}, "Watch": watch, "Pipeline": watch,
		"GetTransaction": &v1.GetTransactionRequest{Id: tx.ID.String(), WaitMs: 1},
		"Simulate":       &v1.SimulateRequest{Transaction: tx.Raw},
		"GetHeader":      &v1.GetHeaderRequest{SinceMs: 5},
		"GetStanding":    &v1.GetStandingRequest{Nonce: root, WaitMs: 1},
		"GetMilestone":   &v1.GetMilestoneRequest{Height: 1},
		"GetAncestors":   &v1.GetAncestorsRequest{Height: 2, Count: 9},
		"GetBlocks":      &v1.GetBlocksRequest{FromHeight: 1, Count: 3, WithBody: true, WithResults: true},
		"GetBlock":       &v1.GetBlockRequest{Height: 2, FromIndex: 1<<32 - 1},
		"GetValidators":  &v1.GetValidatorsRequest{Height: 1<<64 - 1},
		"Query":          &v1.QueryRequest{Name: "stake", RequestJson: `{"account":"` + bob.String() + `"}`, Prove: true},
		"StreamEvents":   &v1.StreamEventsRequest{After: &v1.Cursor{Height: 2, Index: 1, LedgerId: 1}, Account: bob.String()},
		"GetHistory":     &v1.GetHistoryRequest{Account: bob.String(), FromHeight: 1},
		"GetLog":         &v1.GetLogRequest{After: 1, Count: 1},
		"Deliver":        &v1.DeliverRequest{Delivery: codec.Encode(evidence)},
		"PutFirstState":  &v1.PutFirstStateRequest{Root: root, Data: []byte("not a snapshot")},
		"GetFirstState":  &v1.GetFirstStateRequest{Root: root},
	}
	methods := v1.File_harbor_v1_ledger_proto.Services().Get(0).Methods()
	for index := range methods.Len() {
		body, err := proto.Marshal(seeds[string(methods.Get(index).Name())])
		require.NoError(f, err)
		f.Add(uint8(index), false, body)
		f.Add(uint8(index), true, body)
	}
	f.Fuzz(func(t *testing.T, index uint8, onProvider bool, body []byte) {
		method, contentType := methods.Get(int(index)%methods.Len()), "application/proto"
		if method.IsStreamingClient() || method.IsStreamingServer() {
			contentType, body = "application/connect+proto", append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(body))), body...)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
		defer cancel()
		request := httptest.NewRequestWithContext(ctx, http.MethodPost, "/"+v1.LedgerServiceName+"/"+string(method.Name()), bytes.NewReader(body))
		request.ProtoMajor = 2
		request.Header.Set("Content-Type", contentType)
		answer := httptest.NewRecorder()
		handlers[onProvider].ServeHTTP(answer, request)
		require.NotRegexp(t, `"code": ?"(unknown|internal)"`, answer.Body.String())
	})
}
