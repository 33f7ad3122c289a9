package chain

import (
	"slices"
	"sync"
)

// Signed returns the signature of a transaction of SchemeEd25519, ready to check.
func (tx *Tx) Signed() Signed {
	return Signed{tx.Signer.Key, tx.digest, Signature(tx.Raw[len(tx.Raw)-len(Signature{}):])}
}

// VerifyTxs checks the signatures of txs and returns the indexes of the bad ones, in order. Only a ledger's state
// says whether those keys control the accounts.
func VerifyTxs(txs []*Tx) (bad []int) { return VerifyTxsSkipping(txs, theNext) }

// VerifyTxsSkipping is VerifyTxs for a caller to whom one bad signature condemns those that follow it,
// such as the rest of a message. After each bad one it goes on from the later index that resume gives.
func VerifyTxsSkipping(txs []*Tx, resume func(bad int) int) (bad []int) {
	all := signatureLists.Get().(*[]Signed)
	defer signatureLists.Put(all)
	*all = (*all)[:0]
	for _, tx := range txs {
		if tx.Seals != nil {
			return verifySealed(txs, resume)
		}
		*all = append(*all, tx.Signed())
	}
	return forgeries(*all, anyKeys, resume)
}

// AreSurelySigned is true only if VerifyTxs would find nothing. It looks for no culprit, so a forgery costs it no more than
// a good signature. Its false is no verdict, which only VerifyTxs gives.
func AreSurelySigned(txs []*Tx) bool {
	batch, _ := batchOf(txs)
	holds := anyKeys.inLibrary
	if VectorSignaturesOff() == nil {
		holds = anyKeys.inLanes
	}
	for some := range slices.Chunk(batch, batchSize) {
		if !holds(some) {
			return false
		}
	}
	return !slices.ContainsFunc(txs, func(tx *Tx) bool { return tx.Seals != nil && !tx.holdsBesideBatch() })
}

var signatureLists = sync.Pool{New: func() any { return new([]Signed) }}

// verifySealed checks all signatures of Ed25519 in batches, and the others as it passes their transactions.
func verifySealed(txs []*Tx, resume func(bad int) int) (bad []int) {
	next := 0
	condemn := func() { bad, next = append(bad, next), resume(next) }
	advanceTo := func(end int) {
		for next < end {
			if txs[next].holdsBesideBatch() {
				next++
			} else {
				condemn()
			}
		}
	}
	batch, owners := batchOf(txs)
	forgeries(batch, anyKeys, func(forgery int) int {
		if advanceTo(owners[forgery]); next == owners[forgery] {
			condemn()
		}
		first, _ := slices.BinarySearch(owners, next)
		return first
	})
	advanceTo(len(txs))
	return bad
}

// batchOf returns every signature of Ed25519, with the index of its transaction.
func batchOf(txs []*Tx) (batch []Signed, owners []int) {
	batch, owners = make([]Signed, 0, len(txs)), make([]int, 0, len(txs))
	for i, tx := range txs {
		if tx.Seals == nil {
			batch, owners = append(batch, tx.Signed()), append(owners, i)
		}
		for party, seal := range tx.allSeals {
			if seal.isEd25519() {
				batch, owners = append(batch, Signed{PublicKey(seal.Key), tx.Digest(party), seal.Signature}), append(owners, i)
			}
		}
	}
	return batch, owners
}

func (tx *Tx) holdsBesideBatch() bool {
	for party, seal := range tx.allSeals {
		if !seal.isEd25519() && !seal.Verify(tx.Digest(party)) {
			return false
		}
	}
	return tx.Seals == nil || len(tx.Seals[AsSender].List) > 0
}
