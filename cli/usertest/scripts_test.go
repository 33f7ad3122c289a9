package usertest

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheScriptForOneMachinePassesOnItsCallersStake(t *testing.T) {
	t.Parallel()
	// A stake that is refused by its name shows that it arrived, and starts no network.
	for _, stake := range [][]string{{"--stake", "lopsided"}, {"--stake=lopsided"}} {
		script := exec.CommandContext(t.Context(), "sh", append([]string{"../../scripts/one-machine.sh", "busy", "--validators", "1"}, stake...)...)
		script.Env = append(os.Environ(), "BIN="+bin, "TMPDIR="+t.TempDir())
		out, err := script.CombinedOutput()
		require.Error(t, err)
		require.Contains(t, string(out), "lopsided")
	}
}
