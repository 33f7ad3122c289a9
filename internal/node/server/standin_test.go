package server_test

import (
	"net/http"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"harbor/api"
	v1 "harbor/api/harborv1"
	"harbor/chain"
)

func TestALargeAnswerArrivesWholeInEveryProtocol(t *testing.T) {
	s := serve(t, "quill")
	txs := make([]*chain.Tx, 2000)
	for i := range txs {
		txs[i] = s.payment(bob, 1, 0)
	}
	s.save(txs...)
	record, err := s.node.Blocks().Record(2)
	require.NoError(t, err)
	for _, client := range []v1.LedgerServiceClient{
		s.LedgerServiceClient,
		v1.NewLedgerServiceClient(http.DefaultClient, s.url, connect.WithProtoJSON()),
		v1.NewLedgerServiceClient(api.NewHTTPClient(), s.url, connect.WithGRPC()),
		v1.NewLedgerServiceClient(http.DefaultClient, s.url, connect.WithGRPCWeb()),
	} {
		page, err := client.GetBlocks(t.Context(), &v1.GetBlocksRequest{FromHeight: 2, WithBody: true})
		require.NoError(t, err)
		require.Equal(t, record.Body, page.Blocks[0].Body)

		events, err := client.StreamEvents(t.Context(), &v1.StreamEventsRequest{})
		require.NoError(t, err)
		var largest int
		for events.Receive() {
			largest = max(largest, proto.Size(events.Msg()))
		}
		require.NoError(t, events.Err())
		require.Greater(t, largest, 64<<10)
	}
}
