package ledger

import (
	"slices"

	"harbor/app"
	"harbor/chain"
	"harbor/codec"
)

// Two signers who know nothing of each other can agree on a transaction's salt and expiry, so that it runs once. They may
// still differ in who pays the fee, how much, and how often it has failed for them. So from version 6 of the rules a success also
// saves the id of its namesakes, and they fail. That is only for an expiry at a whole minute, which spares all others a second id.

// namesakeID returns the id that a transaction shares with its namesakes, if it can have any.
func namesakeID(network chain.Hash, rules uint32, tx *chain.Tx) (_ chain.TxID, hasAny bool) {
	if !mayHaveNamesakes(rules, tx.Guard.Expiry) {
		return chain.TxID{}, false
	}
	common := tx.TxBody
	// No transaction has this version, and so none has this id.
	common.Version, common.Signer, common.MaxFee, common.Payer = 0, chain.AccountSigner(tx.Sender), 0, nil
	common.Guard.Salt %= chain.SaltsPerTry
	return chain.TxIDOf(network, codec.Encode(&common), tx.Guard.Expiry), true
}

// hasSavedNamesake is for a caller that has a state but not its index of recent ids. It may read all of those ids.
func hasSavedNamesake(state app.Reader, at app.Moment, tx *chain.Tx) bool {
	id, hasAny := namesakeID(at.Network, at.Rules, tx)
	if !hasAny || id.Expiry() < at.Time {
		return false
	}
	for _, part := range savedByTime.From(app.NewUnmeteredView(state, namespace, at), savedKey{Time: rememberedSince(id.Expiry())}) {
		if slices.Contains(part, savedTx{id, true}) {
			return true
		}
	}
	return false
}

func mayHaveNamesakes(rules uint32, expiry chain.Time) bool {
	return rules >= chain.GuardedRules && expiry%chain.Time(chain.Minute) == 0
}
