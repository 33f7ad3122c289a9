package layers

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	code        = regexp.MustCompile("(?ms)^```.*?^```")
	link        = regexp.MustCompile(`\]\(([^):\s]+)\)`)
	heading     = regexp.MustCompile(`(?m)^#+ (.+)$`)
	notInAnchor = regexp.MustCompile(`[^\pL\pN _-]`)
	notShipped  = regexp.MustCompile(`(^|/)(\.git|\.tools|bin|dist|node_modules)(/|$)`)
)

func prose(t *testing.T, page string) string {
	text, err := os.ReadFile(path.Join(root, page))
	require.NoError(t, err)
	return code.ReplaceAllString(string(text), "")
}

func anchors(text string) (all []string) {
	for _, match := range heading.FindAllStringSubmatch(text, -1) {
		all = append(all, strings.ReplaceAll(notInAnchor.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-"))
	}
	return all
}

// An archive holds the whole tree, so this speaks for its links too.
func TestNoPageHasADeadLink(t *testing.T) {
	tree, count := os.DirFS(root), 0
	require.NoError(t, fs.WalkDir(tree, ".", func(page string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && notShipped.MatchString(page) {
			return fs.SkipDir
		}
		if err != nil || path.Ext(page) != ".md" {
			return err
		}
		for _, match := range link.FindAllStringSubmatch(prose(t, page), -1) {
			count++
			file, anchor, _ := strings.Cut(match[1], "#")
			target := page
			if file != "" {
				target = path.Join(path.Dir(page), file)
			}
			_, err := fs.Stat(tree, target)
			if assert.True(t, err == nil && !notShipped.MatchString(target), "%s links to %s", page, match[1]) && anchor != "" {
				assert.Contains(t, anchors(prose(t, target)), anchor, "%s links to %s", page, match[1])
			}
		}
		return nil
	}))
	require.NotZero(t, count)
}
