package chain

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"math/bits"
	"slices"
	"sync"
)

// A Certificate is a quorum's signatures on one statement.
type Certificate struct {
	Statement
	// Signers has one bit for each member of the set: member i is bit i%8 of byte i/8.
	Signers Bytes `json:"signers" max:"32"`
	// Signatures has one entry for each bit that is set, in the order of the set.
	Signatures []Signature `json:"signatures" max:"256"`
}

// NewCertificate gathers votes of different members of set on one statement.
func NewCertificate(set *Set, votes []Vote) Certificate {
	votes = slices.SortedFunc(slices.Values(votes), func(a, b Vote) int { return cmp.Compare(a.Signer, b.Signer) })
	c := Certificate{
		Statement:  votes[0].Statement,
		Signers:    make(Bytes, (set.Len()+7)/8),
		Signatures: make([]Signature, len(votes)),
	}
	for i, vote := range votes {
		c.Signers[vote.Signer/8] |= 1 << (vote.Signer % 8)
		c.Signatures[i] = vote.Signature
	}
	return c
}

// Has reports whether the member at index signed.
func (c *Certificate) Has(index int) bool {
	return index/8 < len(c.Signers) && c.Signers[index/8]&(1<<(index%8)) != 0
}

// Votes yields the votes that the certificate holds, in the order of the set.
func (c *Certificate) Votes() iter.Seq[Vote] {
	return func(yield func(Vote) bool) {
		next := 0
		for index := 0; index < 8*len(c.Signers) && next < len(c.Signatures); index++ {
			if !c.Has(index) {
				continue
			}
			if !yield(Vote{Statement: c.Statement, Signer: uint16(index), Signature: c.Signatures[next]}) {
				return
			}
			next++
		}
	}
}

// Verify checks that the signers are a quorum of set and that every signature is good, including
// those past the quorum.
func (c *Certificate) Verify(domain Domain, set *Set) error {
	return c.VerifyExcept(domain, set, func(*Vote) bool { return false })
}

// VerifyExcept is Verify, but takes on trust each vote that the caller has checked before.
func (c *Certificate) VerifyExcept(domain Domain, set *Set, checked func(*Vote) bool) error {
	var batch CertificateBatch
	return cmp.Or(batch.add(c, domain, set, checked), batch.Verify())
}

// A CertificateBatch checks the signatures of several certificates in one equation, where each key has only one term.
type CertificateBatch struct{ unchecked *[]Signed }

// signedLists spares each certificate up to 32 KB of garbage.
var signedLists = sync.Pool{New: func() any { return new([]Signed) }}

// Add checks that a certificate's signers are a quorum of set. It proves nothing until Verify has succeeded.
func (b *CertificateBatch) Add(c *Certificate, domain Domain, set *Set) error {
	return b.add(c, domain, set, func(*Vote) bool { return false })
}

func (b *CertificateBatch) add(c *Certificate, domain Domain, set *Set, checked func(*Vote) bool) error {
	count := 0
	for _, eight := range c.Signers {
		count += bits.OnesCount8(eight)
	}
	if len(c.Signers) != (set.Len()+7)/8 || count != len(c.Signatures) {
		return fmt.Errorf("the certificate's list of signers fits neither a set of %d nor its signatures", set.Len())
	}
	var power uint64
	var vote Vote
	digest := c.Digest(domain)
	if b.unchecked == nil {
		b.unchecked = signedLists.Get().(*[]Signed)
	}
	unchecked := *b.unchecked
	for vote = range c.Votes() {
		if int(vote.Signer) >= set.Len() {
			return fmt.Errorf("the certificate names validator %d of a set of %d", vote.Signer, set.Len())
		}
		member := &set.members[vote.Signer]
		power += member.Power
		if !checked(&vote) {
			unchecked = append(unchecked, Signed{member.Key, digest, vote.Signature})
		}
	}
	if !set.IsQuorum(power) {
		return fmt.Errorf("the certificate holds power %d of %d, which is no quorum", power, set.power)
	}
	*b.unchecked = unchecked
	return nil
}

// Verify checks every signature of the certificates that Add has accepted, and empties the batch.
func (b *CertificateBatch) Verify() error {
	list := b.unchecked
	if list == nil {
		return nil
	}
	bad := VerifyVotes(*list)
	*list, b.unchecked = (*list)[:0], nil
	if signedLists.Put(list); len(bad) > 0 {
		return errors.New("the certificate holds a bad signature")
	}
	return nil
}
