package verdict

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"harbor/chain"
	"harbor/codec"
	"harbor/internal/lab/witness/record"
)

func labelled(label string, parts ...[]byte) chain.Hash {
	return sha256.Sum256(append([]byte("harbor/"+label+"\x00"), slices.Concat(parts...)...))
}

func digest[T any](label string, value *T) chain.Hash { return labelled(label, codec.Encode(value)) }

func signedBy(key chain.PublicKey, message chain.Hash, signature []byte) bool {
	return ed25519.Verify(key[:], message[:], signature)
}

func voteDigest(domain chain.Domain, statement chain.Statement) chain.Hash {
	return labelled("vote", codec.Encode(&domain), codec.Encode(&statement))
}

// boundTo returns the domain of a quick ledger's prepares at a height, given the final header there or just before.
func boundTo(anchor *chain.Header, height uint64) chain.Domain {
	parent := anchor.Parent
	if anchor.Height < height {
		parent = anchor.Hash()
	}
	return chain.Domain{Network: labelled("bound", anchor.Network[:], parent[:]), Ledger: anchor.Ledger}
}

func isSigned(network chain.Hash, tx *chain.Tx) bool {
	body := len(tx.Raw) - ed25519.SignatureSize
	return signedBy(tx.Signer.Key, labelled("tx", network[:], tx.Raw[:body]), tx.Raw[body:])
}

// verifyCertificate requires good commit votes for this very header from over two thirds of the power.
func verifyCertificate(c *chain.CertifiedHeader, set []chain.Validator) error {
	statement := chain.Statement{Kind: chain.KindCommit, Block: digest("header", &c.Header)}
	statement.Position = chain.Position{Height: c.Header.Height, Round: c.Certificate.Round}
	if statement != c.Certificate.Statement {
		return errors.New("it is for another block")
	}
	message := voteDigest(c.Header.Domain, statement)
	bits, signatures := c.Certificate.Signers, c.Certificate.Signatures
	var signed, total uint64
	for i, member := range set {
		total += member.Power
		if i/8 >= len(bits) || bits[i/8]>>(i%8)&1 == 0 {
			continue
		}
		if len(signatures) == 0 || !signedBy(member.Key, message, signatures[0][:]) {
			return fmt.Errorf("the signature of %s is bad", member.Name)
		}
		signed, signatures = signed+member.Power, signatures[1:]
	}
	if 3*signed <= 2*total {
		return fmt.Errorf("it holds power %d of %d", signed, total)
	}
	return nil
}

func leafHash(result []byte) chain.Hash { return sha256.Sum256(append([]byte{0}, result...)) }

func branchHash(left, right []byte) chain.Hash {
	return sha256.Sum256(slices.Concat([]byte{1}, left, right))
}

// leftWidth is how many of several leaves lie under the root's left child: the largest power of two
// below their count. Splitting so gives the same tree as pairing from the leaves up.
func leftWidth(leaves int) int {
	width := 1
	for 2*width < leaves {
		width *= 2
	}
	return width
}

func resultsRoot(results [][]byte) chain.Hash {
	switch len(results) {
	case 0:
		return chain.Hash{}
	case 1:
		return leafHash(results[0])
	}
	split := leftWidth(len(results))
	left, right := resultsRoot(results[:split]), resultsRoot(results[split:])
	return branchHash(left[:], right[:])
}

// climb returns the root that a leaf and its siblings lead to, or zero if they are too many or too few.
func climb(leaf chain.Hash, index, leaves int, proof []byte) chain.Hash {
	if leaves == 1 && index == 0 && len(proof) == 0 {
		return leaf
	}
	if leaves == 1 || len(proof) < sha256.Size {
		return chain.Hash{}
	}
	lower, sibling, split := proof[:len(proof)-sha256.Size], proof[len(proof)-sha256.Size:], leftWidth(leaves)
	if index < split {
		left := climb(leaf, index, split, lower)
		return branchHash(left[:], sibling)
	}
	right := climb(leaf, index-split, leaves-split, lower)
	return branchHash(sibling, right[:])
}

func canonicalResult(p *record.Proven) chain.Result {
	result := chain.Result{Tx: p.Result.ID, Failure: p.Result.Failure}
	for _, event := range p.Result.Events {
		result.Events = append(result.Events, chain.Event(event))
	}
	return result
}

func extendLog(end chain.LogEnd, entry []byte) chain.LogEnd {
	sum := sha256.Sum256(entry)
	return chain.LogEnd{Length: end.Length + 1, Hash: labelled("log", codec.Encode(&end), sum[:])}
}
