package usertest

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheCommandsForItemsReadALedgerThatRunsThemAsAModule(t *testing.T) {
	t.Parallel()
	sh := startDevnet(t, "--validators 1 --consumers 0 --set block_interval=300ms")
	module := filepath.Join(t.TempDir(), "items.wasm")
	sh.run("app build ../../internal/sandbox/testdata/items -o", module)
	sh.run("consumer launch game --from alice --fund alice=100 --wait 0 --module", module)
	sh.awaitRunning("game")
	sh.run("item mint --ledger game --from alice --item 7 --to bob --attribute kind=sword")
	require.Regexp(t, `7 +bob +alice +- +kind=sword`, sh.run("item show --ledger game --item 7"))
	require.Len(t, sh.json("item list bob --ledger game")["items"], 1)
	sh.refuse("`harbor item list` shows", "item show --ledger game --item 8")
	sh.refuse("`harbor app show` lists", "loan show bob --ledger game")
}
