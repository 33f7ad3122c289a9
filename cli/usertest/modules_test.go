package usertest

import (
	"bufio"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/host/confine"
	"harbor/internal/host/devnet"
	"harbor/internal/host/supervisor"
)

// plainHome is a new user's home, with some of the devnet's keys. There the program holds no application of a builder's.
func (sh shell) plainHome(keys ...string) shell {
	user := sh.joinedHome()
	require.NoError(sh, os.WriteFile(user.home.Path("plain-harbor"), nil, 0o600))
	for _, key := range keys {
		user.run("keys import "+key, sh.home.Path("keys", key+".key"))
	}
	return user
}

// catchUpWith waits until this home has seen all that another has of a ledger. Each command picks a node at random,
// which may lag, and a home refuses only what is older than it has seen itself.
func (sh shell) catchUpWith(other shell, ledger string) {
	sh.Helper()
	heightFor := func(user shell) float64 { return user.json("query supply --ledger " + ledger)["height"].(float64) }
	seen := heightFor(other)
	sh.await("a node of "+ledger+" has what another user saw", func() bool { return heightFor(sh) >= seen })
}

// total returns the verified answer of a ledger of tally.
func (sh shell) total(ledger string) any {
	sh.Helper()
	answer := sh.json("query total --ledger " + ledger)
	require.Equal(sh, true, answer["verified"])
	return answer["answer"]
}

// awaitTotal waits until one node proves a total. It first waits for a height, with a command that does
// not start the module, which would take seconds of processor time in each try.
func (sh shell) awaitTotal(url, ledger string, height, want float64) {
	sh.Helper()
	sh.await("the node at "+url+" has caught up", func() bool {
		out, _, err := sh.try("--json balance bob --ledger " + ledger + " --node " + url)
		return err == nil && sh.parse(out)["height"].(float64) >= height
	})
	sh.await("the node at "+url+" has the total", func() bool {
		out, _, err := sh.try("--json query total --ledger " + ledger + " --node " + url)
		return err == nil && sh.parse(out)["answer"] == want
	})
}

func (sh shell) awaitVersion(ledger string, version uint32) {
	sh.Helper()
	for _, validator := range []string{"v0", "v1", "v2"} {
		sh.await(ledger+" has its new version", func() bool {
			status, err := devnet.Control(sh.home, validator).Status(sh.Context())
			return err == nil && slices.ContainsFunc(status.Nodes, func(node supervisor.Node) bool {
				return node.Ledger == ledger && node.Report != nil && node.Report.Version == version
			})
		})
	}
	sh.await(ledger+" shows its new version", func() bool {
		out, _, err := sh.try("--json app show --ledger " + ledger)
		return err == nil && sh.parse(out)["version"] == float64(version)
	})
}

// crashSupervisor returns once the devnet has started another.
func (sh shell) crashSupervisor(validator string) {
	control := devnet.Control(sh.home, validator)
	before, err := control.Status(sh.Context())
	require.NoError(sh, err)
	require.NoError(sh, syscall.Kill(before.PID, syscall.SIGKILL))
	sh.await(validator+" has a new supervisor", func() bool {
		after, err := control.Status(sh.Context())
		return err == nil && after.PID != before.PID
	})
}

func (sh shell) nodeOf(validator, ledger string) supervisor.Node {
	nodes, err := devnet.Control(sh.home, validator).Nodes(sh.Context())
	require.NoError(sh, err)
	for _, node := range nodes {
		if node.Ledger == ledger {
			return node
		}
	}
	return supervisor.Node{}
}

// isConfined goes by the limit on memory, which is the part of confinement that shows from outside.
func isConfined(process int) bool {
	limits, _ := os.ReadFile(fmt.Sprintf("/proc/%v/limits", process))
	return regexp.MustCompile(`Max data size +4294967296`).Match(limits)
}

// confinedChild returns its process id, or 0.
func confinedChild(parent int) int {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", parent))
	for _, path := range threads {
		children, _ := os.ReadFile(path)
		for child := range strings.FieldsSeq(string(children)) {
			if pid, _ := strconv.Atoi(child); isConfined(pid) {
				return pid
			}
		}
	}
	return 0
}

func (sh shell) awaitConfined(validator, ledger string) {
	sh.await("the node of "+ledger+" is confined", func() bool { return confine.Check() != nil || isConfined(sh.nodeOf(validator, ledger).PID) })
}

// startFollower returns the URL of a follower that runs every block of a ledger, and must be confined by its end.
func (sh shell) startFollower(ledger string) (url string, stop func()) {
	follower := sh.command(fmt.Sprintf("--json node run --index --unconfined=%t --ledger %s", confine.Check() != nil, ledger))
	out, err := follower.StdoutPipe()
	require.NoError(sh, err)
	require.NoError(sh, follower.Start())
	started, err := bufio.NewReader(out).ReadString('\n')
	require.NoError(sh, err)
	return sh.parse(started)["api"].(string), func() {
		require.True(sh, confine.Check() != nil || confinedChild(follower.Process.Pid) != 0)
		require.NoError(sh, follower.Process.Signal(os.Interrupt))
		require.NoError(sh, follower.Wait())
	}
}

// lastWordsOfAFollower kills the confined child of one, as a machine does that lacks memory.
func (sh shell) lastWordsOfAFollower(ledger string) string {
	follower, words := sh.command("node run --ledger "+ledger), new(strings.Builder)
	follower.Stderr = words
	require.NoError(sh, follower.Start())
	var child int
	sh.await("the follower is confined", func() bool { child = confinedChild(follower.Process.Pid); return child != 0 })
	require.NoError(sh, syscall.Kill(child, syscall.SIGKILL))
	require.Error(sh, follower.Wait())
	return words.String()
}

func TestALedgerOfModulesLivesOnWithoutItsBuilder(t *testing.T) {
	t.Parallel()
	sh := startDevnet(t, "--consumers 0 --set block_interval=200ms --set trust_period=20s --set maturity_period=1s --set unbonding_period=1h")
	third, fourth := filepath.Join(t.TempDir(), "3.wasm"), filepath.Join(t.TempDir(), "4.wasm")
	oldest := sh.json("app build testdata/tally/v3 -o", third)["sha256"].(string)
	newest := sh.json("app build testdata/tally/v4 -o", fourth)["sha256"].(string)
	studio, player := sh.plainHome("alice"), sh.plainHome("bob")

	// A devnet's validators approve the launch, and its upgrades, by themselves.
	const launch = "consumer launch game --from alice --fund bob=100 --fee 1 --wait 0 --module "
	studio.run("keys import bob", sh.home.Path("keys", "bob.key"))
	studio.refuse("the module is refused", launch+sh.file("no module"))
	studio.run(launch+third, "--init", "@"+sh.file(`{"start": 1000}`))
	player.awaitRunning("game")
	player.run("tx call add 1 --ledger game --from bob step", `{"by": 1}`)
	require.Contains(t, player.refuse("failed", "tx call loop {} --ledger game --from bob"), "too_much_work")
	require.Contains(t, player.refuse("failed", "tx call recurse 0 --ledger game --from bob"), "application_panic")
	require.EqualValues(t, 1006, player.total("game"))
	require.EqualValues(t, 97, player.balance("bob", "game"), "each fault has paid its fee")

	// An upgrade, which one validator's node sleeps through. A native ledger moves to the same module.
	sh.run("consumer launch old --app tally --from alice --fund bob=5")
	player.catchUpWith(sh, "provider")
	studio.catchUpWith(player, "provider")
	player.run("tx call add 1 --ledger old --from bob")
	sh.await("v3 runs the ledger", func() bool { return sh.nodeOf("v3", "game").API != "" })
	require.NoError(t, devnet.Control(sh.home, "v3").Hold(t.Context(), "game"))
	studio.run("consumer upgrade game --from alice --module", fourth)
	vote := regexp.MustCompile("`harbor (.*)`").FindStringSubmatch(studio.run("consumer upgrade old --from alice --module", fourth))[1]
	player.catchUpWith(studio, "provider")
	sh.catchUpWith(studio, "provider")
	require.Contains(t, player.run("app verify testdata/tally/v4 --ledger old --proposal"), newest)
	for _, gone := range []string{string(studio.home), third, fourth} {
		require.NoError(t, os.RemoveAll(gone))
	}
	require.EqualValues(t, 2, sh.json("app show --ledger old")["version"], "only operators' own votes move a native ledger")
	sh.vote(vote)
	for ledger, want := range map[string]int{"game": 1010, "old": 6} {
		sh.awaitVersion(ledger, 4)
		player.catchUpWith(sh, "provider")
		player.run("tx call add 1 --from bob --ledger " + ledger)
		require.EqualValues(t, want, player.total(ledger))
		sh.awaitConfined("v1", ledger)
		require.Zero(t, sh.nodeOf("v1", ledger).Crashes, "a restart into confinement is no crash")
	}
	require.Equal(t, sh.json("keys show alice")["address"], player.json("query founder --ledger game")["answer"])
	height := player.json("balance bob --ledger game")["height"].(float64)
	player.refuse("is the source of version 3", "app verify testdata/tally/v3 --ledger game")
	require.NoError(t, devnet.Control(sh.home, "v3").Release(t.Context(), "game"))
	player.awaitTotal(sh.nodeOf("v3", "game").API, "game", height, 1010)

	// A new follower replays through both versions. One validator loses all that it had, and another's files rot.
	url, stop := sh.plainHome().startFollower("game")
	player.awaitTotal(url, "game", height, 1010)
	require.EqualValues(t, 1010, sh.plainHome().json("query total --ledger game --node", url)["answer"], "it serves the module too")
	stop()
	if confine.Check() == nil {
		require.Contains(t, sh.plainHome().lastWordsOfAFollower("game"), "the confined process that ran game has ended (signal: killed)")
	}
	sh.control(supervisor.Control.Hold)
	wiped, rotten := devnet.ValidatorHome(sh.home, "v0"), devnet.ValidatorHome(sh.home, "v1")
	for _, folder := range []string{supervisor.DefaultData, "modules"} {
		require.NoError(t, os.RemoveAll(wiped.Path(folder)))
	}
	require.NoError(t, os.WriteFile(rotten.Path("modules", newest+".wasm"), []byte("rot"), 0o600))
	for i := range 4 {
		sh.crashSupervisor(devnet.Name(i))
	}
	sh.control(supervisor.Control.Release)
	for _, validator := range []string{"v3", "v2", "v1", "v0"} {
		sh.await(validator+" runs the ledger", func() bool { return sh.nodeOf(validator, "game").API != "" })
		player.awaitTotal(sh.nodeOf(validator, "game").API, "game", height, 1010)
	}

	// A takeover, by somebody who never had the module.
	sh.retire("game")
	sh.awaitEnd("game")
	heir, state := sh.plainHome("carol"), filepath.Join(t.TempDir(), "state")
	heir.catchUpWith(sh, "provider")
	sh.await("the last state is exported", func() bool { return heir.json("consumer export game --out", state)["final"] == true })
	heir.run("consumer launch heir --from carol --wait 0 --state", state)
	sh.catchUpWith(heir, "provider")
	sh.vote("consumer approve heir --takes-over game")
	sh.awaitRunning("heir")
	player.catchUpWith(sh, "provider")
	player.run("tx call add 1 --ledger heir --from bob")
	require.EqualValues(t, 1014, player.total("heir"))
	require.Equal(t, sh.json("keys show alice")["address"], sh.json("consumer show heir")["owner"], "a takeover does not change the owner")
	sh.await("the wiped validator keeps the first version too", func() bool {
		_, err := os.Stat(wiped.Path("modules", oldest+".wasm"))
		return err == nil
	})
}
