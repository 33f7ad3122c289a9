package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/crosschain/provider"
	"harbor/internal/host/devnet"
	"harbor/internal/host/home"
	"harbor/internal/host/remotesigner"
	"harbor/internal/host/signerhost"
	"harbor/internal/host/signingkeys"
	"harbor/internal/host/supervisor"
)

const severalMachines = "../../docs/several-machines.md"

// followSeveralMachines types the page's commands, with a shell for each machine. It returns what is left running.
func followSeveralMachines(t *testing.T, shells map[string]*shell) (running map[string]*background, metrics string) {
	var ports devnet.Reservation
	t.Cleanup(ports.Release)
	free, err := ports.Choose(shells["vault"].home, 3)
	require.NoError(t, err)
	words := map[string]string{
		"10.0.0.9:26900": free[0].Peer.String(), "10.0.0.9:26901": free[0].API.String(), "2m": patience.String(),
		"OPERATOR": ask[provider.Founder](shells["alpha"], "harbor validator record").Operator.String(),
	}
	own := map[string]devnet.Host{"beta": free[1], "gamma": free[2]}
	running = map[string]*background{}
	for _, step := range guideStep.FindAllStringSubmatch(readText(severalMachines), -1) {
		t.Log(step[0])
		for machine := range strings.SplitSeq(step[1], ",") {
			s, line := shells[machine], step[2]
			pairs := []string{"~/.harbor", string(s.home), "north.example.org:26000", fmt.Sprint(own[machine].Peer, " --api ", own[machine].API)}
			for written, meant := range words {
				pairs = append(pairs, written, meant)
			}
			line = strings.NewReplacer(pairs...).Replace(line)
			switch fields := strings.Fields(line); {
			case fields[0] == "#":
				require.NoError(t, running[machine].stop(syscall.SIGTERM))
			case fields[0] == "scp":
				target := shells[strings.TrimSuffix(fields[len(fields)-1], ":")]
				s.sh(fmt.Sprint("cd ", s.dir, " && cp ", strings.Join(fields[1:len(fields)-1], " "), " ", target.dir))
			case fields[0] == "rm":
				s.sh("cd " + s.dir + " && " + line)
			case fields[2] == "run":
				running[machine] = s.start(line)
			case fields[1] == "signer" && fields[2] == "init":
				words["SIGNER_ID"] = ask[struct{ ID string }](s, line).ID
			case fields[2] == "init" || fields[2] == "use-signer":
				words["HOST_ID"] = ask[struct{ ID string }](s, line).ID
			case fields[2] == "export":
				running[machine] = s.start("harbor validator run")
				launchQuill(s, shells["south"], shells["east"])
				s.run(line)
			default:
				s.run(line)
			}
		}
	}
	return running, free[0].API.URL(0) + "/metrics"
}

func launchQuill(validators ...*shell) {
	for _, s := range validators {
		s.awaitWork("")
	}
	validators[0].run("harbor consumer launch quill --app payments --from north --fund north=100000 --wait 0")
	for i, name := range []string{"north", "south", "east"} {
		eventually(validators[i].t, name+" has heard of the launch", func() bool { return len(validators[i].status("").Launches) > 0 })
		validators[i].run("harbor consumer approve quill --from " + name)
	}
	eventually(validators[0].t, "quill runs", func() bool { return len(validators[0].status("").Nodes) == 2 })
	validators[0].awaitWork("")
}

// Among three validators no block is final without north, so every payment shows that one of its hosts signs.
func TestTheGuideToSeveralMachinesWorksAsWritten(t *testing.T) {
	founders := found(t, "north", "south", "east")
	alpha, south, vault, beta, gamma := founders[0], founders[1], newShell(t), newShell(t), newShell(t)
	vault.env = []string{home.PassphraseVariable + "=correct horse"}
	for _, s := range founders[1:] {
		s.start("harbor validator run")
	}
	running, metrics := followSeveralMachines(t, map[string]*shell{"alpha": alpha, "south": south, "east": founders[2], "vault": vault, "beta": beta, "gamma": gamma})
	signs := func(ledger int, host string) {
		t.Helper()
		eventually(t, host+" signs", func() bool {
			on := ask[remotesigner.Status](vault, "harbor signer status").Ledgers[ledger].OnShift()
			return on != nil && on.Name == host && on.Beat.Signing
		})
	}
	payments := func() {
		for _, ledger := range []string{"provider", "quill"} {
			alpha.run("harbor pay --from north --to north --amount 1 --ledger " + ledger)
		}
	}
	signs(0, "alpha")
	signs(1, "gamma")
	payments()
	keys := ask[remotesigner.Status](vault, "harbor signer status").Keys
	require.Equal(t, keys[0], ask[provider.Validator](alpha, "harbor validator show north").Key)
	for _, file := range []string{"1.key", "2.key"} {
		require.Contains(t, readText(vault.home.Path("signing", file)), "AGE ENCRYPTED")
	}

	manual, alerts := readText(severalMachines), readText("../../deploy/signer-alerts.yml")
	require.Equal(t, matches(`(?m)^# TYPE (harbor_\w+) (\w+)$`, get(metrics)), matches("(?m)^\\| `(harbor_\\w+)` \\| (\\w+) \\|", manual))
	require.Equal(t, matches(`(?s)alert: (\w+)\n.*?severity: (\w+)`, alerts), matches("(?m)^\\| `(Harbor\\w+)` \\| (\\w+) \\|", manual))

	// A placement outlasts a start without flags, and a ledger that no host runs is reported.
	require.NoError(t, running["alpha"].stop(syscall.SIGTERM))
	running["alpha"] = alpha.start("harbor validator run")
	alpha.awaitWork("")
	status := ask[supervisor.Status](alpha, "harbor validator status --wait "+patience.String())
	require.True(t, status.Nodes[1].Elsewhere)
	require.Zero(t, status.Nodes[1].PID)
	eventually(t, "Prometheus is not sent to quill", func() bool {
		listed := get(status.Nodes[0].API + "/targets")
		return strings.Contains(listed, "provider") && !strings.Contains(listed, "quill")
	})
	require.Error(t, running["gamma"].stop(syscall.SIGKILL))
	signs(1, "beta")
	payments()
	vault.run("harbor signer deny beta")
	for s, complaint := range map[*shell]string{alpha: "NO HOST SIGNS ON quill", beta: "it does not know this host"} {
		eventually(t, complaint, func() bool {
			_, err := s.try("harbor validator status")
			return err != nil && strings.Contains(err.Error(), complaint)
		})
	}
	require.Contains(t, running["vault"].output(), "refused an unknown host")

	// The ledger moves back with a restart of the nodes alone.
	config, err := supervisor.LoadConfig(alpha.home)
	require.NoError(t, err)
	config.Except = nil
	require.NoError(t, config.Save(alpha.home))
	alpha.run("harbor validator restart")
	signs(1, "alpha")
	alpha.run("harbor validator leave --wait " + patience.String())
	require.Empty(t, ask[provider.ValidatorDetail](south, "harbor validator show north").Penalties)
}

// The only validator has its consumers on another host than its provider, so no other relay or signer can cover for it.
func TestALedgerOnAHostOfItsOwnIsLaunchedRelayedAndClosed(t *testing.T) {
	s := devnetShell(t)
	s.run(smallDevnet + " --validators 1 --consumers 0 --standby-hosts --set block_interval=200ms --set trust_period=8s --set maturity_period=1s --detach")
	for host, placement := range map[string]supervisor.Placement{"v0": {Only: []string{"provider"}}, "v0-standby": {Except: []string{"provider"}}} {
		h := devnet.ValidatorHome(s.home, host)
		config, err := supervisor.LoadConfig(h)
		require.NoError(t, err)
		placement.Signer = config.Signer
		config.Placement = placement
		require.NoError(t, config.Save(h))
	}
	s.run("harbor validator restart v0-standby")
	s.run("harbor validator restart v0")

	s.run("harbor consumer launch mint --app payments --from alice --fund alice=100 --wait 0")
	var mint supervisor.Node
	eventually(t, "the other host makes mint's blocks", func() bool {
		status, err := devnet.Control(s.home, "v0-standby").Status(t.Context())
		require.NoError(t, err)
		mint = status.Nodes[len(status.Nodes)-1]
		return mint.Ledger == "mint" && mint.Report != nil && mint.Report.Height > 0
	})
	require.False(t, slices.ContainsFunc(s.nodes(), func(n supervisor.Node) bool { return n.Validator == "v0" && n.Ledger == "mint" && n.PID != 0 }))
	launched := ask[provider.Ledger](s, "harbor consumer show mint").LaunchHeight
	eventually(t, "an update has gone to mint, and its acknowledgement has come back", func() bool {
		return ask[provider.Ledger](s, "harbor consumer show mint").MaturedThrough > launched
	})

	s.run("harbor consumer retire mint --from v0")
	eventually(t, "the provider has the signer's closing", func() bool {
		return strings.Contains(readText(devnet.ValidatorHome(s.home, "v0").Path("retired", fmt.Sprint(uint32(mint.LedgerID), ".json"))), `"settled": true`)
	})
	signer, err := signerhost.LoadConfig(devnet.SignerHome(s.home, "v0"))
	require.NoError(t, err)
	eventually(t, "the signer has no gauge of the retired ledger, though its host is connected", func() bool {
		page := get("http://" + signer.Metrics + "/metrics")
		return strings.Contains(page, `record_lost{ledger="provider"}`) && !strings.Contains(page, `record_lost{ledger="mint"}`)
	})

	s.run("harbor validator rotate-key v0")
	old, next := signingkeys.Path(devnet.SignerHome(s.home, "v0"), 1), signingkeys.Path(devnet.SignerHome(s.home, "v0"), 2)
	exists := func(path string) bool { _, err := os.Stat(path); return err == nil }
	eventually(t, "the key on which mint ended stays destroyed", func() bool {
		require.NoError(t, os.RemoveAll(old))
		// Once the key in use has come back twice, the signer has been through all its keys.
		for range 2 {
			require.NoError(t, os.Remove(next))
			eventually(t, "the key in use is written back", func() bool { return exists(next) })
		}
		return !exists(old)
	})
}

func TestAPartOfAValidatorNeedsARemoteSigner(t *testing.T) {
	north := found(t, "north")[0]
	for _, flag := range []string{"--standby", "--only quill", "--except quill"} {
		north.refused("harbor validator run "+flag, "share a remote signer")
	}
	north.refused("harbor validator use-signer 10.0.0.9:26900", "ID@host:port")
	north.refused("harbor signer init", "a home of its own")
	newShell(t).refused("harbor signer init --import "+filepath.Join(north.dir, "nothing"), "holds no signing key")
}

func TestAHealthyStandbyPagesNobody(t *testing.T) {
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("the rules need promtool, from Prometheus")
	}
	output, err := exec.Command("promtool", "test", "rules", "../../deploy/signer-alerts_test.yml").CombinedOutput()
	require.NoError(t, err, "%s", output)
}
