package memlimit

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestTheStacksOfManyThreadsFitInTheLimit(t *testing.T) {
	// The limit holds for this test's process too.
	const bytes, threads = 1 << 46, 1 << 20
	var stack unix.Rlimit
	require.NoError(t, unix.Getrlimit(unix.RLIMIT_STACK, &stack))
	require.NoError(t, unix.Setrlimit(unix.RLIMIT_STACK, &unix.Rlimit{Cur: stack.Max, Max: stack.Max}))
	require.NoError(t, Set(bytes))
	require.NoError(t, unix.Getrlimit(unix.RLIMIT_STACK, &stack))
	require.LessOrEqual(t, stack.Cur, uint64(bytes/threads))
	require.LessOrEqual(t, stack.Max, uint64(bytes))
}
