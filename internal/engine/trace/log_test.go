package trace

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestALogKeepsTheNewestRecordsInOrder(t *testing.T) {
	var log Log
	for height := range uint64(2*kept + 5) {
		log.Add(Block{Height: height})
	}
	blocks := log.Blocks()
	require.Len(t, blocks, kept)
	for i, block := range blocks {
		require.EqualValues(t, kept+5+i, block.Height)
	}
}
