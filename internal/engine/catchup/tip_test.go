package catchup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/light"
)

func TestTheTipProvesItsAncestorsAndNothingElse(t *testing.T) {
	ended, checkpoint := historyOf(t, "quill", 9, founder), historyOf(t, "quill", 12, heirs).checkpoint()
	for _, snapshotGap := range []uint64{4, 100} {
		reachedWith := func(tip light.Link) uint64 {
			l := newLaggard(t, ended, snapshotGap, honest)
			l.config.Checkpoint, l.config.Tip = checkpoint, func() light.Link { return tip }
			l.run()
			require.Empty(t, l.dropped)
			return l.head.Height
		}
		for _, height := range []uint64{ended.top(), ended.top() - 2} {
			require.Equal(t, height, reachedWith(light.LinkOf(ended.heads[height].Header)))
			require.Zero(t, reachedWith(light.Link{Height: height, Hash: ended.heads[1].Hash}), "the peer is on another history")
		}
		require.Zero(t, reachedWith(light.Link{}))
	}
}
