package console_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/host/console"
)

type writes []string

func (w *writes) Write(data []byte) (int, error) {
	*w = append(*w, string(data))
	return len(data), nil
}

func TestAStreamIsWrittenInFewWritesOfWholeLines(t *testing.T) {
	for asJSON, line := range map[bool]string{false: `a<b\x1b` + "\n", true: `"a<b\u001b"` + "\n"} {
		var out writes
		values := slices.Repeat([]string{"a<b\x1b"}, 1000)
		require.NoError(t, console.PrintLines(&console.Console{Out: &out, JSON: asJSON}, values, func(text string) string { return text }))
		require.Equal(t, strings.Repeat(line, 1000), strings.Join(out, ""))
		require.Less(t, len(out), 5)
		for _, write := range out {
			require.LessOrEqual(t, len(write), 4096)
			require.True(t, strings.HasSuffix(write, "\n"))
		}
	}
}
