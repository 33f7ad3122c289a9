package usertest

import (
	"bytes"
	"context"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/internal/crosschain/provider"
	"harbor/internal/host/devnet"
	"harbor/internal/host/devnet/devnettest"
	"harbor/internal/host/home"
	"harbor/internal/host/supervisor"
)

// patience ends a wait that would otherwise hang. It is no measure of speed.
const patience = 90 * time.Second

// bin is the folder of the program under test.
var bin string

func TestMain(m *testing.M) { devnettest.Main(m, &bin, "./testdata/harbor") }

// A shell runs commands in one home, for one test.
type shell struct {
	*testing.T
	home home.Home
}

// startDevnet starts a network that ends with the test.
func startDevnet(t *testing.T, flags string) shell {
	sh := shell{t, home.Home(t.TempDir())}
	devnettest.DownAtEnd(t, sh.home)
	sh.run("devnet up --detach --accounts 0 " + flags)
	return sh
}

// each runs stories at once on the same network.
func (sh shell) each(stories map[string]func(shell)) {
	for name, story := range stories {
		sh.Run(name, func(t *testing.T) {
			t.Parallel()
			story(shell{t, sh.home})
		})
	}
}

// command splits line at its spaces, and adds the words that hold some.
func (sh shell) command(line string, words ...string) *exec.Cmd {
	// A follower or a relay runs for as long as its whole test.
	ctx, cancel := context.WithTimeout(sh.Context(), 6*patience)
	sh.Cleanup(cancel)
	command := exec.CommandContext(ctx, filepath.Join(bin, "harbor"), append(strings.Fields(line), words...)...)
	command.Env = append(os.Environ(), home.Variable+"="+string(sh.home))
	return command
}

func (sh shell) try(line string, words ...string) (out, failure string, err error) {
	var stdout, stderr bytes.Buffer
	command := sh.command(line, words...)
	command.Stdout, command.Stderr = &stdout, &stderr
	err = command.Run()
	return stdout.String(), stderr.String(), err
}

// run returns what a command that must succeed printed.
func (sh shell) run(line string, words ...string) string {
	sh.Helper()
	out, failure, err := sh.try(line, words...)
	require.NoError(sh, err, "harbor %s: %s", line, failure)
	return out
}

// An object is JSON read without the product's types, so that a renamed field is noticed.
type object map[string]any

func (sh shell) parse(text string) (o object) {
	sh.Helper()
	require.NoError(sh, json.Unmarshal([]byte(text), &o), text)
	return o
}

func (sh shell) json(line string, words ...string) object {
	sh.Helper()
	return sh.parse(sh.run("--json "+line, words...))
}

func (o object) list(field string) (all []object) {
	for _, one := range o[field].([]any) {
		all = append(all, one.(map[string]any))
	}
	return all
}

// named returns the element of a list that has a name, or nil.
func (o object) named(field, name string) object {
	for _, one := range o.list(field) {
		if one["name"] == name {
			return one
		}
	}
	return nil
}

// refuse expects a failure in one line that names a cause. It returns what else was printed.
func (sh shell) refuse(cause, line string, words ...string) string {
	sh.Helper()
	out, failure, err := sh.try("--json "+line, words...)
	require.Error(sh, err, "harbor %s", line)
	require.Contains(sh, failure, cause, "harbor %s", line)
	require.Equal(sh, 1, strings.Count(failure, "\n"), failure)
	return out
}

func (sh shell) await(what string, isSo func() bool) {
	sh.Helper()
	for deadline := time.Now().Add(patience); !isSo(); time.Sleep(250 * time.Millisecond) {
		require.True(sh, time.Now().Before(deadline), "it never happened that %s", what)
	}
}

func (sh shell) file(content string) string {
	path := filepath.Join(sh.TempDir(), "file")
	require.NoError(sh, os.WriteFile(path, []byte(content), 0o600))
	return path
}

// newAccount makes a key and returns its address.
func (sh shell) newAccount(name string) string {
	return sh.json("keys new " + name)["address"].(string)
}

func (sh shell) balance(account, ledger string) any {
	sh.Helper()
	return sh.json("balance " + account + " --ledger " + ledger)["balance"]
}

func (sh shell) status(ledger string) object { return sh.json("status").named("ledgers", ledger) }

// vote casts the same vote as a quorum of four equal validators.
func (sh shell) vote(line string) {
	for _, validator := range []string{"v0", "v1", "v2"} {
		sh.run(line + " --from " + validator)
	}
}

// control gives the same order to each of four validators.
func (sh shell) control(order func(supervisor.Control, context.Context, ...string) error, ledgers ...string) {
	for i := range 4 {
		for _, ledger := range ledgers {
			sh.awaitNode(devnet.Name(i), ledger)
		}
		require.NoError(sh, order(devnet.Control(sh.home, devnet.Name(i)), sh.Context(), ledgers...))
	}
}

// awaitNode waits until a validator has taken up a ledger of some name or id. A launch waits only for a quorum.
func (sh shell) awaitNode(validator, ledger string) {
	sh.await(validator+" has a node of "+ledger, func() bool {
		nodes, err := devnet.Control(sh.home, validator).Nodes(sh.Context())
		require.NoError(sh, err)
		return slices.ContainsFunc(nodes, func(n supervisor.Node) bool { return provider.IsChosen([]string{ledger}, n.Ledger, n.LedgerID) })
	})
}
