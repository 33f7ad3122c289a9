package transfer_test

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/transfer"
	"harbor/internal/ledger/ledgertest"
)

// pour has a sender offer count transfers of 1 to the next block.
func pour(from *ledgertest.Ledger, sender string, to chain.LedgerID, count int, memo string) (all []*ledgertest.Sent) {
	one := app.SendTransfer.With(app.Remittance{Ledger: to, To: ledgertest.Address("carol"), Asset: from.ID(), Amount: 1, Memo: memo})
	for range count / chain.MaxOperations {
		all = append(all, from.Send(sender, slices.Repeat([]chain.Operation{one}, chain.MaxOperations)...))
	}
	return all
}

func failures(all []*ledgertest.Sent) (count int) {
	for _, sent := range all {
		if sent.Failure != "" {
			count++
		}
	}
	return count
}

func TestEveryLedgerCarriesTwoThousandTransfersASecondFromOneAccount(t *testing.T) {
	w := newWorld(t, 0)
	memo := strings.Repeat("m", chain.MaxTransferMemo)
	var all []*ledgertest.Sent
	for range 12 {
		all = slices.Concat(all, pour(w.quill, "alice", w.tessel.ID(), 2000, memo),
			pour(w.tessel, "alice", chain.ProviderID, 2000, memo), pour(w.Provider, "alice", w.quill.ID(), 2000, memo))
		w.Step()
	}
	w.Run(2 * chain.Second)
	require.Zero(t, failures(all))
	require.Equal(t, []uint64{24_000, 24_000, 24_000},
		[]uint64{holds(w.tessel, "carol", w.quill.ID()), holds(w.Provider, "carol", w.tessel.ID()), holds(w.quill, "carol", chain.ProviderID)})
}

func TestAFloodFailsForItsSendersAndHoldsUpNobodyElse(t *testing.T) {
	const nowhere, quill, tessel, brightwater = 99, 1, 2, 3
	crowd := make([]string, 40)
	for i := range crowd {
		crowd[i] = fmt.Sprint("flooder", i)
	}
	for name, flood := range map[string]struct {
		from, to chain.LedgerID
		senders  int
		// spared is where another account sends meanwhile.
		spared []chain.LedgerID
	}{
		"one account":             {quill, tessel, 1, []chain.LedgerID{tessel, brightwater}},
		"one account, to nowhere": {quill, nowhere, 1, []chain.LedgerID{tessel}},
		"a crowd":                 {quill, tessel, len(crowd), []chain.LedgerID{brightwater}},
		"a crowd, to nowhere":     {quill, nowhere, len(crowd), []chain.LedgerID{tessel}},
		"on the provider":         {chain.ProviderID, tessel, 1, []chain.LedgerID{tessel, brightwater}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := ledgertest.New(t, ledgertest.Config{Consumers: []string{"quill", "tessel", "brightwater"}, Accounts: append([]string{"alice"}, crowd...), Fee: 1})
			w := &world{Network: n, t: t}
			w.Step()
			from := w.ledgers()[flood.from]
			var flooded []*ledgertest.Sent
			var others [][]*ledgertest.Sent
			for block := range 16 {
				for _, sender := range crowd[:flood.senders] {
					flooded = append(flooded, pour(from, sender, flood.to, 12_800/flood.senders, "")...)
				}
				// One more comes in from elsewhere, past the flood's returns.
				sent := []*ledgertest.Sent{w.ledgers()[brightwater].Send("alice", remit(from, brightwater, 1, ""))}
				for _, to := range flood.spared {
					sent = append(sent, from.Send("alice", remit(w.ledgers()[to], from.ID(), 1, "")))
				}
				w.Step()
				others = append(others, sent)
				require.Zero(t, failures(sent))
				// Without a flood a transfer arrives in the next step. The first burst may add three, and then nothing may.
				for _, earlier := range slices.Concat(others[:max(0, block-map[bool]int{true: 3}[block < 14])]...) {
					told, _ := chain.TransferOf(earlier.Events[len(earlier.Events)-1])
					require.Equal(t, transfer.Delivered, w.locate(told).Status, "in block %d, %+v", block, told)
				}
			}
			require.Greater(t, failures(flooded), len(flooded)/2)
		})
	}
}

func TestNothingOfAFloodStaysOnRecord(t *testing.T) {
	w := newWorld(t, chain.AssetRules)
	pour(w.quill, "alice", w.tessel.ID(), 4096, "")
	w.Step()
	for _, l := range w.ledgers() {
		l.MoveTo = chain.FairRules
	}
	pour(w.quill, "alice", w.tessel.ID(), 1024, "refuse")
	w.Run(20 * chain.Second)
	w.send(w.quill, "alice", remit(w.tessel, w.quill.ID(), 1, ""))
	w.Run(chain.Minute)
	for _, l := range w.ledgers() {
		for _, prefix := range []string{"b/load/", "b/out/", "a/queued/", "a/queued-from/", "a/q/"} {
			entries, _ := l.StateSize(prefix)
			require.Zero(t, entries, prefix)
		}
	}
}

func TestEachLedgerGetsBatchesThatItsOwnRulesAllow(t *testing.T) {
	for lagging := range 3 {
		w := newWorld(t, chain.AssetRules)
		for _, l := range slices.Delete(w.ledgers(), lagging, lagging+1) {
			l.MoveTo = chain.FairRules
		}
		w.Step()
		require.Zero(t, w.flood(w.quill, w.tessel, 4096, strings.Repeat("m", chain.MaxTransferMemo)))
		w.Run(16 * chain.Second)
		require.EqualValues(t, 4096, holds(w.tessel, "bob", w.quill.ID()))
	}
}

// The largest transfers are returns with the longest texts. A proof over the limit would stop the log too.
func TestAPacketOfTheLargestTransfersIsTaken(t *testing.T) {
	w := newWorld(t, 0)
	largest := app.Remittance{Ledger: math.MaxUint32, To: ledgertest.Address("bob"), Asset: w.quill.ID(), Amount: 1, Memo: strings.Repeat("m", chain.MaxTransferMemo)}
	for range 4096 / chain.MaxOperations {
		w.quill.Send("alice", slices.Repeat([]chain.Operation{app.SendTransfer.With(largest)}, chain.MaxOperations)...)
	}
	require.NoError(t, w.quill.MakeBlock())
	for _, hop := range [][2]*ledgertest.Ledger{{w.quill, w.Provider}, {w.Provider, w.quill}} {
		_, proof := hop[0].PacketFor(hop[1]).Packet.SplitTransfers()
		// An amount and a number could each take 7 bytes more, and the origin and the asset 1.
		const most = 3234
		require.Greater(t, len(proof), 400<<10)
		require.Less(t, len(proof)+16*most, 504<<10)
		hop[0].Relay(hop[1])
		require.NoError(t, hop[1].MakeBlock())
	}
	require.Greater(t, w.quill.Balance("alice"), uint64(ledgertest.Funds-4096))
}

func TestAFloodThatOutlastsAStallKeepsNoArrivalOut(t *testing.T) {
	w := newWorld(t, chain.GuardedRules)
	w.quill.Cut = true
	w.stall()
	for block := range 14 {
		pour(w.quill, "alice", chain.ProviderID, 6400, "")
		if block == 2 {
			// The provider takes transfers from after the stall before quill hears from it.
			w.quill.Cut, w.quill.Stopped = false, true
			w.Step()
			w.quill.Stopped = false
		}
		if block == 9 {
			w.Provider.Send("alice", remit(w.quill, chain.ProviderID, 7, ""))
		}
		w.Step()
	}
	require.EqualValues(t, 7, holds(w.quill, "bob", chain.ProviderID))
}
