package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/host/devnet"
	"harbor/internal/host/signed"
	"harbor/internal/host/signingkeys"
)

func TestAKeyIsWrittenBackBeforeItsValidatorRegisters(t *testing.T) {
	office := devnetShell(t)
	office.run(smallDevnet + " --validators 1 --consumers 0 --set block_interval=200ms --detach")
	var ports devnet.Reservation
	t.Cleanup(ports.Release)
	host := newShell(t)
	free, err := ports.Choose(host.home, 1)
	require.NoError(t, err)
	network := filepath.Join(host.dir, "network.json")
	office.run("harbor network export " + network)
	host.run("harbor network join " + network)
	host.run(fmt.Sprintf("harbor validator init newcomer --address %v --api %v", free[0].Peer, free[0].API))
	host.start("harbor validator run")
	host.awaitWork("")

	path := host.home.Path("signing", "1.key")
	key := readText(path)
	require.NoError(t, os.Remove(path))
	host.run("harbor validator restart")
	require.Equal(t, key, readText(path))
}

func TestALostKeyIsNotReplacedWhileALedgerWaitsForIt(t *testing.T) {
	hosts := found(t, "north", "south")
	north := hosts[0]
	running := north.start("harbor validator run")
	hosts[1].start("harbor validator run")
	north.awaitWork("")
	north.run("harbor pay --ledger provider --from north --to north --amount 1")

	// The old host still signs, so blocks come.
	spare := newShell(t)
	spare.run("harbor network join " + filepath.Join(north.dir, "network.json"))
	operator := ask[provider.Founder](north, "harbor validator record").Operator
	spare.run(fmt.Sprint("harbor validator init north --address 127.0.0.1:1000 --api 127.0.0.1:1100 --operator ", operator))
	spare.refused("harbor validator rotate-key --prepare", "the published key")
	require.NoFileExists(t, spare.home.Path("signing", "2.key"))
	record := filepath.Join(north.dir, "spare.json")
	require.NoError(t, os.WriteFile(record, []byte(spare.run("harbor validator record")), 0o600))
	signing := north.start("harbor validator rotate-key --sign-only --record " + record)
	north.refused("harbor validator rotate-key --record "+record, "the published key")
	require.True(t, signing.saysBeforeItEnds(t, "the record does not show"))
	spare.run("harbor validator rotate-key --prepare --force")
	require.FileExists(t, spare.home.Path("signing", "2.key"))

	// The old host has stopped, and so has the ledger.
	require.NoError(t, running.stop(syscall.SIGTERM))
	flipKey(t, north.home.Path("signing", "1.key"))
	north.refused("harbor validator rotate-key --prepare", "the published key")
	require.NoFileExists(t, north.home.Path("signing", "2.key"))
	north.run("harbor validator rotate-key --prepare --force")
	require.FileExists(t, north.home.Path("signing", "2.key"))
}

func TestANodeStartsAfterALossAndWritesNothingBesideItsKeys(t *testing.T) {
	s := devnetShell(t)
	s.run(smallDevnet + " --set block_interval=200ms --detach")
	s.awaitWork("v1")
	s.run("harbor devnet down")
	h := devnet.ValidatorHome(s.home, "v1")
	require.NoError(t, os.RemoveAll(h.Path("data")))
	s.run("harbor devnet up --detach")
	s.awaitWork("v1")
	files, err := os.ReadDir(h.Path("signing"))
	require.NoError(t, err)
	require.Len(t, files, 1, "the keys may be on a read-only volume")
}

func TestAHeldNodeIsNotGivenAProgramThatLacksItsRules(t *testing.T) {
	s := devnetShell(t)
	s.run(smallDevnet + " --validators 1 --set block_interval=200ms --detach")
	eventually(t, "quill is on the newest rules", func() bool {
		report := s.status("v0").Nodes[1].Report
		return report != nil && report.Rules > 3
	})
	s.run("harbor pay --ledger quill --from alice --to bob --amount 1")
	older, started := filepath.Join(s.dir, "older"), filepath.Join(s.dir, "started")
	script := fmt.Sprintf("#!/bin/sh\n[ \"$1\" = version ] || touch %q\necho '{\"rules\":3,\"signer\":1,\"applications\":{\"payments\":9}}'\n", started)
	require.NoError(t, os.WriteFile(older, []byte(script), 0o700))

	s.run("harbor validator hold --ledger quill")
	s.nameProgram(older)
	s.refused("harbor validator restart --ledger provider", "lacks version")

	// One that is installed after the restart is checked as its node starts.
	link := filepath.Join(s.dir, "link")
	s.nameProgram(link)
	s.run("harbor validator restart --ledger provider")
	repoint(t, link, older)
	s.refused("harbor validator release", "lacks version")

	// So is one that has taken the place of a program that was found fit, or of a deleted release behind the link.
	newer := filepath.Join(s.dir, "newer")
	for _, goBack := range []func() error{
		func() error { return os.WriteFile(newer, []byte(script), 0o700) },
		func() error { repoint(t, link, older); return os.Remove(newer) },
	} {
		s.run("harbor validator hold --ledger quill")
		require.NoError(t, os.WriteFile(newer, []byte(strings.Replace(script, `"rules":3`, `"rules":99`, 1)), 0o700))
		repoint(t, link, newer)
		s.run("harbor validator restart --ledger provider")
		require.NoError(t, goBack())
		s.refused("harbor validator release", "lacks version")
	}
	require.NoFileExists(t, started)
}

func TestTheProgramThatWasCheckedIsTheOneThatStarts(t *testing.T) {
	s := devnetShell(t)
	s.run(smallDevnet + " --validators 1 --set block_interval=200ms --detach")
	eventually(t, "quill is on the newest rules", func() bool {
		report := s.status("v0").Nodes[1].Report
		return report != nil && report.Rules > 3
	})
	s.run("harbor pay --ledger quill --from alice --to bob --amount 1")
	s.run("harbor validator hold --ledger quill")
	installed, next, started := filepath.Join(s.dir, "installed"), filepath.Join(s.dir, "next"), filepath.Join(s.dir, "started")
	// The program installs the next one, if there is one, as it gives its rules. Like a node of any release, it does
	// nothing before its first order.
	write := func(path string, rules int) {
		script := fmt.Sprintf("#!/bin/sh\n[ \"$1\" = version ] || { read -r order && echo %[1]d >> %[2]q; exit 1; }\n[ ! -e %[3]q ] || mv %[3]q %[4]q\n"+
			"echo '{\"rules\":%[1]d,\"signer\":1,\"applications\":{\"payments\":9}}'\n", rules, started, next, installed)
		require.NoError(t, os.WriteFile(path, []byte(script), 0o700))
	}
	write(installed, 99)
	s.nameProgram(installed)
	s.run("harbor validator restart --ledger provider")
	write(next, 3)
	s.refused("harbor validator release", "lacks version")
	fit := filepath.Join(s.dir, "fit")
	write(fit, 99)
	require.NoError(t, os.Rename(fit, installed))
	s.start("harbor validator release")
	eventually(t, "a program has started", func() bool { return readText(started) != "" })
	require.NotContains(t, readText(started), "3")
}

func TestALedgerThatIsNewerThanTheBackupCountsAsLostToo(t *testing.T) {
	t.Run("with no data folder", func(t *testing.T) { countsAsLost(t, false) })
	t.Run("with an emptied one", func(t *testing.T) { countsAsLost(t, true) })
}

func countsAsLost(t *testing.T, folderStays bool) {
	s := devnetShell(t)
	s.run(smallDevnet + " --set block_interval=200ms --detach")
	s.awaitWork("v1")
	s.run("harbor devnet down")
	h := devnet.ValidatorHome(s.home, "v1")
	require.NoError(t, os.RemoveAll(h.Path("data")))
	if folderStays {
		require.NoError(t, os.MkdirAll(h.Path("data", "1-quill"), 0o700))
	}
	require.NoError(t, os.Remove(h.GenesisPath(1)))
	s.sh(fmt.Sprintf("cd %q; mv signed original; mkdir signed; cp -a original/0 signed", h))
	s.run("harbor devnet up --detach")
	s.awaitWork("v1")
	losses := func() int {
		return strings.Count(readText(devnet.LogPath(s.home, "v1")), "signs only once the other validators have answered")
	}
	require.Equal(t, 2, losses())

	// One that launches after the recovery has never run here.
	eventually(t, "the provider's node has recovered", func() bool { return !signed.Inspect(h, chain.ProviderID).Lost })
	s.run("harbor consumer launch arena --app items --from alice --fund alice=1")
	s.awaitWork("v1")
	require.Equal(t, 2, losses())
}

func TestARetriedRestartStopsAtTheNodeThatItLeftIdle(t *testing.T) {
	s := devnetShell(t)
	s.run(smallDevnet + " --validators 1 --set block_interval=200ms --detach")
	s.run("harbor consumer launch arena --app items --from alice --fund alice=1")
	s.awaitWork("v0")
	later := s.status("v0").Nodes[2].PID

	// Quill's node starts without the blocks that it has signed, so it runs and never signs.
	program, folder := filepath.Join(s.dir, "forgetful"), devnet.ValidatorHome(s.home, "v0").Path("data", "1-quill")
	script := fmt.Sprintf("#!/bin/sh\n[ \"$1\" = version ] || rm -rf %q\nexec %q \"$@\"\n", folder, filepath.Join(bin, "harbor"))
	require.NoError(t, os.WriteFile(program, []byte(script), 0o700))
	s.nameProgram(program)
	for range 2 {
		s.refused("harbor validator restart", "later ones were left running")
	}
	output, _ := s.try("harbor validator status --json")
	require.Regexp(t, fmt.Sprintf(`"pid":%d\b`, later), output)
}

func TestOnlyAPreparedKeyIsSignedForOffline(t *testing.T) {
	north := found(t, "north")[0]
	record := filepath.Join(north.dir, "north.json")
	sign := "harbor validator rotate-key --sign-only --record " + record
	require.NoError(t, os.WriteFile(record, []byte(north.run("harbor validator record")), 0o600))
	north.refused(sign, "rotate-key --prepare")
	north.run(sign + " --force")

	require.NoError(t, signingkeys.Add(north.home, chain.NewPrivateKey()))
	require.NoError(t, os.WriteFile(record, []byte(north.run("harbor validator record")), 0o600))
	north.run(sign)
}
