package console

import (
	"bufio"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAStalledReaderCostsLinesAndHoldsNobodyUp(t *testing.T) {
	reader, pipe := io.Pipe()
	defer reader.Close() //nolint:errcheck // It cannot fail.
	log, padding := newLogWriter(pipe), strings.Repeat(".", 1000)
	for i := range 2 * maxLogLines {
		fmt.Fprintln(log, i, padding)
	}
	require.LessOrEqual(t, log.backlog.Load(), int64(maxLogBacklog))

	lines := bufio.NewScanner(reader)
	for i := range 1000 {
		require.True(t, lines.Scan())
		require.Equal(t, fmt.Sprint(i, " ", padding), lines.Text(), "what waited comes whole and in order")
	}
}
