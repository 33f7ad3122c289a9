package server_test

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/api/harborv1"
)

func apiManual(t *testing.T) string {
	text, err := os.ReadFile("../../../docs/api.md")
	require.NoError(t, err)
	return string(text)
}

func TestManualNamesEveryCall(t *testing.T) {
	manual, methods := apiManual(t), harborv1.File_harbor_v1_ledger_proto.Services().Get(0).Methods()
	for index := range methods.Len() {
		require.Contains(t, manual, "`"+string(methods.Get(index).Name())+"`")
	}
}

// In the manual's examples, each comment is the output of the command above it.
func TestManualsExamplesPrintWhatItShows(t *testing.T) {
	if testing.Short() {
		t.Skip("it builds harbor and grpcurl, and starts a devnet")
	}
	t.Parallel()
	var script, shown string
	for _, example := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(apiManual(t), -1) {
		script += example[1]
	}
	for line := range strings.Lines(script) {
		if output, ok := strings.CutPrefix(line, "# "); ok {
			shown += output
		}
	}
	require.NotEmpty(t, shown)

	folder := t.TempDir()
	run := func(ctx context.Context, dir, program string, arguments ...string) string {
		var complaints strings.Builder
		command := exec.CommandContext(ctx, program, arguments...)
		command.Dir, command.Stderr = dir, &complaints
		command.Env = append(os.Environ(), "HARBOR_HOME="+filepath.Join(folder, "home"), "PATH="+folder+":"+os.Getenv("PATH"))
		output, err := command.Output()
		require.NoError(t, err, "%s%s", output, &complaints)
		return string(output)
	}
	harbor := filepath.Join(folder, "harbor")
	run(t.Context(), "../../..", "go", "build", "-o", harbor, "./cmd/harbor")
	run(t.Context(), "../../../tools", "go", "build", "-o", filepath.Join(folder, "grpcurl"), "github.com/fullstorydev/grpcurl/cmd/grpcurl")
	run(t.Context(), "../../../tools", "go", "build", "-o", filepath.Join(folder, "jq"), "github.com/itchyny/gojq/cmd/gojq")
	t.Cleanup(func() { run(context.Background(), folder, harbor, "devnet", "down") })
	run(t.Context(), folder, harbor, "devnet", "up", "--detach", "--consumers", "1")
	require.Equal(t, shown, run(t.Context(), folder, "sh", "-e", "-c", script))
}
