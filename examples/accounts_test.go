package examples

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// followPage runs a page's commands, after some others.
func followPage(t *testing.T, path string, first ...string) string {
	commands := append([]string{`go build -C "$HARBOR" -o "$PWD/harbor" ./cmd/harbor`, `export PATH="$PWD:$PATH" HARBOR_HOME="$PWD/home"`}, first...)
	return follow(t, append(commands, excerpts(t, path, "(?m)^    (harbor .*)$")...), "home")
}

func TestEveryCommandInTheGuideToAccountsWorks(t *testing.T) {
	output := followPage(t, "../docs/accounts.md", "harbor devnet up --detach --accounts 0 --consumers 1 --set block_interval=200ms")
	require.Regexp(t, `Keys on provider +2 of alice, bob, carol\nKeys on quill +2 of alice, bob, dave\n`, output)
}

func TestTheStablecoinIsMintedByTwoOfThree(t *testing.T) {
	output := followPage(t, "stablecoin/README.md")
	require.Contains(t, output, "Carried out proposal 1 of treasury")
	require.Contains(t, output, "Froze carol")
}
