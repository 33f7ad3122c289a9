package ledger_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/ledger"
	"harbor/internal/ledger/ledgertest"
)

func TestABlocksHeaderCommitsToItsNonces(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Consumers: []string{"quill"}})
	nonces := []chain.Hash{{1}, {2}, {3}}
	for _, l := range []*ledgertest.Ledger{n.Provider, n.Consumer("quill")} {
		padded := chain.NonceMark(nonces)
		padded.Packet.Certificate.Signatures = make([]chain.Signature, 200)
		l.Offer(&padded)
		require.NoError(t, l.MakeBlock())
		require.Equal(t, []chain.Delivery{chain.NonceMark(nonces)}, l.Last().Body.Deliveries)
		require.Empty(t, l.Last().Body.Relayed())
		version := l.Machine().Pin()
		for i, nonce := range nonces {
			require.Equal(t, l.Last().Header.State, slices.Concat(chain.FoldOf(nonces).Trail(i), ledger.NonceTrail(version)).From(nonce))
		}
		version.Release()
		l.Replay(func(uint64) bool { return true })
	}
}

func TestABlockLeavesOutAMarkOfNoncesThatBreaksARule(t *testing.T) {
	mark := func(count int) *chain.Delivery { return new(chain.NonceMark(make([]chain.Hash, count))) }
	kept := func(rules uint32, offered ...*chain.Delivery) []chain.Delivery {
		l := ledgertest.New(t, ledgertest.Config{Stakes: ledgertest.Equal(4, 1000), Rules: rules}).Provider
		l.Offer(offered...)
		require.NoError(t, l.MakeBlock())
		return l.Last().Body.Deliveries
	}
	long := mark(1)
	long.Packet.Entries[0] = make([]byte, 1000)
	require.Len(t, kept(chain.NewestRules, mark(4)), 1)
	require.Len(t, kept(chain.NewestRules, mark(1), mark(2)), 1)
	require.Empty(t, kept(chain.NewestRules, mark(5)))
	require.Empty(t, kept(chain.NewestRules, mark(0)))
	require.Empty(t, kept(chain.NewestRules, long))
	require.Empty(t, kept(chain.StrictRules, mark(1)))
}

func TestAMarkOfNoncesIsNoPacket(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Consumers: []string{"quill"}})
	quill, mark := n.Consumer("quill"), new(chain.NonceMark([]chain.Hash{{1}}))
	require.ErrorContains(t, quill.Try(mark), "only a leader")
	n.Now = quill.Head().LeaseEnd + 1
	quill.Offer(mark)
	require.ErrorIs(t, quill.MakeBlock(), ledger.ErrHalted)
}
