package usertest

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/genesis/firststate"
	"harbor/internal/host/devnet"
	"harbor/internal/host/supervisor"
	"harbor/internal/storage/disk"
	"harbor/internal/storage/snapshot"
)

func (sh shell) awaitRunning(ledger string) {
	sh.await(ledger+" runs", func() bool { return sh.status(ledger)["state"] == "running" })
}

// awaitLastStates returns once each validator has its own copy of ledger 1, which is retired.
func (sh shell) awaitLastStates(validators ...string) {
	for _, validator := range validators {
		sh.await(validator+" has kept the last state", func() bool {
			_, err := os.Stat(devnet.ValidatorHome(sh.home, validator).Path("retired", "1.snapshot"))
			return err == nil
		})
	}
}

// relabel returns a file with the state of one export, which claims to be from the block of another.
func (sh shell) relabel(export, as string) string {
	tree, err := disk.Read(export, firststate.Load)
	require.NoError(sh, err)
	label, err := disk.Read(as, snapshot.Open)
	require.NoError(sh, err)
	var file strings.Builder
	require.NoError(sh, snapshot.Write(&file, tree.Pin(), label.Note()))
	return sh.file(file.String())
}

func TestASuccessorLacksNothingThatAnApproversOwnNodeHeld(t *testing.T) {
	t.Parallel()
	sh := startDevnet(t, "--consumers 1 --set block_interval=200ms --set trust_period=20s --set maturity_period=1s")
	stale, last := filepath.Join(t.TempDir(), "stale"), filepath.Join(t.TempDir(), "last")
	sh.run("transfer send --ledger provider --to-ledger quill --from alice --to carol --amount 5 --wait")
	// The provider reads nothing more, so only the validators' own nodes know of the payment.
	stop := sh.relayOnlyToQuill()
	sh.run("consumer export quill --out", stale)
	sh.run("pay --ledger quill --from alice --to bob --amount 777")
	stop()
	owed := sh.balance("bob", "quill")
	sh.retire("quill")
	sh.awaitLastStates("v0", "v1", "v2", "v3")
	sh.awaitEnd("quill")
	sh.control(supervisor.Control.Hold, "quill")

	const launch, approve = "consumer launch heir --app payments --from alice --wait 0 ", "consumer approve --takes-over quill "
	sh.refuse("would undo saved transactions", launch+"--state", stale)

	operator := shell{t, devnet.ValidatorHome(sh.home, "v0")}
	require.Equal(t, true, operator.json("consumer export quill --out", last)["final"], "the closings outlast the nodes")
	forged := sh.relabel(stale, last)
	sh.run(launch+"--deposit 1 --state", forged)
	sh.refuse("would undo saved transactions", approve+"2 --from v0")
	sh.refuse("would undo saved transactions", approve+"2 --from v0 --state", forged)

	sh.run(launch+"--deposit 3 --state", last)
	sh.vote(approve + "3")
	sh.awaitRunning("heir")
	require.Equal(t, owed, sh.balance("bob", "heir"))
}

func TestASuccessorOfAnySizeKeepsItsApplicationsVersion(t *testing.T) {
	t.Parallel()
	sh := startDevnet(t, "--consumers 0"+briefPeriods)
	path, payees := filepath.Join(t.TempDir(), "state"), new(strings.Builder)
	for i := range 4000 {
		fmt.Fprintf(payees, "%v,1\n", accountNumber(i))
	}
	sh.run("consumer launch crowd --app payments --from alice --fund-file", sh.file(payees.String()))
	sh.run("consumer launch throng --app payments --from alice --fund bob=9 --fund-file", sh.file(payees.String()))
	sh.run("consumer export crowd --out", path+"early")
	sh.run("consumer launch first --app tally --version 1 --from alice --fund alice=5")
	sh.run("consumer launch second --app tally --from alice --fund alice=5")
	sh.run("transfer send --ledger provider --to-ledger second --from alice --to carol --amount 5 --wait")
	sh.vote("consumer retire first")
	sh.vote("consumer retire second")
	sh.vote("consumer retire throng")
	sh.retire("crowd")
	require.NoError(t, os.WriteFile(sh.home.Path("small-first-states"), nil, 0o600))
	sh.run("devnet down")
	sh.run("devnet up --detach")

	sh.run("consumer export first --out", path+"1")
	sh.run("consumer launch copy --app tally --from alice --copy --state", path+"1")
	require.Subset(t, sh.json("consumer show copy")["terms"], object{"version": 1.0}, "no vote has raised it")

	sh.run("consumer export second --out", path+"2")
	sh.refuse("a successor starts with the funds", "consumer launch richer --app tally --from alice --fund bob=5 --wait 0 --state", path+"2")
	sh.run("consumer launch older --app tally --version 1 --from alice --wait 0 --state", path+"2")
	sh.refuse("would go back to version 1", "consumer approve older --takes-over second --from v0")

	sh.run("consumer export crowd --out", path)
	sh.run("consumer launch twin --app payments --from alice --wait 0 --fund bob=7 --copy --state", path)
	sh.refuse("get the file from its launcher", "consumer approve twin --from v0")
	sh.refuse("is not the first state of twin", "consumer approve twin --from v0 --state", path)
	sh.vote("consumer approve twin --state " + sh.home.Path("launches", "twin.state"))
	sh.awaitRunning("twin")
	require.EqualValues(t, 7, sh.balance("bob", "twin"))
	require.EqualValues(t, 1, sh.balance(accountNumber(3999).String(), "twin"))

	sh.run("consumer launch heir --app payments --from alice --wait 0 --state", path)
	sh.vote("consumer approve heir --takes-over crowd")
	sh.awaitRunning("heir")
	require.EqualValues(t, 1, sh.balance(accountNumber(3999).String(), "heir"))
	sh.refuse("has been taken over by heir", "consumer launch crowd --app payments --from alice --state", path+"early")

	// Approvals that are signed offline hand over nothing.
	const launch = "consumer launch scion --app payments --from alice --wait 0 --state"
	sh.run("consumer export throng --out", path+"3")
	sh.run(launch, path+"3")
	for i := range 3 {
		sh.run("tx send", sh.file(sh.run("--json consumer approve scion --takes-over throng --sign-only --from", devnet.Name(i))))
	}
	sh.run(launch, path+"3")
	sh.awaitRunning("scion")
	require.EqualValues(t, 9, sh.balance("bob", "scion"))
}

func accountNumber(number int) chain.Address {
	return chain.KeyFromSeed([32]byte{1, byte(number), byte(number >> 8)}).Address()
}
