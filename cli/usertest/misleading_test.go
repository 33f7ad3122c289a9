package usertest

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCommandsSayWhatTheyDidAndSpendNothingInVain(t *testing.T) {
	t.Parallel()
	sh := startDevnet(t, "--validators 1 --consumers 0 --set block_interval=300ms")
	sh.run("consumer launch usd --app payments --from alice --issuer alice --fee 1 --fund alice=100 --fund bob=100")
	sh.each(map[string]func(shell){
		"a payment whose output fails": func(sh shell) {
			unwritable, err := os.Open(sh.file(""))
			require.NoError(sh, err)
			var failure strings.Builder
			pay := sh.command("pay --ledger provider --from alice --to bob --amount 1")
			pay.Stdout, pay.Stderr = unwritable, &failure
			require.Error(sh, pay.Run())
			require.NoError(sh, unwritable.Close())
			require.Regexp(sh, `transaction [0-9a-f]+ has succeeded`, failure.String())
		},
		"a batch that the issuer has stopped": func(sh shell) {
			batch := "pay --ledger usd --from bob --batch " + sh.file("carol,1\ncarol,2\n")
			sh.run("asset freeze --ledger usd --from alice --account bob")
			sh.refuse("has frozen bob", batch)
			sh.run("asset pause --ledger usd --from alice")
			sh.refuse("has paused", batch)
			require.EqualValues(sh, 100, sh.balance("bob", "usd"))
		},
		"a proposal's payment": func(sh shell) {
			sh.run("account create joint --key alice --key bob --threshold 2 --ledger provider --from alice")
			signed := sh.run("pay --ledger provider --from joint --sign-with bob --to carol --amount 54321 --propose --sign-only --json")
			require.Regexp(sh, `Proposed +pay .*54321`, sh.run("tx inspect", sh.file(signed)))
		},
	})
}
