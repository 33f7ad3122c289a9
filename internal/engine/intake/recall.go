package intake

import (
	"errors"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/engine/mempool"
	"harbor/internal/engine/verify"
	"harbor/internal/ledger"
)

// Recall holds the transactions that the node accepted before its start. Forward pools them, once the node follows its ledger.
func (in *Pools) Recall(raw [][]byte) {
	var candidates []verify.Candidate
	for _, each := range raw {
		if tx, err := chain.ParseTx(in.Domain.Network, each); err == nil && tx.Guard.Expiry >= in.Now() && !in.machine.Saved(tx.ID) {
			candidates = append(candidates, verify.Candidate{Tx: tx})
		}
	}
	// No signature is checked again that a pool holds, so a file's word is not enough.
	in.Verifier.Each(candidates)
	var signed []*chain.Tx
	for _, c := range candidates {
		if c.Stands() {
			signed = append(signed, c.Tx)
		}
	}
	in.Clients.Recall(signed)
}

// poolRecalled runs once a turn. What finds no room stays held for the next.
func (in *Pools) poolRecalled() {
	txs := in.Clients.Recalled()
	if len(txs) == 0 || in.head.NextTurn() < in.recallsFrom {
		return
	}
	in.recallsFrom = in.head.NextTurn() + 1
	candidates, sieve := verify.CandidatesOf(txs), in.OpenSieve()
	defer sieve.Gate.Close()
	sieve.Origin, sieve.IsRecall = mempool.AdoptedFromMember, true
	sieve.Sift(candidates, in.Clients, SenderOf)
	in.Admit(candidates, sieve.Origin, nil)
	settled := map[chain.TxID]bool{}
	for _, c := range candidates {
		if !mayPass(c.Err) {
			settled[c.Tx.ID] = true
		}
	}
	in.Clients.DropRecalled(settled)
}

// mayPass reports whether a refusal is about the node's room, clock or memory, and not about the transaction.
func mayPass(refusal error) bool {
	_, isFault := errors.AsType[app.SandboxFault](refusal)
	return isFault || errors.Is(refusal, mempool.ErrNoRoom) || errors.Is(refusal, mempool.ErrPledged) ||
		errors.Is(refusal, verify.ErrTooLate) || errors.Is(refusal, ledger.ErrExpiryTooFar)
}
