package main

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/client"
	"harbor/internal/host/devnet/devnettest"
	"harbor/internal/host/home"
)

// The first of four validators: those who found the devnet, and those on standby.
const founders, heirs = 0, 4

const leave = "harbor stake undelegate --from v%[1]d --validator v%[1]d --amount 1000000"

func devnetWithHeirs(t *testing.T) *shell {
	user := newShell(t)
	devnettest.DownAtEnd(t, user.home)
	user.run("harbor devnet up --detach --standby 4 --consumers 1 --accounts 0 --set block_interval=100ms " +
		"--set unbonding_period=8s --set trust_period=8s --set maturity_period=1s")
	return user
}

// each runs a line for each of four validators.
func (s *shell) each(first int, format string) {
	for i := first; i < first+4; i++ {
		s.run(fmt.Sprintf(format, i))
	}
}

func (s *shell) wipeUntilItSigns(validator string) {
	s.run("harbor-lab fault wipe --validator " + validator)
	s.run("harbor-lab fault restart --validator " + validator)
	eventually(s.t, validator+" signs on both ledgers", func() bool {
		status, _ := s.try("harbor validator status --json --home " + s.home.Path("devnet", validator))
		return len(regexp.MustCompile(`"signing": ?true`).FindAllString(status, -1)) == 2
	})
}

// keepReceipt has alice pay bob on quill, and returns the file of the receipt.
func (s *shell) keepReceipt(amount int) (path string) {
	path = filepath.Join(s.dir, fmt.Sprintf("receipt-%d.json", amount))
	eventually(s.t, "a payment is saved", func() bool {
		receipt, err := s.try(fmt.Sprintf("harbor pay --ledger quill --from alice --to bob --amount %d --json", amount))
		return err == nil && home.WriteFile(path, []byte(receipt)) == nil
	})
	return path
}

// follow starts a follower, and returns the URL of its API.
func (s *shell) follow(ledger string) (url string) {
	follower := s.start("harbor node run --ledger " + ledger)
	eventually(s.t, "the follower starts", func() bool {
		url = regexp.MustCompile(`http://127[0-9.:]+`).FindString(follower.output())
		return url != ""
	})
	return url
}

func TestFoundersWhoHaveBeenPaidMisleadNobodyWithTheirBackups(t *testing.T) {
	user := devnetWithHeirs(t)
	genuine := user.keepReceipt(1)
	user.run("harbor devnet down")
	accomplice := newShell(t)
	require.NoError(t, exec.Command("cp", "-a", string(user.home), string(accomplice.home)).Run())
	user.run("harbor devnet up --detach")
	user.each(founders, leave)
	eventually(t, "the founders are paid", func() bool {
		return len(ask[struct{ Withdrawals []any }](user, "harbor stake show v3").Withdrawals) == 0
	})
	user.each(founders, "harbor-lab fault kill --validator v%d")
	user.keepReceipt(2)
	user.run("harbor network export network.json")
	newcomer := newShell(t)
	newcomer.run("harbor network join " + filepath.Join(user.dir, "network.json"))
	require.NoError(t, exec.Command("cp", "-a", user.home.States(), newcomer.home.States()).Run())

	for i := range 4 {
		accomplice.run(fmt.Sprint("harbor validator moved v", i))
		accomplice.start("harbor validator run --home " + accomplice.home.Path("devnet", fmt.Sprint("v", i)))
	}
	require.NoError(t, accomplice.home.EditProfile(func(p *client.Profile) { p.Providers, p.Published = p.Providers[:4], nil }))
	forged := accomplice.keepReceipt(1_000_000)
	newcomer.refused("harbor receipt verify "+forged, "does not verify")
	newcomer.run("harbor receipt verify " + genuine)

	// At first the followers can reach only the fork.
	urls := map[string]string{}
	user.each(heirs, "harbor-lab fault pause --validator v%d --ledger quill")
	urls["quill"] = newcomer.follow("quill")
	user.each(heirs, "harbor-lab fault pause --validator v%d --ledger provider")
	urls["provider"] = newcomer.follow("provider")
	for end := time.Now().Add(4 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		for ledger, url := range urls {
			require.Empty(t, get(url+"/readyz"), "the follower of %s calls itself caught up on the fork", ledger)
		}
	}
	user.each(heirs, "harbor-lab fault resume --validator v%d")
	for ledger, url := range urls {
		eventually(t, "the follower of "+ledger+" catches up", func() bool { return get(url+"/readyz") != "" })
	}
	balance := "harbor balance --ledger quill " + ask[struct{ Address string }](user, "harbor keys show bob").Address
	require.Equal(t, ask[struct{ Balance uint64 }](user, balance), ask[struct{ Balance uint64 }](newcomer, balance+" --node "+urls["quill"]))

	user.wipeUntilItSigns("v4")
	// Without v5, a payment needs v4's vote.
	user.run("harbor-lab fault kill --validator v5")
	user.keepReceipt(3)
}

func TestAHaltedConsumerResumesOnItsOldSetAfterRestartsAndAWipe(t *testing.T) {
	user := devnetWithHeirs(t)
	receipt := user.keepReceipt(1)
	user.run("harbor-lab fault relay-stop --ledger quill")
	user.each(founders, leave)
	for i := range 8 {
		eventually(t, "a validator's checkpoint has the heirs", func() bool {
			profile, err := home.Home(user.home.Path("devnet", fmt.Sprint("v", i))).Profile()
			return err == nil && profile.Checkpoint.Set.Members()[0].Name == "v4"
		})
	}
	eventually(t, "quill halts", func() bool { return strings.Contains(user.run("harbor status"), "halted") })
	user.each(founders, "harbor-lab fault restart --validator v%d --ledger quill")
	user.run("harbor-lab fault wipe --validator v4 --ledger quill")
	user.run("harbor-lab fault restart --validator v4 --ledger quill")
	user.run("harbor receipt verify " + receipt)
	user.run("harbor-lab fault relay-start --ledger quill")
	user.keepReceipt(2)
}
