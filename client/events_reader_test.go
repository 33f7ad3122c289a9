package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/node/server/servertest"
)

func TestEventsDoNotEndEarlyIfOnlyALaggingNodeShowsItsNewestBlock(t *testing.T) {
	t.Parallel()
	w := serveWorld(t, servertest.NewOf(t, ledgertest.Config{Start: chain.TimeOf(time.Now().Add(-time.Hour)), Consumers: []string{"quill"}}))
	w.Edit(func(n *ledgertest.Network) { n.Step() })
	w.bad.Behave(servertest.Conduct{Lagging: true})
	var last uint64
	w.Edit(func(n *ledgertest.Network) {
		quill := n.Consumer("quill")
		for range 2 * api.MaxPageBlocks {
			quill.Send("alice", pay(bob, 1)...)
			n.Step()
		}
		last = quill.Head().Height
	})
	w.good.Lie(func(answer proto.Message) {
		if header, ok := answer.(*harborv1.GetHeaderResponse); ok && header.GetBlock().GetHeader().GetHeight() == last {
			header.Block = nil
		}
	})
	deposits, _, err := readEvents(t, w.connect(w.profile(), client.Options{}).Open("quill", 1, 1), client.EventFilter{Account: bob})
	require.NoError(t, err)
	require.Equal(t, 2*api.MaxPageBlocks, len(deposits))
}
