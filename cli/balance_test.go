package cli

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTwoReadsAreRepeatedUntilTheyShareABlock(t *testing.T) {
	heights := []uint64{21, 22, 23, 23, 24}
	var balanceAt, holdingsAt uint64
	into := func(at *uint64) func() (uint64, error) {
		return func() (uint64, error) {
			*at, heights = heights[0], heights[1:]
			return *at, nil
		}
	}
	require.NoError(t, readAtOneHeight(into(&balanceAt), into(&holdingsAt)))
	require.Equal(t, []uint64{23, 23}, []uint64{balanceAt, holdingsAt})
}
