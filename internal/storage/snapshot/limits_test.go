package snapshot

import (
	"bytes"
	"encoding/binary"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/storage/state"
)

const mostChunks = 196609

func withLongestKeys(entries int) *state.Version {
	tree := state.New()
	draft := tree.Draft()
	for i := range entries {
		draft.Set(binary.BigEndian.AppendUint32(make([]byte, app.MaxKeyBytes-4), uint32(i)), []byte{1}, nil)
	}
	draft.Commit()
	return tree.Pin()
}

// With a size of 1, each entry is a chunk.
func TestTheMostChunksFitWhateverTheKeys(t *testing.T) {
	version := withLongestKeys(mostChunks)
	var written bytes.Buffer
	require.NoError(t, write(&written, version, nil, 1))
	file, err := Open(bytes.NewReader(written.Bytes()), int64(written.Len()))
	require.NoError(t, err)
	require.Equal(t, mostChunks, file.Chunks())
	restore, err := NewRestore(version.Root(), file.Manifest())
	require.NoError(t, err)
	last, err := file.Chunk(mostChunks - 1)
	require.NoError(t, err)
	require.NoError(t, restore.Add(mostChunks-1, last))

	require.ErrorIs(t, write(io.Discard, withLongestKeys(mostChunks+1), nil, 1), ErrTooLarge)
}

func TestTheLargestStateNeedsFewerChunksThanASnapshotMayHave(t *testing.T) {
	// An entry takes fewer bytes in a chunk than it counts for in the state. The rest of a chunk is its two edges,
	// each at most a branch and a pruned subtree for every bit of a key, and the next chunk's first entry.
	const edge, next = 9 * app.MaxKeyBytes * (3 + 33), app.MaxKeyBytes + 260
	const largest = chain.MaxStateLimitMiB << 20 * 17 / 16
	chunks := largest/(chunkBytes-edge) + 1
	require.Less(t, chunks, mostChunks)
	require.Less(t, largest+chunks*(2*edge+next)+maxFooterBytes, MaxFileBytes)
}
