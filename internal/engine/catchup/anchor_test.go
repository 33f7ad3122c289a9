package catchup

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/p2p/peer"
	"harbor/internal/p2p/wire"
	"harbor/light"
)

func heirs(step int) string { return ledgertest.Validator(4 + step%4) }
func founder(int) string    { return ledgertest.Validator(0) }

// checkpoint returns that of a network file which is written now.
func (h *history) checkpoint() *light.Checkpoint {
	head := h.provider.Head()
	return &light.Checkpoint{ProviderHeight: head.Height, Set: head.NextSigners}
}

// serving turns a peer into one that holds another history.
func serving(other *history) conduct {
	return func(m *wire.Message) *wire.Message {
		if m.Block != nil {
			return other.answer(&wire.Message{WantBlock: &m.Block.WantBlock})
		}
		return other.answer(&wire.Message{WantChunk: &m.Chunk.WantChunk})
	}
}

// meet has a peer say what it holds, with the key of a validator.
func (l *laggard) meet(index int, holds *history, validator string) {
	power := l.PowerOf(l.head, []chain.PublicKey{ledgertest.SigningKey(validator).Public()})
	l.OnStatus(peer.ID{byte(index)}, &wire.Status{First: 1, Final: holds.top(), Snapshots: []uint64{holds.top()}}, power)
}

func TestFoundersWhoHaveLeftCannotLeadANewNodeOntoTheirFork(t *testing.T) {
	for _, name := range []string{chain.ProviderName, "quill"} {
		truth, fork := historyOf(t, name, 12, heirs), historyOf(t, name, 20, founder)
		require.Equal(t, truth.heads[0].Hash, fork.heads[0].Hash)
		for _, snapshotGap := range []uint64{4, 100} {
			t.Run(fmt.Sprint(name, snapshotGap), func(t *testing.T) {
				l := newLaggard(t, truth, snapshotGap)
				l.config.Checkpoint, l.peers = truth.checkpoint(), []conduct{serving(fork), serving(fork), serving(fork), honest}
				for i := range 3 {
					l.meet(i, fork, ledgertest.Validator(i))
				}
				require.False(t, l.run())
				require.Zero(t, l.head.Height)
				require.True(t, l.Doubts(l.head))

				l.now = 0
				for i := range 3 {
					l.Unlinked(peer.ID{byte(i)})
					l.meet(i, fork, ledgertest.Validator(i))
				}
				l.meet(3, truth, "v4")
				require.True(t, l.run())
				require.False(t, l.Doubts(l.head))
				require.NotContains(t, l.dropped, 3)
			})
		}
	}
}

func TestASetThatIsFarFromTheCheckpointIsBelievedOnlyWhileItIsLiable(t *testing.T) {
	// The ledger stands for a consumer that halted before its founders were replaced.
	halted, checkpoint := historyOf(t, "quill", 6, founder), historyOf(t, "quill", 12, heirs).checkpoint()
	for _, snapshotGap := range []uint64{4, 100} {
		for _, liable := range []bool{true, false} {
			l := newLaggard(t, halted, snapshotGap, honest)
			l.config.Checkpoint = checkpoint
			l.config.Liable = func(providerHeight uint64, _ *chain.Set) bool { return liable && providerHeight >= 5 }
			require.Equal(t, liable, l.run())
			require.Equal(t, !liable, l.Doubts(l.head))
			require.Empty(t, l.dropped)
		}
	}
}

func TestANewCheckpointEndsTheBeliefInASetThatHasBeenPaidSince(t *testing.T) {
	l := newLaggard(t, historyOf(t, "quill", 6, founder), 100)
	checkpoint, liable := historyOf(t, "quill", 12, heirs).checkpoint(), true
	l.config.Checkpoint, l.config.Liable = checkpoint, func(uint64, *chain.Set) bool { return liable }
	require.False(t, l.Doubts(l.head))
	l.Trust(checkpoint)
	require.False(t, l.Doubts(l.head))
	liable = false
	l.Trust(checkpoint)
	require.True(t, l.Doubts(l.head))
}

func TestANodeGetsEveryHeaderFromPeersThatHavePrunedTheBlocks(t *testing.T) {
	h := historyOf(t, chain.ProviderName, 30, founder)
	require.NoError(t, h.config.Blocks.Prune(h.top()-2))
	h.sweep(t)
	lacking := func(m *wire.Message) *wire.Message {
		if m.Block != nil && m.Block.Part == wire.PartAncestors {
			m.Block.Body = nil
		}
		return m
	}
	lying := func(m *wire.Message) *wire.Message {
		if m.Block != nil && m.Block.Part == wire.PartAncestors {
			m.Block.Body[len(m.Block.Body)-1]++
		}
		return m
	}
	l := newLaggard(t, h, 4, lacking, lying, honest)
	for i := range l.peers {
		l.OnStatus(peer.ID{byte(i)}, &wire.Status{First: h.top() - 2, Final: h.top(), Snapshots: []uint64{h.top()}}, 1000)
	}
	l.run()
	require.Equal(t, h.top()-2, l.config.Blocks.First())
	require.Equal(t, []int{1}, l.dropped)
	for height := uint64(1); height <= h.top(); height++ {
		headers, err := l.config.Blocks.Ancestors(height, 1)
		require.NoError(t, err)
		require.Equal(t, *h.heads[height].Header, headers[0])
	}
}
