// Package devnettest serves tests that run Harbor's programs as real processes.
package devnettest

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"runtime/debug"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/host/devnet"
	"harbor/internal/host/home"
	"harbor/internal/storage/disk"
)

// Build compiles main packages into a folder, each under its own name. A test under the race detector
// gets programs that are too. Any other gets them with the vector code, as `make build` does.
func Build(folder string, packages ...string) error {
	arguments, experiment := []string{"build", "-o", folder}, "simd"
	if info, ok := debug.ReadBuildInfo(); ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		// The detector makes the vector code forty times slower.
		arguments, experiment = append(arguments, "-race"), "nosimd"
	}
	build := exec.Command("go", append(arguments, packages...)...)
	build.Env = append(os.Environ(), "GOEXPERIMENT="+experiment)
	if output, err := build.CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, output)
	}
	return nil
}

// Main is the TestMain of a package whose tests all start processes, so -short skips them all. It
// builds the programs once, and sets bin to their folder.
func Main(m *testing.M, bin *string, packages ...string) {
	if flag.Parse(); testing.Short() {
		return
	}
	folder, err := os.MkdirTemp("", "harbor-bin-")
	if err != nil {
		panic(err)
	}
	defer func() { _ = os.RemoveAll(folder) }()
	if err := Build(folder, packages...); err != nil {
		panic(err)
	}
	*bin = folder
	m.Run()
	disk.SweepMemos()
}

// DownAtEnd stops a home's devnet, if one runs, when the test ends.
func DownAtEnd(t *testing.T, h home.Home) {
	t.Cleanup(func() {
		_, err := devnet.Down(context.Background(), h)
		require.NoError(t, err)
	})
}
