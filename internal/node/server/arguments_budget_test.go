package server

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnAnswerLeavesOutArgumentsThatDoNotFit(t *testing.T) {
	budget, text := new(argumentsBudget), make([]byte, 3<<20)
	calls, shown := 0, 0
	for range 256 {
		shown += len(budget.take(func() []byte { calls++; return text }))
	}
	require.Equal(t, 15<<20, shown)
	require.Equal(t, 6, calls, "no marshaler runs once the room is gone")
}
