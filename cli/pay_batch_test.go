package cli

import (
	"encoding/hex"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/internal/ledger/ledgertest"
)

func TestAFileWhoseRowsWereAllRefusedMayChangeOnceTheyHaveExpired(t *testing.T) {
	t.Parallel()
	// Nodes refuse every payment in this ledger's own currency.
	h := homeOn(t, &app.Application{Name: "closed", Version: 1})
	seed := ledgertest.Key("alice").Seed()
	_, failure := runOffline(t, h, hex.EncodeToString(seed[:]), "keys import alice -")
	require.Empty(t, failure)
	path := filepath.Join(t.TempDir(), "rows.csv")
	run := func(flags string) string {
		_, failure := runOffline(t, h, "", "pay --from alice --batch "+path+" "+flags)
		return failure
	}
	require.NoError(t, os.WriteFile(path, []byte(bob.String()+",7\n"), 0o600))
	require.Contains(t, run("--ledger quill --expires-in 3s"), "was refused")

	var last string
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(200 * time.Millisecond) {
		if last = run("--ledger provider"); last == "" {
			break
		}
		require.NotContains(t, last, "partly paid")
	}
	require.Empty(t, last)
}
