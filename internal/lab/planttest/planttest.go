// Package planttest plants bugs, so that a test can show that other tests catch them. A bug reaches the
// compiler through an overlay, and never touches the source.
package planttest

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Overlay returns a value for the go command's -overlay, under which a file has the wrong text in the one
// place of the right.
func Overlay(t *testing.T, file, right, wrong string) (path string) {
	original, err := filepath.Abs(file)
	require.NoError(t, err)
	source, err := os.ReadFile(original)
	require.NoError(t, err)
	require.Equal(t, 1, strings.Count(string(source), right), "the source has changed, and the bug must follow it")
	folder := t.TempDir()
	changed, path := filepath.Join(folder, "changed.go"), filepath.Join(folder, "overlay.json")
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{original: changed}})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(changed, []byte(strings.Replace(string(source), right, wrong, 1)), 0o600))
	require.NoError(t, os.WriteFile(path, overlay, 0o600))
	return path
}
