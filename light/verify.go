package light

import (
	"errors"
	"fmt"

	"harbor/chain"
)

// ErrTooFar means that a header's signers hold a third or less of the trusted set. The header may
// well be genuine, and can be reached in smaller steps.
var ErrTooFar = errors.New("too few of the trusted validators signed the header")

// Verify checks a header of domain against a trusted set. Signers is the set that the header names.
func Verify(domain chain.Domain, trusted *chain.Set, header *chain.CertifiedHeader, signers *chain.Set) error {
	if header.Header.Signers != signers.Hash() {
		return errors.New("the header names another validator set")
	}
	// The overlap costs no signature check, so it goes first. With one set, a quorum implies it.
	if trusted.Hash() != signers.Hash() {
		if power := overlap(trusted, signers, &header.Certificate); !trusted.IsOverThird(power) {
			return fmt.Errorf("%w: they hold %d of %d", ErrTooFar, power, trusted.Power())
		}
	}
	return header.Verify(domain, signers)
}

// Overlaps reports whether those who a certificate says signed hold over a third of trusted.
func Overlaps(trusted, signers *chain.Set, certificate *chain.Certificate) bool {
	return trusted.IsOverThird(overlap(trusted, signers, certificate))
}

// overlap is the power in trusted of the keys that the certificate claims. It matches keys, never
// names, since whoever made up the other set could give any key a trusted name.
func overlap(trusted, signers *chain.Set, certificate *chain.Certificate) (power uint64) {
	for i, signer := range signers.Members() {
		if index, known := trusted.ByKey(signer.Key); known && certificate.Has(i) {
			power += trusted.Members()[index].Power
		}
	}
	return power
}
