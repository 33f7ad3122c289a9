package transfer_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/ledger/ledgertest"
)

func TestAFloodOfRefusedArrivalsLeavesTheExitOpen(t *testing.T) {
	t.Parallel()
	n := ledgertest.New(t, ledgertest.Config{Consumers: []string{"victim", "a", "b", "c"}, Application: picky})
	n.Step()
	victim := n.Consumer("victim")
	for range 12 {
		for _, origin := range n.Consumers[1:] {
			refused := app.Remittance{Ledger: victim.ID(), To: escrow, Asset: origin.ID(), Amount: 1, Memo: strings.Repeat("m", chain.MaxTransferMemo)}
			for range 2000 / chain.MaxOperations {
				origin.Send("alice", slices.Repeat([]chain.Operation{app.SendTransfer.With(refused)}, chain.MaxOperations)...)
			}
		}
		own := victim.Send("bob", remit(n.Provider, victim.ID(), 1, ""))
		n.Step()
		require.Empty(t, own.Failure)
		victim.Read(app.Namespace, func(v *app.View) {
			require.Less(t, v.Port().Sent-v.Port().Confirmed, uint64(app.ExitRoom/8), "transfers in the exit")
		})
	}
	victim.Read(app.Namespace, func(v *app.View) { require.Greater(t, v.Port().Received, uint64(10_000)) })
}
