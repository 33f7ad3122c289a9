package verify

import (
	"slices"

	"harbor/chain"
)

// Each checks the signatures of candidates that stand, and refuses exactly the bad ones.
//
// Several lists are tried as one batch. If that fails, each is checked as if it had come alone, so one caller's
// forgeries can no more than double what the others cost.
func (v *Verifier) Each(lists ...[]Candidate) {
	if len(lists) > 1 {
		var txs []*chain.Tx
		for _, candidates := range lists {
			txs = appendStanding(txs, candidates)
		}
		txs = v.unknown(txs)
		if len(txs) == 0 {
			return
		}
		v.count(len(txs))
		if chain.AreSurelySigned(txs) {
			return
		}
	}
	for _, candidates := range lists {
		v.alone(candidates)
	}
}

// CostOf returns about how many signatures of Ed25519 would take as long to check as those of the candidates that stand.
func CostOf(candidates []Candidate) (signatures int) {
	for i := range candidates {
		switch c := &candidates[i]; {
		case !c.Stands():
		case isDear(c.Tx):
			signatures += dearTimes
		default:
			signatures++
		}
	}
	return signatures
}

func (v *Verifier) alone(candidates []Candidate) {
	txs := v.unknown(appendStanding(make([]*chain.Tx, 0, len(candidates)), candidates))
	if len(txs) == 0 {
		return
	}
	v.count(len(txs))
	refuseForged(candidates, txs)
}

// refuseForged checks the transactions of some of the candidates, which are in their order.
func refuseForged(candidates []Candidate, txs []*chain.Tx) {
	next := 0
	for _, bad := range chain.VerifyTxs(txs) {
		next += slices.IndexFunc(candidates[next:], func(c Candidate) bool { return c.Tx == txs[bad] })
		candidates[next].Err = ErrSignature
	}
}

func appendStanding(txs []*chain.Tx, candidates []Candidate) []*chain.Tx {
	for i := range candidates {
		if c := &candidates[i]; c.Stands() {
			txs = append(txs, c.Tx)
		}
	}
	return txs
}
