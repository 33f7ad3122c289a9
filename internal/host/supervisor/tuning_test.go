package supervisor

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyASmallHeapIsCollectedLessOften(t *testing.T) {
	require.Equal(t, 200, gcPercent(25, 0))
	require.Equal(t, 100, gcPercent(25, smallHeadroom))
	require.Equal(t, 50, gcPercent(25, 50<<20))
	require.Equal(t, 40, gcPercent(25, 100<<20))
	require.Equal(t, 25, gcPercent(25, 1<<30))
	require.Equal(t, 400, gcPercent(400, 1<<20), "an operator's higher setting stands")
}
