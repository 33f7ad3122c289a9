package main

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/host/devnet"
	"harbor/internal/host/signed"
	"harbor/internal/host/supervisor"
)

// sh runs a line of the system's shell in the user's folder.
func (s *shell) sh(line string) {
	command := exec.Command("sh", "-ec", line)
	command.Dir = s.dir
	output, err := command.CombinedOutput()
	require.NoError(s.t, err, "%s", output)
}

// awaitDoubt returns once the provider's node has given up waiting for answers that would vouch for its record.
func (s *shell) awaitDoubt() (node supervisor.Node) {
	eventually(s.t, "the node says why it does not sign", func() bool {
		var status supervisor.Status
		output, _ := s.try("harbor validator status --json")
		if json.Unmarshal([]byte(output), &status) != nil {
			return false
		}
		node = status.Nodes[0]
		return node.Report != nil && strings.Contains(node.Report.Problem, "harbor validator moved")
	})
	require.True(s.t, node.LostData)
	require.False(s.t, node.Report.Signing)
	return node
}

func TestANodeSignsFromAHomeThatHasNeitherKeysNorRecords(t *testing.T) {
	s := devnetShell(t)
	s.run(smallDevnet + " --validators 1 --set block_interval=200ms --detach")
	s.sh(fmt.Sprintf("mkdir bare; for name in profile.json genesis states data; do ln -s %q/$name bare; done", devnet.ValidatorHome(s.home, "v0")))
	program := filepath.Join(s.dir, "keyless")
	script := fmt.Sprintf("#!/bin/sh\nexec %q \"$@\" --home %q\n", filepath.Join(bin, "harbor"), filepath.Join(s.dir, "bare"))
	require.NoError(t, os.WriteFile(program, []byte(script), 0o700))
	s.nameProgram(program)
	s.run("harbor validator restart --ledger quill")
	s.run("harbor pay --ledger quill --from alice --to bob --amount 1")
}

func TestAMovedHomeThatNobodyCanVouchForWaitsForItsOperator(t *testing.T) {
	const pay = "harbor pay --ledger provider --from north --to north --amount 1"
	north := found(t, "north")[0]
	running := north.start("harbor validator run")
	north.awaitWork("")
	require.NoError(t, running.stop(syscall.SIGTERM))

	north.sh("mv home original; cp -a original home")
	running = north.start("harbor validator run")
	north.awaitDoubt()
	require.Contains(t, running.output(), "is a copy")
	require.Contains(t, north.run("harbor validator moved"), "provider")
	north.awaitWork("")
	north.run(pay)
	require.NoError(t, running.stop(syscall.SIGTERM))

	north.sh("rm -r home/signed")
	require.Contains(t, north.run("harbor validator moved"), "nothing has changed")
	north.start("harbor validator run")
	north.awaitDoubt()
	north.refused("harbor validator moved --forget quill", "runs no ledger")
	north.run("harbor validator moved --forget provider")
	north.awaitWork("")
	north.run(pay)

	north.refused("harbor validator abandon provider 1", "has passed block 1")
	north.refused("harbor validator abandon provider 1000000", "not waiting")
	north.run("harbor validator hold --ledger provider")
	height := signed.Inspect(north.home, chain.ProviderID).Position.Height
	north.run(fmt.Sprint("harbor validator abandon provider ", height))
	require.Equal(t, height, signed.Inspect(north.home, chain.ProviderID).Abandoned)
	north.run("harbor validator release --ledger provider")
	north.awaitWork("")
	north.run(pay)
}

func TestBlocksThatAnotherLedgerHasReadAreGivenUpOnlyByForce(t *testing.T) {
	s := devnetShell(t)
	s.run(smallDevnet + " --validators 1 --set block_interval=200ms --detach")
	v0 := devnet.ValidatorHome(s.home, "v0")
	for _, c := range []struct{ ledger, folder, reader string }{{"provider", "0-provider", "quill"}, {"quill", "1-quill", "provider"}} {
		s.run(fmt.Sprintf("harbor transfer send --ledger %s --to-ledger %s --from alice --to bob --amount 5 --wait", c.ledger, c.reader))
		s.run("harbor validator hold --ledger " + c.ledger)
		s.sh(fmt.Sprintf("mv %q kept", v0.Path("data", c.folder)))
		s.refused("harbor validator moved --forget "+c.ledger, c.reader+" has already read further")
		s.sh(fmt.Sprintf("rm -rf %[1]q; mv kept %[1]q", v0.Path("data", c.folder)))
		s.run("harbor validator release")
		s.awaitWork("v0")
	}
	s.run("harbor validator hold")
	s.refused("harbor validator moved --forget provider", "quill cannot be asked")
	s.refused("harbor validator moved --forget quill", "provider cannot be asked")
	abandon := fmt.Sprint("harbor validator abandon provider ", signed.Inspect(v0, chain.ProviderID).Position.Height)
	s.refused(abandon, "quill cannot be asked")
	s.run(abandon + " --force")
}

func TestAReplacedSignerAsksTheConsumersThatItHasNotMet(t *testing.T) {
	s := devnetShell(t)
	s.run(smallDevnet + " --validators 1 --signers --set block_interval=200ms --detach")
	s.run("harbor transfer send --ledger provider --to-ledger quill --from alice --to bob --amount 5 --wait")
	// What a replaced signer has, once a host has connected for the provider alone.
	replaced := newShell(t)
	s.sh(fmt.Sprintf("mkdir -p %[2]q/signed/0 %[2]q/genesis; cd %[1]q; cp -RLp signer.toml profile.json signing %[2]q; cp genesis/0.json %[2]q/genesis",
		devnet.SignerHome(s.home, "v0"), replaced.home))
	s.run("harbor validator hold --ledger quill")
	replaced.refused("harbor signer moved --forget provider", "quill cannot be asked")
	s.run("harbor validator release")
	eventually(t, "quill is asked, and has read nothing that is lost", func() bool {
		_, err := replaced.try("harbor signer moved --forget provider")
		return err == nil
	})
	s.run("harbor validator hold")
	replaced.refused("harbor signer moved --forget provider", "has not met cannot be asked")
}

func TestAValidatorThatMissedALaunchDoesNotForgetTheProviderWhileNobodyAnswers(t *testing.T) {
	s := devnetShell(t)
	s.run(smallDevnet + " --validators 1 --set block_interval=200ms --detach")
	s.run("harbor transfer send --ledger provider --to-ledger quill --from alice --to bob --amount 5 --wait")
	s.run("harbor devnet down")
	s.refused("harbor validator moved --forget provider", "quill cannot be asked")
	require.NoError(t, os.Remove(devnet.ValidatorHome(s.home, "v0").Path("genesis", "1.json")))
	s.refused("harbor validator moved --forget provider", "has not met cannot be asked")
}

func TestARunningValidatorThatMissedALaunchDoesNotGoByItsOwnListOfConsumers(t *testing.T) {
	s := devnetShell(t)
	s.run(smallDevnet + " --validators 4 --consumers 0 --set block_interval=200ms --detach")
	s.run("harbor validator hold v3")
	s.run("harbor consumer launch late --app payments --from alice --fund alice=100")
	s.run("harbor transfer send --ledger provider --to-ledger late --from alice --to bob --amount 5 --wait")
	for _, name := range []string{"v0", "v1", "v2"} {
		s.run("harbor validator hold " + name)
	}
	s.run("harbor validator release v3")
	v3 := devnet.ValidatorHome(s.home, "v3")
	require.NoFileExists(t, v3.GenesisPath(1))
	eventually(t, "its node has run its log", func() bool {
		report := s.status("v3").Nodes[0].Report
		return report != nil && report.Height > 0
	})
	s.refused("harbor validator moved v3 --forget provider", "has not met cannot be asked")
	s.refused(fmt.Sprint("harbor validator abandon provider ", signed.Inspect(v3, chain.ProviderID).Position.Height, " v3"), "has not met cannot be asked")
}

func TestTwoHomesThatAreRestoredInPlaceDoNotOutvoteASavedBlock(t *testing.T) {
	hosts := found(t, "north", "south", "east", "west")
	north, south, east, west := hosts[0], hosts[1], hosts[2], hosts[3]
	running := map[*shell]*background{}
	start := func(hosts ...*shell) {
		for _, host := range hosts {
			running[host] = host.start("harbor validator run")
		}
	}
	stop := func(hosts ...*shell) {
		for _, host := range hosts {
			require.NoError(t, running[host].stop(syscall.SIGTERM))
		}
	}
	start(hosts...)
	for _, host := range hosts {
		host.awaitWork("")
	}
	stop(west, south, east)
	south.sh("cp -a home backup")
	east.sh("tar -cf backup.tar home")
	// For all that the two know, those copies have signed with west. The backups do not hold this word.
	south.run("harbor validator moved")
	east.run("harbor validator moved")

	start(south, east)
	south.awaitWork("")
	saved := ask[struct {
		ID     string
		Height uint64
	}](north, "harbor pay --ledger provider --from north --to north --amount 1")
	stop(north, south, east)
	south.sh("cp -a backup/. home")
	east.sh("tar -xf backup.tar")

	// These three are a quorum, and none of them has the payment's block.
	start(south, east, west)
	require.Less(t, south.awaitDoubt().Report.Height, saved.Height)
	require.Less(t, east.awaitDoubt().Report.Height, saved.Height)
	start(north)
	for _, host := range hosts {
		eventually(t, "it signs again", func() bool { _, err := host.try("harbor validator status --wait 1s"); return err == nil })
	}
	require.Contains(t, west.run("harbor tx show --ledger provider --node "+west.status("").Nodes[0].API+" "+saved.ID), "succeeded")
}

func TestADevnetThatWasCopiedWholeStarts(t *testing.T) {
	s := devnetShell(t)
	s.run(smallDevnet + " --validators 2 --set block_interval=200ms --detach")
	s.run("harbor devnet down")
	s.sh("mv home original; cp -a original home")
	s.run("harbor devnet up --detach")
	s.run("harbor pay --ledger quill --from alice --to bob --amount 1")
}
