package toolchain

import (
	"bytes"
	"crypto/sha256"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

const example = "../../../examples/auction"

func TestTheBytesDependOnNoPathAndNoSettingOfTheUsers(t *testing.T) {
	if testing.Short() {
		t.Skip("it builds modules")
	}
	first, err := Build(t.Context(), example)
	require.NoError(t, err)

	harbor, err := filepath.Abs("../../..")
	require.NoError(t, err)
	elsewhere := filepath.Join(t.TempDir(), "a copy")
	require.NoError(t, os.CopyFS(elsewhere, os.DirFS(example)))
	require.NoError(t, exec.CommandContext(t.Context(), "go", "-C", elsewhere, "mod", "edit", "-replace", "harbor="+harbor).Run())
	t.Setenv("GOFLAGS", "-gcflags=-N")
	t.Setenv("GOEXPERIMENT", "jsonv2")
	second, err := Build(t.Context(), elsewhere)
	require.NoError(t, err)
	require.Equal(t, sha256.Sum256(first), sha256.Sum256(second))
	require.False(t, bytes.Contains(second, []byte(elsewhere)))
}

func TestWhatIsNoBuildersProgramIsRefusedWithAdvice(t *testing.T) {
	_, err := Build(t.Context(), ".")
	require.ErrorContains(t, err, "holds package toolchain; name the folder whose main function calls cli.Main")

	lone := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(lone, "go.mod"), []byte("module lone\n"), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(lone, "main.go"), []byte("package main\n"), 0o600))
	_, err = Build(t.Context(), lone)
	require.ErrorContains(t, err, "go.mod must require harbor")

	t.Setenv("PATH", "")
	_, err = Build(t.Context(), example)
	require.ErrorContains(t, err, "needs Go")
}
