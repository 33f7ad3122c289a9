package usertest

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/client"
	"harbor/internal/host/devnet"
	"harbor/internal/host/supervisor"
)

func TestADelegatorSeesWhyAWithdrawalWaitsAndWhatASlashTook(t *testing.T) {
	t.Parallel()
	sh := startDevnet(t, "--consumers 1 --set retire_after=30m")
	sh.run("stake delegate --from alice --validator v1 --amount 4000")
	sh.await("quill follows", func() bool { return sh.status("quill").named("validators", "v1")["power"] == 1_004_000.0 })
	evidence := doubleSign(sh, 1)
	sh.run("stake redelegate --from alice --validator v1 --to v2 --amount 1000")
	sh.run("stake undelegate --from alice --validator v1 --amount 1000")
	sh.refuse("less than that staked", "stake undelegate --from alice --validator v1 --amount 2001")

	withdrawal := sh.json("stake show alice").list("withdrawals")[0]
	require.Subset(t, withdrawal, object{"validator": "v1", "amount": 1000.0, "reason": "unbonding_period", "waiting_for": []any{"quill"}})
	for _, field := range []string{"earliest", "latest"} {
		_, err := time.Parse(time.RFC3339, withdrawal[field].(string))
		require.NoError(t, err)
	}
	require.Contains(t, sh.run("stake show alice"), "acknowledged by quill")

	submit := func() string {
		text, err := json.Marshal(evidence)
		require.NoError(t, err)
		return "evidence submit " + sh.file(string(text))
	}
	require.Subset(t, sh.json(submit()), object{"status": "accepted", "validator": "v1"})
	require.Equal(t, "duplicate", sh.json(submit())["status"])
	evidence.Second.Signature[0] ^= 1
	sh.refuse("bad signature", submit())

	sh.await("the slash is collected", func() bool { return sh.json("validator show v1").list("penalties")[0]["settled"] == true })
	offender := sh.json("validator show v1")
	require.Equal(t, "banned", offender["status"])
	require.Len(t, offender["penalties"], 1)
	require.Subset(t, offender.list("penalties")[0], object{
		"offence": "double_sign", "ledger": "quill", "height": float64(evidence.First.Height), "stake": 1_004_000.0, "amount": 50_200.0,
	})
	require.EqualValues(t, 200, sh.json("stake slashes alice").list("slashes")[0]["amount"])
	require.Empty(t, sh.json("stake slashes bob").list("slashes"))
	require.Subset(t, sh.json("stake show alice").list("delegations")[0], object{"validator": "v1", "amount": 1900.0})
	require.Equal(t, "v2", sh.json("validator list").list("validators")[0]["name"])

	evidence.Second.Signature[0] ^= 1
	sh.control(supervisor.Control.Hold, "provider")
	sh.refuse("the evidence cannot be checked", submit())
}

func TestEvidenceOnAGraverStakeRaisesThePenaltyThatIsShown(t *testing.T) {
	t.Parallel()
	sh := startDevnet(t, "--consumers 1")
	submit := func(evidence *chain.Evidence) string {
		text, err := json.Marshal(evidence)
		require.NoError(t, err)
		return "evidence submit " + sh.file(string(text))
	}
	awaitSettled := func(validator string) {
		sh.await("the slash is collected", func() bool { return sh.json("validator show " + validator).list("penalties")[0]["settled"] == true })
	}
	sh.run("stake delegate --from alice --validator v1 --amount 2000")
	sh.run("stake delegate --from alice --validator v2 --amount 600")
	sh.await("quill follows", func() bool { return sh.status("quill").named("validators", "v2")["power"] == 1_000_600.0 })
	lesser, other := doubleSign(sh, 1), doubleSign(sh, 2)
	sh.run("stake delegate --from alice --validator v1 --amount 200000")
	sh.await("quill follows", func() bool { return sh.status("quill").named("validators", "v1")["power"] == 1_202_000.0 })
	graver := doubleSign(sh, 1)

	sh.run(submit(lesser))
	sh.run(submit(other))
	awaitSettled("v2")
	require.Contains(t, sh.run(submit(graver)), "the slash of v1 is raised")
	require.Equal(t, "duplicate", sh.json(submit(graver))["status"])
	awaitSettled("v1")
	penalties := sh.json("validator show v1").list("penalties")
	require.Len(t, penalties, 1)
	require.Subset(t, penalties[0], object{"stake": 1_202_000.0, "amount": 60_100.0, "burned": 60_100.0})
	slashes := sh.json("stake slashes alice").list("slashes")
	require.Equal(t, []any{10_100.0, 30.0}, []any{slashes[0]["amount"], slashes[1]["amount"]})
}

func TestARetiredLedgersDoubleSignersArePunishedByAUserOrByTheRelays(t *testing.T) {
	t.Parallel()
	sh := startDevnet(t, "--consumers 1 --set trust_period=10s --set maturity_period=2s --set unbonding_period=10m")
	sh.await("quill has a block", func() bool { return sh.status("quill")["height"] != 0.0 })
	sh.control(supervisor.Control.PauseRelay, "quill")
	byUser, byRelay := doubleSign(sh, 1), doubleSign(sh, 2)
	c, err := sh.home.Connect(client.Options{})
	require.NoError(t, err)
	defer func() { require.NoError(t, c.Close()) }()
	quill, err := c.Ledger(t.Context(), "quill")
	require.NoError(t, err)
	_, err = quill.Deliver(t.Context(), &chain.Delivery{Evidence: byRelay})
	require.NoError(t, err)
	sh.vote("consumer retire quill")
	sh.await("it is retired", func() bool { return sh.status("quill")["state"] == "retired" })

	text, err := json.Marshal(byUser)
	require.NoError(t, err)
	require.Subset(t, sh.json("evidence submit "+sh.file(string(text))), object{"status": "accepted", "validator": "v1"})
	require.Equal(t, "active", sh.json("validator show v2")["status"])
	sh.control(supervisor.Control.ResumeRelay, "quill")
	sh.await("the outbox is brought", func() bool { return sh.json("validator show v2")["status"] == "banned" })
}

// doubleSign makes evidence against a validator at quill's next height, and shows it to nobody.
func doubleSign(sh shell, validator int) *chain.Evidence {
	plan, err := devnet.Load(sh.home)
	require.NoError(sh, err)
	c, err := sh.home.Connect(client.Options{})
	require.NoError(sh, err)
	defer func() { require.NoError(sh, c.Close()) }()
	quill, err := c.Ledger(sh.Context(), "quill")
	require.NoError(sh, err)
	anchor, err := quill.Header(sh.Context(), 0)
	require.NoError(sh, err)

	vote := func(block byte) chain.Vote {
		position := chain.Position{Height: anchor.Header.Height + 1}
		statement := chain.Statement{Kind: chain.KindCommit, Position: position, Block: chain.Hash{block}}
		return chain.SignVote(quill.Domain(), plan.SigningKey(validator), validator, statement)
	}
	return &chain.Evidence{Ledger: quill.Domain().Ledger, First: vote(1), Second: vote(2), Anchor: &anchor.CertifiedHeader}
}

func TestAJailedValidatorReturnsWhenUnjailed(t *testing.T) {
	t.Parallel()
	sh := startDevnet(t, "--consumers 1 --set downtime_window=15 --set downtime_outcome=jail")
	v3 := devnet.Control(sh.home, "v3")
	require.NoError(t, v3.Hold(t.Context(), "quill"))
	sh.await("its slash is collected", func() bool {
		penalties := sh.json("validator show v3").list("penalties")
		return len(penalties) > 0 && penalties[0]["settled"] == true
	})
	require.Equal(t, "jailed", sh.json("validator show v3")["status"])

	require.NoError(t, v3.Release(t.Context(), "quill"))
	sh.refuse("only the validator's operator", "validator unjail v3 --from v0")
	sh.run("validator unjail v3")
	require.Subset(t, sh.json("validator show v3"), object{"status": "active", "stake": 999_900.0})
}

func TestStatusSucceedsWhateverIsHaltedOrDown(t *testing.T) {
	t.Parallel()
	sh := startDevnet(t, "--consumers 1 --set trust_period=8s --set maturity_period=4s")
	becomes := func(ledger, state string) {
		sh.await(ledger+" is "+state, func() bool { return sh.status(ledger)["state"] == state })
	}
	sh.control(supervisor.Control.Hold, "quill")
	require.Equal(t, "stalled", sh.status("quill")["state"])
	sh.control(supervisor.Control.Release, "quill")
	becomes("quill", "running")
	require.Subset(t, sh.status("quill").list("validators")[0], object{"name": "v0", "power": 1_000_000.0})
	require.Contains(t, sh.status("quill"), "provider_height")
	require.Contains(t, sh.status("quill"), "matured_through")
	node := sh.json("devnet nodes").list("nodes")[0]
	require.Equal(t, node["ledger"], sh.json("status --node", node["api"].(string)).list("ledgers")[0]["name"])

	sh.control(supervisor.Control.Hold, "provider")
	becomes("quill", "halted")
	require.Equal(t, "stalled", sh.status("provider")["state"])
	// For half a maturity period a halted ledger's word is enough.
	sh.await("only the provider can say", func() bool {
		_, _, err := sh.try("balance bob --ledger 1")
		return err != nil
	})
	sh.refuse("ask for ledger 1", "balance bob --ledger quill")
	sh.refuse("halted", "pay --ledger 1 --from alice --to bob --amount 1")
	sh.refuse("may have been undone", "balance bob --ledger 1")

	sh.control(supervisor.Control.Release, "provider")
	becomes("quill", "running")
	require.EqualValues(t, 1_000_000_000, sh.balance("bob", "1"))
	sh.run("devnet down")
	require.Equal(t, "stalled", sh.status("quill")["state"])
	require.Contains(t, sh.run("pay --ledger quill --from alice --to bob --amount 1 --sign-only"), `"transaction"`)
	sh.refuse("network is up", "pay --ledger quill --from alice --to bob --amount 1")
}
