package sandbox

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/ledger/ledgertest"
)

var emulate = flag.Bool("emulate", false, "also compare with arm64 under qemu-aarch64, which takes minutes")

func TestEmulatedArm64GivesTheSameFuelAndBlocks(t *testing.T) {
	if _, err := exec.LookPath("qemu-aarch64"); err != nil || !*emulate {
		t.Skip("it needs qemu-aarch64 and -emulate")
	}
	onArm64 := func(arguments ...string) string {
		command := exec.CommandContext(t.Context(), "go", append([]string{"test", "-exec=qemu-aarch64", "-vet=off", "-count=1"}, arguments...)...)
		command.Env = append(os.Environ(), "GOOS=linux", "GOARCH=arm64", "GOEXPERIMENT=")
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
		return string(output)
	}
	onArm64("./rewrite", "./vm")
	file := filepath.Join(t.TempDir(), "sampler.wasm")
	code, err := compiled(t).options.Reread()
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(file, code, 0o600))
	here := fmt.Sprintf(digestLine, digestOf(record(t, compiled(t), func(*ledgertest.Ledger) {})))
	require.Contains(t, onArm64(".", "-v", "-run=AlikeOnBothEngines|NativeCode", "-module="+file), here)
}
