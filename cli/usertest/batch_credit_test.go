package usertest

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFeeCreditPaysABatchsFeesAndNoRow(t *testing.T) {
	t.Parallel()
	sh := startDevnet(t, "--validators 1 --consumers 0 --set block_interval=300ms")
	sh.newAccount("erin")
	sh.run("consumer launch mint --app payments --from alice --fund alice=1000 --fund erin=30 --fee 1")
	sh.run("sponsor add --ledger mint --from alice --to erin --amount 10")
	const pay = "pay --ledger mint --from erin --batch"
	require.EqualValues(sh, 2, sh.json(pay, sh.file("bob,10\ncarol,20\n"))["paid"])
	sh.refuse("need 1 with their fees", pay, sh.file("bob,1\n"))
}

func TestABatchDropsNoMemoInSilence(t *testing.T) {
	t.Parallel()
	sh := startDevnet(t, "--validators 1 --consumers 0")
	const pay = "pay --ledger provider --from alice --memo may --batch"
	for _, title := range []string{"memo", "Payment Memo", "depositMemo", "memo_id", "Destination tag", "memoValue", "Mémo", "Dest. tag", "Tag"} {
		sh.refuse("row 3 has the memo", pay, sh.file("account,amount,"+title+"\nbob,10,\ncarol,20,customer seven\n"))
	}
	sh.refuse(`row 2 has the memo "7"`, pay, sh.file("account,amount,memo,deposit tag\nbob,10,may,7\n"))
	require.EqualValues(sh, 2, sh.json(pay, sh.file("account,amount,memo,memorandum\nbob,10,,a\ncarol,20,may,b\n"))["paid"])
}
