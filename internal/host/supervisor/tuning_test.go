package supervisor

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyASmallHeapIsCollectedLessOften(t *testing.T) {
	require.Equal(t, mostGCPercent, gcPercent(50, 0))
	require.Equal(t, 100, gcPercent(50, headroomBytes))
	require.Equal(t, 50, gcPercent(50, 100<<20))
	require.Equal(t, 400, gcPercent(400, 1<<20), "an operator's higher setting stands")
}
