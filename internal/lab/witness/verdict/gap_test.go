package verdict

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/lab/witness/record"
)

// A retired ledger, or a launch that was never approved, leaves a gap in the ids.
func TestARecordThatLacksAnEarlierLedgerPasses(t *testing.T) {
	path := filepath.Join(t.TempDir(), "record")
	out, err := record.Create(path)
	require.NoError(t, err)
	require.NoError(t, record.Read(fixture, func(entry *record.Entry) error {
		if entry.Setup != nil {
			entry.Setup.Geneses = slices.Delete(entry.Setup.Geneses, 1, 2)
		}
		out.Add(*entry)
		return nil
	}))
	require.NoError(t, out.Close())
	e, err := Load(path)
	require.NoError(t, err)
	var report strings.Builder
	require.Zero(t, e.Report(&report), report.String())
}
