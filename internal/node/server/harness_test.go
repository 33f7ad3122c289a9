package server_test

import (
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/apps/payments"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/node/server"
	"harbor/internal/node/server/servertest"
)

var bob = ledgertest.Address("bob")

// A served is one node behind the real listener, on a network that has made one block.
type served struct {
	harborv1.LedgerServiceClient
	t       testing.TB
	network *servertest.Network
	node    *servertest.Node
	url     string
}

func serve(t testing.TB, name string) *served {
	network := servertest.New(t, 0)
	network.Step()
	return serveNode(t, network, network.NewNode(name, 1))
}

func serveNode(t testing.TB, network *servertest.Network, node *servertest.Node) *served {
	url := listen(t, node)
	return &served{api.Dial(api.NewHTTPClient(), url), t, network, node, url}
}

func listen(t testing.TB, node server.Node) (url string) {
	listening, err := server.Listen("127.0.0.1:0", node, server.Options{FirstStates: t.TempDir(), Scratch: t.TempDir()})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, listening.Close()) })
	return "http://" + listening.Addr().String()
}

func (s *served) payment(to chain.Address, amount uint64, lifetime time.Duration) *chain.Tx {
	draft := client.Draft{Operations: []chain.Operation{payments.Pay.With(payments.Payment{To: to, Amount: amount})}, Lifetime: lifetime}
	tx, err := client.Sign(s.node.Genesis().Domain, ledgertest.Key("alice"), draft)
	require.NoError(s.t, err)
	return tx
}

// save puts transactions in the next block.
func (s *served) save(txs ...*chain.Tx) {
	for _, tx := range txs {
		require.Nil(s.t, s.node.Submit([][]byte{tx.Raw}, false, nil)[0].Err)
	}
	s.network.Step()
}

// pass makes blocks for a period of the ledgers' time.
func (s *served) pass(period chain.Duration) {
	s.network.Edit(func(n *ledgertest.Network) { n.Run(period) })
}

func (s *served) statusOf(id chain.TxID) string {
	response, err := s.GetTransaction(s.t.Context(), &harborv1.GetTransactionRequest{Id: id.String()})
	require.NoError(s.t, err)
	return response.Status
}

func requireRefusal(t *testing.T, err error, code connect.Code, text string) {
	t.Helper()
	require.ErrorContains(t, err, text)
	require.Equal(t, code, connect.CodeOf(err))
}

func next[Message any](t *testing.T, stream *connect.ServerStreamForClient[Message]) *Message {
	t.Helper()
	require.True(t, stream.Receive(), "the stream ended: %v", stream.Err())
	return stream.Msg()
}

func errorOf[T any](_ T, err error) error { return err }

// ending returns the error with which a stream ends.
func ending[Message any](stream *connect.ServerStreamForClient[Message], err error) error {
	for err == nil && stream.Receive() {
		err = stream.Err()
	}
	if err != nil {
		return err
	}
	return stream.Err()
}
