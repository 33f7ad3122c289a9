package chain

import (
	"bytes"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"harbor/codec"
)

// The limits of a transaction's signatures. Those of P-256 cannot be checked in batches.
const (
	MaxKeys      = 10
	MaxP256Seals = 4
)

// The work of checking one signature.
const (
	Ed25519Work = 60
	P256Work    = 100
	// batchedWork is for one of Ed25519 among many.
	batchedWork = 15
)

// A Party is an account that must consent to a transaction.
type Party int

// The parties.
const (
	AsSender Party = iota
	AsPayer
)

// Seals has each party's signatures on a transaction of SchemeAccount, in order of key. They follow its body,
// and two bytes of their length end the transaction. Its id does not cover them, so any two quorums sign the same id.
type Seals [2]struct {
	List []Seal `max:"10"`
}

const sealsLengthBytes = 2

func (s *Seals) trailer() []byte {
	encoded := codec.Encode(s)
	return binary.BigEndian.AppendUint16(encoded, uint16(len(encoded)))
}

// bodyBeforeSeals returns the size of the body of a transaction of SchemeAccount. It may be negative.
func bodyBeforeSeals(raw []byte) int {
	end := len(raw) - sealsLengthBytes
	return end - int(binary.BigEndian.Uint16(raw[end:]))
}

// TxBodyOf returns the signed part of an encoded transaction, or nothing if it has no room for one.
func TxBodyOf(raw []byte) []byte { return raw[:max(0, bodySize(raw))] }

func decodeSeals(trailer []byte) (*Seals, error) {
	seals := new(Seals)
	if err := codec.DecodeInto(trailer[:len(trailer)-sealsLengthBytes], seals); err != nil {
		return nil, fmt.Errorf("the transaction's signatures have a %w", err)
	}
	return seals, seals.check()
}

func (s *Seals) check() error {
	ofP256 := 0
	for _, party := range s {
		for i, seal := range party.List {
			if !seal.isWellFormed() || i > 0 && bytes.Compare(party.List[i-1].Key, seal.Key) >= 0 {
				return errors.New("the transaction's keys are malformed, repeated or out of order")
			}
			if !seal.isEd25519() {
				ofP256++
			}
			if i == MaxKeys || ofP256 > MaxP256Seals {
				return fmt.Errorf("a transaction has at most %d signatures of each account, and %d of P-256 in all", MaxKeys, MaxP256Seals)
			}
		}
	}
	return nil
}

// Digest returns what a party signs. The payer's differs, so that a key which is in both accounts consents only to the fee.
func (tx *Tx) Digest(party Party) Hash {
	if party == AsPayer {
		return hashOf("payer", &tx.digest)
	}
	return tx.digest
}

// Keys returns the addresses of the keys that have signed for a party.
func (tx *Tx) Keys(party Party) (keys []Address) {
	if tx.Seals == nil && party == AsSender {
		return []Address{tx.Sender}
	}
	if tx.Seals != nil {
		for _, seal := range tx.Seals[party].List {
			keys = append(keys, AddressOf(seal.Key))
		}
	}
	return keys
}

// Purse names whom a pool holds the transaction against. That is its FeePayer, but a key that signs for one alone has a purse
// of its own. Otherwise a stolen session key could use up the account's share of every pool, and keep its revocation out.
func (tx *Tx) Purse() Address {
	purse, party := tx.Sender, AsSender
	if tx.Payer != nil {
		purse, party = *tx.Payer, AsPayer
	}
	if tx.Seals != nil && len(tx.Seals[party].List) == 1 {
		subtle.XORBytes(purse[:], purse[:], tx.Seals[party].List[0].Key[1:])
	}
	return purse
}

// SealWork is what a block counts for checking the transaction's seals. Its bytes stand for a plain one's signature.
func (tx *Tx) SealWork() (work uint64) {
	for _, seal := range tx.allSeals {
		if seal.isEd25519() {
			work += batchedWork
		} else {
			work += P256Work
		}
	}
	return work
}

// From WideRules on, a transaction's first signature of P-256 counts as only spreadP256Work until its block has done
// spreadUntilWork. Signatures are checked on all cores, while the rest of a block's work is for one. That makes room for
// about 36,000 payments by passkey, which keep eight cores busy for half a second. See journal/passkeys-and-rehearsals.md.
const spreadP256Work, spreadUntilWork = 40, 1_500_000

// SealWorkAfter is SealWork under a version of the rules, in a block that has done some work.
func (tx *Tx) SealWorkAfter(rules uint32, done uint64) uint64 {
	if rules >= WideRules && done < spreadUntilWork {
		for _, seal := range tx.allSeals {
			if !seal.isEd25519() {
				return tx.SealWork() - P256Work + spreadP256Work
			}
		}
	}
	return tx.SealWork()
}

func (tx *Tx) allSeals(yield func(Party, *Seal) bool) {
	for party := AsSender; tx.Seals != nil && party <= AsPayer; party++ {
		for i := range tx.Seals[party].List {
			if !yield(party, &tx.Seals[party].List[i]) {
				return
			}
		}
	}
}

// WithSeal returns a copy of the transaction that has one more signature, in place of any other by that key.
func (tx *Tx) WithSeal(party Party, seal Seal) (*Tx, error) {
	switch {
	case party == AsPayer && tx.Payer == nil:
		return nil, errors.New("the transaction names no payer")
	case tx.Seals == nil && !bytes.Equal(seal.Key, tx.Signer.Key[:]):
		return nil, fmt.Errorf("only the key of %v signs this transaction", tx.Sender)
	case tx.Seals == nil:
		return tx.withTrailer(nil, seal.Signature[:]), nil
	}
	seals := *tx.Seals
	seals[party].List = slices.DeleteFunc(slices.Clone(seals[party].List), func(other Seal) bool { return bytes.Equal(other.Key, seal.Key) })
	seals[party].List = append(seals[party].List, seal)
	slices.SortFunc(seals[party].List, func(a, b Seal) int { return bytes.Compare(a.Key, b.Key) })
	sealed := tx.withTrailer(&seals, seals.trailer())
	if _, err := new(txSpace).decode(sealed.Raw); err != nil {
		return nil, err
	}
	return sealed, nil
}

// Unsigned returns a copy of the transaction that has zeros for each signature.
func (tx *Tx) Unsigned() *Tx {
	if tx.Seals == nil {
		return tx.withTrailer(nil, make([]byte, len(Signature{})))
	}
	var blank Seals
	for party, seal := range tx.allSeals {
		blank[party].List = append(blank[party].List, Seal{Key: seal.Key, Assertion: seal.Assertion})
	}
	return tx.withTrailer(&blank, blank.trailer())
}

func (tx *Tx) withTrailer(seals *Seals, trailer []byte) *Tx {
	other := *tx
	other.Raw, other.Seals = slices.Concat(tx.Body(), trailer), seals
	return &other
}

// HasTooManySeals reports whether checking the seals of some transactions is more work than any block may do. Voters
// check signatures before they run a block, so its own limit would come too late.
func HasTooManySeals(txs []*Tx) bool {
	var work uint64
	for _, tx := range txs {
		work += tx.SealWork()
	}
	return work > mostGrowth*baseWork
}
