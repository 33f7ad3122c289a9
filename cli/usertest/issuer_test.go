package usertest

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnIssuerFollowsTheManual(t *testing.T) {
	t.Parallel()
	sh := startDevnet(t, "--consumers 2 --set block_interval=200ms")
	const launch = "consumer launch bad --app payments --from alice "
	sh.refuse("need --issuer", launch+"--cap 5")
	sh.refuse("more than the cap", launch+"--issuer alice --cap 5 --fund alice=6")
	sh.refuse("letters", launch+"--issuer alice --symbol U$D")

	manual, err := os.ReadFile("../../docs/currencies.md")
	require.NoError(t, err)
	var printed strings.Builder
	for _, command := range regexp.MustCompile(`(?m)^harbor (.*)`).FindAllStringSubmatch(string(manual), -1) {
		printed.WriteString(sh.run(command[1]))
	}
	require.Contains(t, printed.String(), "48,750 (487.50 USD)")
	require.Contains(t, sh.run("events --ledger usd --account bob"), "mint 50,000 to bob")
	require.Subset(t, sh.deposits("--ledger usd --account bob")[0]["deposit"], object{"amount": 50000.0})
	sh.refuse("only the currency's issuer", "asset mint --ledger usd --from bob --to bob --amount 1")
	sh.refuse("has not allowed it", "transfer send --ledger usd --to-ledger tessel --from bob --to bob --amount 1")

	sh.run("asset freeze --ledger usd --from alice --account bob")
	sh.await("the freeze has arrived", func() bool { return strings.HasPrefix(sh.run("asset frozen --ledger tessel --asset usd"), "bob") })
	sh.refuse("has frozen", "pay --ledger usd --from bob --to carol --amount 1")
	sh.refuse("has frozen", "pay --ledger tessel --asset usd --from bob --to carol --amount 1")
}
