package avx2

import (
	"flag"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var update = flag.Bool("update", false, "write the copies afresh")

// notCopied are written for each width, or serve both from where they are.
var notCopied = []string{"width.go", "sha512.go", "doc.go", "planted_test.go", "proof_test.go", "model_test.go"}

// The proof is of the original arithmetic.go, so it holds here only while the copy is exact.
func TestTheCopiesAreExact(t *testing.T) {
	originals, err := filepath.Glob("../[ef]*/*.go")
	require.NoError(t, err)
	var wanted []string
	for _, original := range originals {
		folder, name := filepath.Base(filepath.Dir(original)), filepath.Base(original)
		if slices.Contains(notCopied, name) {
			continue
		}
		source, err := os.ReadFile(original)
		require.NoError(t, err)
		path, want := filepath.Join(folder, "gen_"+name), "// Code generated from ../../"+folder+"/"+name+". DO NOT EDIT.\n\n"+
			strings.NewReplacer(`lanes/field"`, `lanes/avx2/field"`, "(goexperiment.simd && amd64) || limbproof", "goexperiment.simd && amd64").Replace(string(source))
		if wanted = append(wanted, path); *update {
			require.NoError(t, os.WriteFile(path, []byte(want), 0o644))
		}
		got, _ := os.ReadFile(path)
		require.True(t, want == string(got), "%s is stale: run go generate ./internal/lanes/...", path)
	}
	copies, err := filepath.Glob("*/gen_*.go")
	require.NoError(t, err)
	require.ElementsMatch(t, wanted, copies)
}
