package usertest

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestADelegatorEarnsAConsumersFeesAndTakesThemThere(t *testing.T) {
	t.Parallel()
	sh := startDevnet(t, "--consumers 1")
	sh.run("stake delegate --from carol --validator v1 --amount 4000000")
	require.Empty(t, sh.json("stake rewards carol").list("rewards"))
	sh.refuse("has not earned a whole unit", "stake claim --from carol")

	require.Equal(t, "10%", sh.json("validator show v1")["commission"])
	sh.refuse("not a percentage", "validator update v1 --commission 0.05")
	sh.refuse("not the validator's operator", "validator update v1 --commission 5% --from carol")
	sh.run("validator update v1 --commission 5%")
	require.Contains(t, sh.run("validator update --from v1 --commission 20%"), "will rise from 5% to 20%")
	require.Subset(t, sh.json("validator list").named("validators", "v1"), object{"commission": "5%", "commission_rising_to": "20%"})

	sh.vote("consumer upgrade quill --fee 8000")
	sh.await("quill charges the fee", func() bool {
		before := sh.balance("alice", "quill").(float64)
		sh.run("pay --ledger quill --from alice --to bob --amount 1 --max-fee 8000")
		return sh.balance("alice", "quill") == before-8001
	})
	// Carol has half of all stake, and v1 keeps 5%.
	sh.await("the fee is shared out", func() bool {
		rewards := sh.json("stake rewards carol").list("rewards")
		return len(rewards) == 1 && rewards[0]["asset"] == "quill" && rewards[0]["amount"] == 3800.0
	})
	require.EqualValues(t, 950+250, sh.json("stake rewards v1").list("rewards")[0]["amount"])
	require.Contains(t, sh.run("stake claim --from carol"), "Claimed 3,800 of quill")
	require.Empty(t, sh.json("stake rewards carol").list("rewards"))

	before := sh.balance("carol", "quill").(float64)
	sh.run("transfer send --ledger provider --to-ledger quill --asset quill --from carol --to carol --amount 3800 --wait")
	require.Equal(t, before+3800, sh.balance("carol", "quill"))
}
