package cli

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/genesis/network"
	"harbor/internal/host/console"
	"harbor/internal/host/home"
)

// runOffline runs a command that needs no network in this process, and returns what it printed.
func runOffline(t *testing.T, h home.Home, input, line string) (out, failure string) {
	t.Helper()
	var stdout, stderr strings.Builder
	p := newProgram(&console.Console{In: strings.NewReader(input), Out: &stdout, Err: &stderr}, nil)
	code := p.Run(t.Context(), p.root(), append(strings.Fields(line), "--home", string(h), "--json"))
	require.Equal(t, code != 0, stderr.Len() > 0, "%s: %s", line, &stderr)
	return stdout.String(), stderr.String()
}

func mustRunOffline(t *testing.T, h home.Home, line string) string {
	t.Helper()
	out, failure := runOffline(t, h, "", line)
	require.Empty(t, failure, line)
	return out
}

func TestEveryCommandsHelpHasAnExampleThatParses(t *testing.T) {
	var check func(*cobra.Command)
	check = func(command *cobra.Command) {
		if command.Hidden {
			return
		}
		require.NotEmpty(t, command.Short, command.CommandPath())
		require.Contains(t, command.Example, command.CommandPath(), "it needs an example")
		for line := range strings.Lines(command.Example) {
			if words := strings.Fields(line); len(words) > 0 && words[0] == "harbor" && !strings.ContainsAny(line, `'"\|`) {
				mustRunOffline(t, home.Home(t.TempDir()), strings.Join(words[1:], " ")+" --help")
			}
		}
		for _, child := range command.Commands() {
			check(child)
		}
	}
	check(newProgram(console.Standard(), nil).root())
}

func TestAKeyMovesBetweenHomesWithoutBeingPrinted(t *testing.T) {
	first, second := home.Home(t.TempDir()), home.Home(t.TempDir())
	printed := mustRunOffline(t, first, "keys new dave")
	var made, imported keyEntry
	require.NoError(t, json.Unmarshal([]byte(printed), &made))
	secret, err := os.ReadFile(made.File)
	require.NoError(t, err)

	out, failure := runOffline(t, second, string(secret), "keys import copy")
	require.Empty(t, failure)
	require.NoError(t, json.Unmarshal([]byte(out), &imported))
	require.Equal(t, made.Address, imported.Address)
	_, mistake := runOffline(t, second, "", "keys import other "+string(secret))
	require.NotEmpty(t, mistake)
	require.NotContains(t, printed+out+mistake+mustRunOffline(t, second, "keys list"), strings.TrimSpace(string(secret)))
}

func TestAnOperatorsMistakeIsRefusedBeforeAnythingIsWritten(t *testing.T) {
	for line, cause := range map[string]string{
		"devnet up --validators 0":                                   "--validators must be from 1",
		"devnet up --consumers 32":                                   "--consumers must be from 0 to 31",
		"devnet up --stake lumpy":                                    "even or uneven",
		"devnet up --set trust_period":                               "setting=value",
		"devnet up --set patience=1s":                                `no setting "patience"`,
		"devnet up --set maturity_period=1h":                         "maturity_period must not be longer",
		"devnet down":                                                "has no devnet",
		"devnet nodes":                                               "has no devnet",
		"validator run":                                              "harbor validator init",
		"validator init North --address north.test:26000":            "lower-case",
		"validator init north --address 0.0.0.0:26000":               "peers can reach",
		"validator init north --address north.test":                  "--address",
		"validator init north --address a.test:26000 --api a:26001":  "32 apart",
		"validator init north --address a.test:26000 --operator bob": `no key "bob"`,
		"node run --ledger quill":                                    "has no network",
		"network join absent.json":                                   "harbor network export",
	} {
		h := home.Home(t.TempDir())
		_, failure := runOffline(t, h, "", line)
		require.Contains(t, failure, cause, line)
		written, err := os.ReadDir(string(h))
		require.NoError(t, err)
		require.Empty(t, written, line)
	}
}

// foundOffline makes a network's file from two new validators, whose homes it returns too.
func foundOffline(t *testing.T) (path string, north, south home.Home) {
	north, south = home.Home(t.TempDir()), home.Home(t.TempDir())
	mustRunOffline(t, north, "validator init north --address north.test:26000")
	mustRunOffline(t, south, "validator init south --address south.test:26000 --private-api --operator "+chain.NewPrivateKey().Address().String())
	path = filepath.Join(t.TempDir(), "network.json")
	mustRunOffline(t, north, fmt.Sprintf("network init %s %s=7 --out %s", north.Path("north.json"), south.Path("south.json"), path))
	return path, north, south
}

func TestANetworkIsFoundedFromPublicRecordsWithRealSettings(t *testing.T) {
	path, _, south := foundOffline(t)
	require.NoDirExists(t, south.Path("keys"), "its operator's key is elsewhere")
	mustRunOffline(t, south, "network join "+path)
	genesis, err := south.Genesis(chain.ProviderID)
	require.NoError(t, err)
	require.Equal(t, chain.DefaultSettings(), genesis.Settings)
	require.Positive(t, genesis.Terms.Fee, "without a fee, anyone could fill its blocks and its state for nothing")
	require.Equal(t, []uint64{defaultStake, 7}, []uint64{genesis.Validators[0].Power, genesis.Validators[1].Power})
	profile, err := south.Profile()
	require.NoError(t, err)
	require.Equal(t, []string{"http://north.test:26100"}, profile.Providers)
	require.Equal(t, 14*chain.Day, profile.TrustFor)
}

func TestAHomeJoinsOnlyOneNetworkAndOnlyAnIntactOne(t *testing.T) {
	path, north, _ := foundOffline(t)
	other, _, _ := foundOffline(t)
	mustRunOffline(t, north, "network join "+path)
	mustRunOffline(t, north, "network join "+path)
	for line, cause := range map[string]string{
		"network join " + other: "belongs to network",
		"devnet up":             "belongs to another network",
		"validator init again --address a.test:100":               "has a validator already",
		"validator register --record " + north.Path("north.json"): "not made for this network",
	} {
		_, failure := runOffline(t, north, "", line)
		require.Contains(t, failure, cause, line)
	}
	for cause, alter := range map[string]func(*network.File){
		"genesis has been altered": func(f *network.File) { f.Genesis.Validators[0].Power++ },
		"first state is not":       func(f *network.File) { f.FirstState = f.FirstState[:len(f.FirstState)/2] },
		"get a newer one":          func(f *network.File) { f.Profile.Checkpoint.Time -= chain.Time(15 * chain.Day) },
	} {
		file, err := home.ReadJSON[network.File](path)
		require.NoError(t, err)
		alter(file)
		require.NoError(t, home.WriteJSON(other, file))
		_, failure := runOffline(t, home.Home(t.TempDir()), "", "network join "+other)
		require.Contains(t, failure, cause)
	}
}
