package knownbug

import (
	"io/fs"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheManualListsTheBugsThatTestsExpect(t *testing.T) {
	project := os.DirFS("../..")
	note := func(bugs map[string]bool, pattern, text string) {
		for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
			bugs[match[1]] = true
		}
	}
	expected, listed := map[string]bool{}, map[string]bool{}
	require.NoError(t, fs.WalkDir(project, ".", func(path string, _ fs.DirEntry, err error) error {
		if path == ".tools" { // bugs/run unpacks old releases there.
			return fs.SkipDir
		}
		note(expected, `^bugs/\w+/(\w+-[\w-]+)\.py$`, path)
		isClientTest := strings.HasPrefix(path, "web/client/test/") && strings.HasSuffix(path, ".test.ts")
		if err != nil || !isClientTest && !strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := fs.ReadFile(project, path)
		note(expected, `knownbug\.Expect\(\w+, "(.+?)"`, string(source))
		note(expected, `todo: "journal/bugs/([\w-]+)\.md"`, string(source))
		return err
	}))
	page, err := fs.ReadFile(project, "docs/known-issues.md")
	require.NoError(t, err)
	_, section, found := strings.Cut(string(page), "\n## Open bugs\n")
	require.True(t, found)
	section, _, _ = strings.Cut(section, "\n## ")
	note(listed, `journal/bugs/(.+?)\.md`, section)
	require.Equal(t, slices.Sorted(maps.Keys(expected)), slices.Sorted(maps.Keys(listed)))
}
