package chain_test

import (
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
)

func FuzzCheckName(f *testing.F) {
	for _, seed := range []string{"", "a", "z09-", "9a", "-a", "aB", "a/", "a:", "a`", "a{", "a\n", "é", "a\xff"} {
		f.Add(seed)
	}
	f.Add(strings.Repeat("a", 32))
	f.Add(strings.Repeat("a", 33))
	rule := regexp.MustCompile(`^[a-z][a-z0-9-]{0,31}$`)
	f.Fuzz(func(t *testing.T, name string) {
		require.Equal(t, rule.MatchString(name), chain.CheckName(name) == nil)
	})
}
