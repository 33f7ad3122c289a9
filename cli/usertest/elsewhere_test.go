package usertest

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/host/devnet"
)

func TestAPaymentIsNotCalledExpiredWhereItsLedgerCouldNotBeChecked(t *testing.T) {
	t.Parallel()
	sh := startDevnet(t, "--validators 1 --consumers 2")
	signed := sh.run("pay --ledger tessel --from alice --to bob --amount 25 --sign-only --expires-in 8s")
	show := "tx show --ledger quill " + sh.json("tx send", sh.file(signed))["id"].(string)
	sh.refuse("appears twice", "tx send", sh.file(strings.Replace(signed, "{", `{"ledger":"quill",`, 1)))
	sh.refuse("--after is empty", "pay --ledger quill --from alice --to bob --amount 25 --after", "")
	sh.newAccount("stranger")
	sh.refuse("if this file was sent before", "tx send", sh.file(sh.run("pay --ledger quill --from stranger --to bob --amount 1 --sign-only")))
	sh.await("quill has outlived the payment", func() bool {
		_, failure, _ := sh.try(show)
		return strings.Contains(failure, "saved on tessel")
	})

	control := devnet.Control(sh.home, "v0")
	require.NoError(t, control.Hold(t.Context(), "tessel"))
	sh.await("tessel alone is named as unchecked", func() bool { return strings.Contains(sh.run("--json "+show), `"unchecked_ledger_ids":[2]`) })
	require.NoError(t, control.Hold(t.Context(), "provider"))
	sh.refuse("cannot be checked without the provider", show)
}
