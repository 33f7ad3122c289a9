package prove

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"harbor/chain"
	"harbor/internal/engine/peerset"
	"harbor/internal/p2p/wire"
	"harbor/light"
)

// mostBatches lasts for longer than any caller waits, at the pace at which they are made while none is answered.
const mostBatches = 64

// A batch is the nonces of all who waited at one moment, folded into the one that peers see.
type batch struct {
	requests []*Request
	fold     chain.Fold
	nonce    chain.Hash
	at       time.Duration
	number   uint64

	// tally is set if a roll was called for the batch.
	tally *tally
	// delegate is the validator that was asked and has yet to answer, and brought what it sent.
	delegate *peerset.Peer
	brought  *wire.Standing
}

// seal makes a batch. It adds a nonce of the node's own, so that the proof is as new to the node as to its callers.
func (pr *Prover) seal(now time.Duration) *batch {
	nonces := make([]chain.Hash, len(pr.waiting), len(pr.waiting)+1)
	for i, r := range pr.waiting {
		nonces[i] = r.nonce
	}
	pr.made++
	own := sha256.Sum256(fmt.Append(nil, pr.Salt, now, pr.made))
	b := &batch{requests: slices.Clone(pr.waiting), fold: chain.FoldOf(append(nonces, own)), at: now, number: pr.made}
	b.nonce = b.fold.Root()
	if len(pr.batches) == mostBatches {
		pr.batches = slices.Delete(pr.batches, 0, 1)
	}
	pr.batches = append(pr.batches, b)
	return b
}

// hasNewCallers reports whether anyone waits whom a batch does not hold.
func (pr *Prover) hasNewCallers(b *batch) bool {
	return pr.waiting[len(pr.waiting)-1].after >= b.number
}

func (pr *Prover) batchOf(nonce chain.Hash) *batch {
	if i := slices.IndexFunc(pr.batches, func(b *batch) bool { return b.nonce == nonce }); i >= 0 {
		return pr.batches[i]
	}
	return nil
}

// prove takes a proof for a batch's nonce, and gives each caller one for its own.
func (pr *Prover) prove(b *batch, proof light.Proof) {
	pr.Watcher.OnProven(b.at)
	for i, r := range b.requests {
		if !r.hasEnded() {
			r.end(&light.Proof{Block: proof.Block, Trail: append(b.fold.Trail(i), proof.Trail...), Whereabouts: proof.Whereabouts}, nil)
		}
	}
}
