// Package verify is where a node checks signatures: of what clients and peers send, of a block's parts,
// and of certificates. It checks them in batches, checks no bytes twice, and spends no check on a
// transaction that is saved or that no block could hold.
package verify

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"

	"harbor/chain"
	"harbor/internal/engine/mempool"
	"harbor/internal/engine/trace"
	"harbor/internal/ledger"
	"harbor/internal/p2p/wire"
)

// ErrSignature is the verdict on a transaction that its sender did not sign.
var ErrSignature = errors.New("the signature is bad, or was made for another network")

// A Verifier never changes, and may be used on any goroutine.
type Verifier struct {
	Domain chain.Domain
	// Pools hold transactions that have been checked.
	Pools []*mempool.Pool
	Work  *trace.Work
}

func (v *Verifier) isKnown(tx *chain.Tx) bool {
	return slices.ContainsFunc(v.Pools, func(pool *mempool.Pool) bool { return pool.Holds(tx) })
}

// unknown deletes the transactions that a pool holds, and that thus have been checked.
func (v *Verifier) unknown(txs []*chain.Tx) []*chain.Tx {
	kept := txs[:0]
	for some := range slices.Chunk(txs, mempool.AtOnce) {
		var held [mempool.AtOnce]bool
		for _, pool := range v.Pools {
			pool.FindHeld(some, held[:])
		}
		for i, tx := range some {
			if !held[i] {
				kept = append(kept, tx)
			}
		}
	}
	return kept
}

func (v *Verifier) count(txs int) {
	v.Work.TxSignatures.Add(uint64(txs))
	v.Work.SignatureBatches.Add(1)
}

// smallestShare keeps each processor's batch large enough to be cheap. A signature of P-256 gains nothing from
// a batch and takes ten times as long, so far fewer of those are worth a processor.
const smallestShare, smallestDearShare = 2048, 32

// dearTimes is how many signatures in a batch take as long as one of P-256.
const dearTimes = 16

func isDear(tx *chain.Tx) bool { return tx.Seals != nil && tx.SealWork() >= chain.P256Work }

// sharesOf returns among how many processors it pays to divide some transactions.
func sharesOf(txs []*chain.Tx) int {
	dear := 0
	for _, tx := range txs {
		if isDear(tx) {
			dear++
		}
	}
	return max(1, len(txs)/smallestShare, dear/smallestDearShare)
}

// blame returns the indexes of the groups that hold a bad signature, and looks no further into a group
// than that. It uses several processors if the transactions are many.
func (v *Verifier) blame(groups [][]*chain.Tx) (bad []int) {
	var txs []*chain.Tx
	ends := make([]int, len(groups))
	for i, group := range groups {
		txs = append(txs, group...)
		ends[i] = len(txs)
	}
	if len(txs) == 0 {
		return nil
	}
	v.count(len(txs))
	blamed := make([][]int, min(runtime.GOMAXPROCS(0), sharesOf(txs)))
	check := func(share int) {
		start, end := share*len(txs)/len(blamed), (share+1)*len(txs)/len(blamed)
		chain.VerifyTxsSkipping(txs[start:end], func(forgery int) int {
			group, _ := slices.BinarySearch(ends, start+forgery+1)
			blamed[share] = append(blamed[share], group)
			return ends[group] - start
		})
	}
	var workers sync.WaitGroup
	for share := 1; share < len(blamed); share++ {
		workers.Go(func() { check(share) })
	}
	check(0)
	workers.Wait()
	return slices.Compact(slices.Concat(blamed...))
}

func (v *Verifier) allHold(txs []*chain.Tx) bool { return len(v.blame([][]*chain.Tx{txs})) == 0 }

// Votes returns the indexes of the bad ones among validators' signatures.
func (v *Verifier) Votes(votes []chain.Signed) (bad []int) {
	if len(votes) == 0 {
		return nil
	}
	v.Work.VoteSignatures.Add(uint64(len(votes)))
	v.Work.SignatureBatches.Add(1)
	return chain.VerifyVotes(votes)
}

// Certificate checks a certificate of a set, apart from the votes for which checked is true.
func (v *Verifier) Certificate(c *chain.Certificate, set *chain.Set, parent chain.Hash, checked func(*chain.Vote) bool) error {
	v.Work.SignatureBatches.Add(1)
	return c.VerifyExcept(c.DomainOn(v.Domain, parent), set, func(vote *chain.Vote) bool {
		if checked(vote) {
			return true
		}
		v.Work.VoteSignatures.Add(1)
		return false
	})
}

// A Part is a decoded part of a block.
type Part struct {
	Opening *wire.Opening
	Txs     []*chain.Tx
	// Checked is false if the signatures were taken on a quorum's word.
	Checked bool
}

// A Parent is the newest final block, with the commit certificate of the last full block if that is at hand.
type Parent struct {
	Head   *ledger.Head
	Commit *chain.Certificate
}

// Part parses a part of the block after parent, and checks its signatures unless that block already
// has a certificate. It may then be used only for the very block that the certificate names.
func (v *Verifier) Part(contents *wire.Contents, parent Parent, certified bool) (_ *Part, err error) {
	part := &Part{Opening: contents.Opening, Checked: !certified}
	v.Work.TxsParsed.Add(uint64(len(contents.Txs)))
	if part.Txs, err = chain.ParseTxs(v.Domain.Network, contents.Txs); err != nil {
		return nil, err
	}
	if certified {
		return part, nil
	}
	if part.Opening != nil {
		if err := v.attendance(part.Opening.Attendance, parent); err != nil {
			return nil, fmt.Errorf("attendance: %w", err)
		}
	}
	if chain.HasTooManySeals(part.Txs) {
		return nil, errors.New("the part has more signatures than a block has room for")
	}
	if !v.allHold(slices.DeleteFunc(slices.Clone(part.Txs), v.isKnown)) {
		return nil, errors.New("a transaction has a bad signature")
	}
	return part, nil
}

// attendance leaves to the ledger whether the block should have one, and of which statement.
func (v *Verifier) attendance(attendance *chain.Certificate, parent Parent) error {
	if attendance == nil || parent.Head.Height == 0 {
		return nil
	}
	signers := parent.Head.FullSigners()
	var known [chain.MaxValidators]*chain.Signature
	if commit := parent.Commit; commit != nil && commit.Statement == attendance.Statement {
		next := 0
		for vote := range commit.Votes() {
			known[vote.Signer] = &commit.Signatures[next]
			next++
		}
	}
	return v.Certificate(attendance, signers, chain.Hash{}, func(vote *chain.Vote) bool {
		return vote.Kind == chain.KindCommit && known[vote.Signer] != nil && *known[vote.Signer] == vote.Signature
	})
}
