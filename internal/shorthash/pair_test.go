//go:build goexperiment.simd && amd64

package shorthash

import (
	"simd/archsimd"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/lanes"
)

// A failed self-test falls back on the library, which every other test would accept.
func TestPairsAreUsedWhereTheProcessorAllows(t *testing.T) {
	require.Equal(t, lanes.TurnedOff() == nil && archsimd.X86.AVX2() && archsimd.X86.SHA(), pairsUsable())
}
