package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"harbor/api/harborv1"
	"harbor/chain"
	"harbor/client"
	"harbor/client/internal/nodes"
	"harbor/internal/crosschain/provider"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/node/server/servertest"
)

func TestEventsDoNotEndAtTheTipOfALedgerThatWentOn(t *testing.T) {
	s := newSuccession(t, chain.NewestRules)
	s.paidOn("quill", 25)
	atTip := s.Serve("quill")
	s.Edit(func(n *ledgertest.Network) {
		quill := n.Consumer("quill")
		quill.Stopped = true
		n.RunUntil(5*chain.Minute, func() bool {
			return ledgertest.Ask(n.Provider, provider.TipQuery, provider.LedgerRequest{ID: 1}).Height == quill.Head().Height
		})
		quill.Stopped, quill.Cut = false, true
	})
	atTip.Behave(servertest.Conduct{Lagging: true})
	unread := s.paidOn("quill", 1)
	s.retireQuill()
	s.Edit(func(n *ledgertest.Network) { foundersLeave(n); n.Run(3 * chain.Minute) })
	s.Run()

	read := func(urls ...string) (reached uint64, failure error) {
		quill := s.connect(s.freshProfile(), client.Options{}).Open("quill", 1, 1).At(urls...)
		for page, err := range quill.Events(t.Context(), client.EventFilter{}) {
			reached, failure = max(reached, page.Cursor.Height), err
		}
		return reached, failure
	}
	tip, err := read(atTip.URL)
	require.ErrorIs(t, err, client.ErrUnknownStanding)
	require.LessOrEqual(t, tip, unread.Height)
	reached, err := read(atTip.URL, s.good.URL)
	require.Error(t, err, "a deposit is missing from the pages")
	require.Equal(t, tip, reached)
}

func TestAReaderWithSlowNodesGetsTheEventsThatTheyHave(t *testing.T) {
	s := newSuccession(t, chain.NewestRules)
	paid := s.paidOn("quill", 25)
	slow := s.Serve("quill")
	slow.Behave(servertest.Conduct{Lagging: true})
	s.paidOn("quill", 1)
	slow.Lie(func(answer proto.Message) {
		if _, isHeader := answer.(*harborv1.GetHeaderResponse); isHeader {
			time.Sleep(nodes.Brief + nodes.HedgeAfter)
		}
	})
	var reached uint64
	for page, err := range s.connect(s.freshProfile(), client.Options{}).Open("quill", 1, 1).At(slow.URL).Events(t.Context(), client.EventFilter{}) {
		require.NoError(t, err)
		if reached = max(reached, page.Cursor.Height); reached > paid.Height {
			break
		}
	}
	require.Greater(t, reached, paid.Height)
}
