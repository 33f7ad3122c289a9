package node

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCoreTimeIsReadFromTheKernelsTotals(t *testing.T) {
	read, err := readCoreTime(strings.NewReader("cpu  100 200 400 800 1600 3200 6400 12800 7 9\ncpu0 1 2 3 4 5 6 7 8 9 10\n"))
	require.NoError(t, err)
	require.Equal(t, coreTime{idle: 2 + 8 + 16, busy: 1 + 4 + 32 + 64 + 128}, read)
	_, err = readCoreTime(strings.NewReader("cpu  100 200\n"))
	require.Error(t, err)
}
