package examples

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	link        = regexp.MustCompile(`\]\(([^):#\s]*)(?:#([^)\s]+))?\)`)
	code        = regexp.MustCompile("(?s)```.*?```|`[^`\n]*`")
	punctuation = regexp.MustCompile(`[^a-z0-9_ -]`)
)

// anchors returns the name by which a link reaches each heading of a page.
func anchors(t *testing.T, page string) (all []string) {
	for _, heading := range excerpts(t, page, `(?m)^#+ (.+)$`) {
		all = append(all, strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(heading), ""), " ", "-"))
	}
	return all
}

func TestEveryLinkBetweenPagesLeadsSomewhere(t *testing.T) {
	for _, pattern := range []string{"../*.md", "../*/*.md"} {
		pages, err := filepath.Glob(pattern)
		require.NoError(t, err)
		for _, page := range pages {
			text, err := os.ReadFile(page)
			require.NoError(t, err)
			for _, match := range link.FindAllStringSubmatch(code.ReplaceAllString(string(text), ""), -1) {
				target := page
				if match[1] != "" {
					target = filepath.Join(filepath.Dir(page), match[1])
				}
				if _, err := os.Stat(target); assert.NoError(t, err, "in %s", page) && match[2] != "" {
					assert.Contains(t, anchors(t, target), match[2], "in %s", page)
				}
			}
		}
	}
}
