// Package examples holds the tests that follow the manual word for word. Each example is a Go
// module of its own, so it can use only what any builder can.
package examples

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/host/devnet/devnettest"
	"harbor/internal/host/home"
)

// excerpts returns what the pattern's one group captures in a file.
func excerpts(t *testing.T, path, pattern string) (all []string) {
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(string(text), -1) {
		all = append(all, match[1])
	}
	require.NotEmpty(t, all)
	return all
}

// follow runs commands in an empty folder, stopping at the first that fails, and returns their
// output. It then takes down the devnet whose home is at that path within the folder.
func follow(t *testing.T, commands []string, homePath string) string {
	if testing.Short() {
		t.Skip("it builds a program and starts a devnet")
	}
	t.Parallel()
	checkout, err := filepath.Abs("..")
	require.NoError(t, err)
	folder := t.TempDir()
	devnettest.DownAtEnd(t, home.Home(filepath.Join(folder, homePath)))

	shell := exec.CommandContext(t.Context(), "sh", "-ex", "-c", strings.Join(commands, "\n"))
	shell.Dir, shell.Env = folder, append(os.Environ(), "HARBOR="+checkout)
	output, err := shell.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return string(output)
}

func TestTheBuildersGuideLaunchesALedgerFromOutsideTheRepository(t *testing.T) {
	output := follow(t, excerpts(t, "../docs/building.md", "(?s)```sh\n(.*?)```"), "auction/home")
	require.Contains(t, output, `"bid": 40`)
	require.Contains(t, output, "Built version 1 of auction as auction.wasm")
	require.Contains(t, output, "bob holds 960 on bazaar")
	require.Contains(t, output, "opened [vase] from alice")
	require.Regexp(t, `(?s)harbor app show.*\nbid +\{"lot": string, "amount": uint64\}\n`, output)
	require.NotContains(t, output, "one node's word")
	require.Contains(t, output, "is the source of the module of bazaar (id 1): version 2")
}

func TestTheBuildersGuideLaunchesANativeProgram(t *testing.T) {
	const guide = "../docs/building.md"
	commands := slices.Concat(excerpts(t, guide, "(?m)^((?:cp -r|cd|go mod|export) .*)$"), excerpts(t, guide, `(?m)^    (.*go build -o auction .*|\./auction .*)$`), []string{
		`./auction tx call open '{"lot": "vase", "lasts": "1h"}' --ledger bazaar --from alice`,
		`./auction query lot '"vase"' --ledger bazaar --json`,
	})
	require.Regexp(t, `"verified": *true`, follow(t, commands, "auction/home"))
}

func TestTheExamplePassesItsTestWhereItStands(t *testing.T) {
	output, err := exec.CommandContext(t.Context(), "go", "test", "-C", "auction", ".").CombinedOutput()
	require.NoError(t, err, "in examples/auction: %s", output)
}

func TestTheBuildersGuideQuotesTheExampleAsItIs(t *testing.T) {
	const whole = "(?s)(.+)"
	source := excerpts(t, "auction/auction.go", whole)[0] + excerpts(t, "auction/auction_test.go", whole)[0]
	for _, quote := range excerpts(t, "../docs/building.md", "(?s)```go\n(.*?)```") {
		require.Contains(t, source, quote)
	}
}

func TestEveryCommandInTheUsersGuideWorks(t *testing.T) {
	setUp := []string{
		`go build -C "$HARBOR" -o "$PWD/harbor" ./cmd/harbor`,
		`export PATH="$PWD:$PATH" HARBOR_HOME="$PWD/home"`,
		"harbor devnet up --detach",
		`printf "account,amount\nbob,5\ncarol,7\n" > payouts.csv`,
	}
	// The guide shows one validator's vote, and what follows needs the motion to have passed.
	afterVote := map[string]string{
		"harbor consumer retire mint ":   `harbor consumer export mint --out last.state --json | grep -q '"final": *true'`,
		"harbor consumer approve mint2 ": "harbor balance bob --ledger mint2",
	}
	// The guide's table says that the same commands make a copy of a ledger that still runs.
	copyWhileRunning := []string{
		"harbor consumer export mint --out early.state",
		"harbor consumer launch twin --app payments --from alice --state early.state",
		"harbor balance bob --ledger twin",
	}
	commands := setUp
	for _, command := range excerpts(t, "../docs/using.md", "(?m)^    (harbor .*)$") {
		if strings.HasPrefix(command, "harbor consumer retire mint ") {
			commands = append(commands, copyWhileRunning...)
		}
		commands = append(commands, command)
		for vote, outcome := range afterVote {
			if strings.HasPrefix(command, vote) {
				commands = append(commands, strings.Replace(command, "v0", "v1", 1), strings.Replace(command, "v0", "v2", 1),
					"tries=0; until "+outcome+"; do [ $((tries += 1)) -lt 400 ]; sleep 1; done")
			}
		}
	}
	output := follow(t, append(commands, "harbor consumer show mint2 --json"), "home")
	require.Contains(t, output, "Launched twin")
	require.Contains(t, output, "bob holds 500 on twin")
	require.Regexp(t, `"predecessor": *\{[^}]*"name": *"mint"`, output)
	require.Contains(t, output, "dave holds 25 on quill")
	require.Contains(t, output, "bob holds 500 on mint2")
}
