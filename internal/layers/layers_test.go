package layers

import (
	"errors"
	"go/build"
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const root = "../.."

// layers returns the row of each package that the table names, from the top.
func layers(t *testing.T) map[string]int {
	text, err := os.ReadFile(path.Join(root, "docs/architecture.md"))
	require.NoError(t, err)
	_, table, _ := strings.Cut(string(text), "| Layer | Packages |")
	table, _, _ = strings.Cut(table, "\n\n")
	rows := map[string]int{}
	for row, line := range strings.Split(table, "\n")[1:] {
		for _, match := range regexp.MustCompile("`(.+?)`").FindAllStringSubmatch(strings.Split(line, "|")[2], -1) {
			name := match[1]
			if _, err := os.Stat(path.Join(root, name)); err != nil {
				name = path.Join("internal", name)
			}
			require.DirExists(t, path.Join(root, name))
			rows[name] = row
		}
	}
	return rows
}

// imports lists what each package takes from this module. Tests are left out, and so are the
// packages that exist only for them.
func imports(t *testing.T) map[string][]string {
	all := map[string][]string{}
	require.NoError(t, fs.WalkDir(os.DirFS(root), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.IsDir() || name == "." {
			return err
		}
		if skipped.MatchString(name) {
			return fs.SkipDir
		}
		found, err := build.ImportDir(path.Join(root, name), 0)
		if _, empty := errors.AsType[*build.NoGoError](err); empty {
			return nil
		}
		for _, imported := range found.Imports {
			if own, ok := strings.CutPrefix(imported, "harbor/"); ok {
				all[name] = append(all[name], own)
			}
		}
		return err
	}))
	require.NotEmpty(t, all["cmd/harbor"])
	return all
}

var skipped = regexp.MustCompile(`^\.|^(examples|web)$|(test|testdata)$`)

func TestNoImportPointsUpTheTable(t *testing.T) {
	rows := layers(t)
	rowOf := func(name string) int {
		for folder := name; folder != "."; folder = path.Dir(folder) {
			if row, listed := rows[folder]; listed {
				return row
			}
		}
		require.Failf(t, "a package has no layer", "add %s to the table in docs/architecture.md", name)
		return 0
	}
	for name, imported := range imports(t) {
		for _, other := range imported {
			require.LessOrEqual(t, rowOf(name), rowOf(other), "%s imports %s, which is above it", name, other)
		}
	}
}

func TestTheProductImportsNothingOfTheLaboratoryOrOfTests(t *testing.T) {
	laboratory := regexp.MustCompile(`^(internal/lab|cmd/harbor-lab)(/|$)|(test|memdisk)$`)
	for name, imported := range imports(t) {
		for _, other := range imported {
			require.True(t, laboratory.MatchString(name) || !laboratory.MatchString(other), "%s imports %s", name, other)
		}
	}
}

func TestEachLayerOfTheClientImportsOnlyThoseBeforeIt(t *testing.T) {
	order, all := []string{"client/internal/nodes", "client/internal/verify", "client/internal/standing", "client"}, imports(t)
	for i, name := range order {
		require.NotEmpty(t, all[name])
		for _, later := range order[i+1:] {
			require.NotContains(t, all[name], later)
		}
	}
	require.NotContains(t, all[order[0]], "internal/crosschain/provider", "the transport knows no ledger by name")
}
