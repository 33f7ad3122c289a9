package cli

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/chain"
	"harbor/codec"
	"harbor/internal/ledger/ledgertest"
)

func TestASuccessorsIDIsNeverGuessedToBeAnAsset(t *testing.T) {
	w := newWorld(t)
	w.Edit(takeOverQuill)
	balance := "balance " + bob.String() + " --ledger 2 --asset 3"
	require.EqualValues(t, 1, w.json(balance + " --node " + w.tessel.URL)["asset_id"])
	w.provider.Kill()
	w.keepRunning(w.tessel)
	require.EqualValues(t, 1, w.json(balance)["asset_id"], "the home remembers the proof")
	w.join()
	w.refuse("the provider is needed", balance)
	w.json("keys new dave")
	w.refuse("the provider is needed", "pay --ledger 2 --asset 3 --from dave --to dave --amount 1 --sign-only")
}

func TestAnAssetsNameMeansItsNewestLedgerAtAnyNode(t *testing.T) {
	w := newWorld(t)
	w.Edit(func(n *ledgertest.Network) {
		retireQuill(n)
		n.Launch("quill")
		n.Step()
	})
	pinned := " --ledger tessel --asset quill --node " + w.tessel.URL
	require.EqualValues(t, 3, w.json("balance " + bob.String() + pinned)["asset_id"])

	w.join()
	w.json("keys new dave")
	var signed signedTx
	require.NoError(t, json.Unmarshal([]byte(mustRunOffline(t, w.home, "transfer send --to-ledger provider --from dave --to dave --amount 1 --sign-only"+pinned)), &signed))
	tx, err := chain.ParseTx(w.Checkpoint().Network, signed.Bytes)
	require.NoError(t, err)
	remittance, err := codec.Decode[app.Remittance](tx.Operations[0].Body)
	require.NoError(t, err)
	require.EqualValues(t, 3, remittance.Asset)

	w.provider.Kill()
	w.quill.Kill()
	w.keepRunning(w.tessel)
	w.join()
	w.refuse("--asset", "balance "+bob.String()+" --ledger 2 --asset quill --node "+w.tessel.URL)
	require.EqualValues(t, 1, w.json("balance " + bob.String() + " --ledger 2 --asset 1")["asset_id"], "an id cannot pass")
}

func TestSigningAloneNeverGoesByARememberedName(t *testing.T) {
	w := newWorld(t)
	w.Edit(func(n *ledgertest.Network) {
		retireQuill(n)
		n.Launch("quill")
		n.Step()
	})
	w.json("keys new dave")
	const rest = " --ledger 2 --from dave --to dave --amount 1 --sign-only"
	sent := func(flags string) app.Remittance {
		var signed signedTx
		require.NoError(t, json.Unmarshal([]byte(mustRunOffline(t, w.home, "transfer send "+flags+rest)), &signed))
		tx, err := chain.ParseTx(w.Checkpoint().Network, signed.Bytes)
		require.NoError(t, err)
		remittance, err := codec.Decode[app.Remittance](tx.Operations[0].Body)
		require.NoError(t, err)
		return remittance
	}
	require.EqualValues(t, 3, sent("--to-ledger quill --node "+w.tessel.URL).Ledger)

	w.join()
	w.provider.Kill()
	w.quill.Kill()
	w.refuse("pass --asset 1", "pay --asset quill"+rest)
	w.refuse("pass --asset 1", "transfer send --to-ledger provider --asset quill"+rest)
	w.refuse("pass --to-ledger 1", "transfer send --to-ledger quill"+rest)
	byID := sent("--to-ledger 1 --asset 1")
	require.EqualValues(t, []uint32{1, 1}, []uint32{uint32(byID.Ledger), uint32(byID.Asset)})
}

func TestACurrencyIsNotAllowedToItsOwnLedger(t *testing.T) {
	w := newWorld(t)
	w.json("keys new dave")
	w.refuse("--ledger is the currency's home", "asset allow --ledger quill --to-ledger quill --from dave --sign-only")
}
