package layers

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// A node may be a stranger's program, so its code must have no use for a validator's key.
func TestANodeSignsOnlyThroughItsSigner(t *testing.T) {
	ofANode := regexp.MustCompile(`^internal/(engine|consensus|node|p2p)(/|$)`)
	// The laboratory's hostile peers hold keys of their own.
	const forTheLaboratory = "func VouchWith(domain chain.Domain, keys ...chain.PrivateKey)"
	for name := range imports(t) {
		files, err := filepath.Glob(filepath.Join(root, name, "*.go"))
		require.NoError(t, err)
		for _, file := range files {
			if ofANode.MatchString(name) && !strings.HasSuffix(file, "_test.go") {
				text, err := os.ReadFile(file)
				require.NoError(t, err)
				require.False(t, holdsKeys.MatchString(strings.Replace(string(text), forTheLaboratory, "", 1)), "%s holds a private key", file)
			}
		}
	}
}

var holdsKeys = regexp.MustCompile(`chain\.(PrivateKey|KeyFromSeed|NewPrivateKey)|signer\.Open\(`)
