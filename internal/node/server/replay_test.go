package server_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/chain"
	"harbor/internal/ledger"
	"harbor/internal/node/server"
)

// A replaying node holds all its blocks, but its head is still at an old one.
type replaying struct {
	server.Node
	head *ledger.Head
}

func (r replaying) Head() (*ledger.Head, <-chan struct{}) { return r.head, nil }

func TestExpiredStaysExpiredWhileANodeReplaysItsLog(t *testing.T) {
	s := serve(t, "quill")
	s.pass(chain.Second)
	early, _ := s.node.Head()
	request := &harborv1.GetTransactionRequest{Id: s.payment(bob, 1, 30*time.Second).ID.String()}
	s.pass(35 * chain.Second)
	for _, node := range []server.Node{s.node, replaying{s.node, early}} {
		answer, err := api.Dial(api.NewHTTPClient(), listen(t, node)).GetTransaction(t.Context(), request)
		require.NoError(t, err)
		require.Equal(t, api.StatusExpired, answer.Status)
	}
}
