package payouts

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/host/home"
	"harbor/internal/knownbug"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/node/server/servertest"
)

// An abandonment is a batch whose only row was paid in a block that another has replaced.
type abandonment struct {
	*Batch
	void *ledgertest.Block
	// after is the history that stands, whose newest block is the replacement.
	before, after *servertest.Network
}

func newAbandonment(t *testing.T) abandonment {
	config := ledgertest.Config{Start: chain.TimeOf(time.Now().Add(-time.Hour)), Consumers: []string{"quill"}}
	a := abandonment{before: servertest.NewOf(t, config), after: servertest.NewOf(t, config)}
	order := toBob(a.after.Checkpoint().Network, 1)
	var err error
	a.Batch, err = Open(t.Context(), home.Home(t.TempDir()), order, nil)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, a.Close()) })
	a.before.Edit(func(n *ledgertest.Network) {
		require.NoError(t, a.prepare(a.Payments, signerOf(order, n.Now.Add(5*chain.Second))))
		quill := n.Consumer("quill")
		quill.Pool(a.Payments[0].open)
		n.Step()
		a.void = quill.Blocks[len(quill.Blocks)-1]
	})
	a.Payments[0].payAt(1, a.void.Header.Height)
	a.after.Edit(func(n *ledgertest.Network) { n.Step() })
	return a
}

func TestARowIsNotPaidOnTheWordOfANodeThatKeptAnAbandonedBlock(t *testing.T) {
	for _, later := range []chain.Duration{0, 3 * chain.Second} {
		a := newAbandonment(t)
		var kept atomic.Pointer[harborv1.GetBlocksResponse]
		holder := a.before.Serve("quill")
		holder.Lie(func(answer proto.Message) {
			if page, is := answer.(*harborv1.GetBlocksResponse); is {
				kept.Store(proto.CloneOf(page))
			}
		})
		require.NoError(t, a.reopenVoid(t.Context(), clientOf(t, a.before, map[string]*servertest.Port{"quill": holder}).Open("quill", 1, 1)))
		require.Empty(t, a.Unpaid(), "a block that stands needs no child")

		a.after.Edit(func(n *ledgertest.Network) { n.Run(later) })
		// One port stands for a pool in which the holder is the first to give blocks.
		pool := a.after.Serve("quill")
		pool.Lie(func(answer proto.Message) {
			if page, is := answer.(*harborv1.GetBlocksResponse); is {
				page.Blocks = kept.Load().Blocks
			}
		})
		quill := clientOf(t, a.after, map[string]*servertest.Port{"quill": pool}).Open("quill", 1, 1)
		require.ErrorContains(t, a.reopenVoid(t.Context(), quill), "abandoned")
		require.Equal(t, client.StatusUnchecked, a.Outcomes()[0].Status)
	}
}

func TestASearchDoesNotGoOnFromAnAbandonedHeaderThatANodeKept(t *testing.T) {
	a := newAbandonment(t)
	a.after.Edit(func(n *ledgertest.Network) { n.Step() })
	pool, void := a.after.Serve("quill"), &a.void.CertifiedHeader
	pool.Lie(func(answer proto.Message) {
		if header, is := answer.(*harborv1.GetHeaderResponse); is {
			if given, err := api.ParseCertifiedHeader(header.Block); err == nil && given.Header.Height == void.Header.Height {
				header.Block = api.CertifiedHeader(void)
			}
		}
	})
	reader := outlayReader{ledger: clientOf(t, a.after, map[string]*servertest.Port{"quill": pool}).Open("quill", 1, 1)}
	err := reader.checkStands(t.Context(), stretch{Ledger: 1, Before: void.Header.Height + 1, Time: void.Header.Time})
	require.ErrorIs(t, err, client.ErrCursorUndone)
}

func TestTheLastBlockOfALedgerThatHasStoppedOrEndedStandsWithoutAChild(t *testing.T) {
	for _, isRetired := range []bool{false, true} {
		a := newAbandonment(t)
		a.before.Edit(func(n *ledgertest.Network) {
			if n.Consumer("quill").Stopped = true; isRetired {
				retire(n, n.Consumer("quill"))
			}
		})
		quill := clientOf(t, a.before, map[string]*servertest.Port{"quill": a.before.Serve("quill")}).Open("quill", 1, 1)
		require.NoError(t, checkHeader(t.Context(), quill, &a.void.Header))
		other := a.void.Header
		other.Time--
		require.ErrorIs(t, checkHeader(t.Context(), quill, &other), errAbandoned)
	}
}

func TestAnAbandonedChildDoesNotVouchForItsParent(t *testing.T) {
	a := newAbandonment(t)
	a.before.Edit(func(n *ledgertest.Network) { n.Step() })
	holder := a.before.NewNode("quill", 1)
	holder.Behave(servertest.Conduct{CatchingUp: true})
	quill := clientOf(t, a.before, map[string]*servertest.Port{"quill": holder.Serve()}).Open("quill", 1, 1)
	err := a.reopenVoid(t.Context(), quill)
	knownbug.Expect(t, "cut-off-holder-confirms-void-row", func(t require.TestingT) { require.Error(t, err, "the node proves no standing") })
}
