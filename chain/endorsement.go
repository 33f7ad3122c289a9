package chain

import "harbor/codec"

// An Endorsement is one signing key's signature of a digest that its reader can work out.
type Endorsement struct {
	Key       PublicKey
	Signature Signature
}

// Endorse signs a digest with each key.
func Endorse(digest Hash, keys ...PrivateKey) (endorsements []Endorsement) {
	for _, key := range keys {
		endorsements = append(endorsements, Endorsement{key.Public(), key.Sign(digest)})
	}
	return endorsements
}

// LinkDigest is what a validator signs to let a process speak for it on one ledger's peer links. id is the
// process's TLS key, so the signature is worthless to anyone else.
func LinkDigest(domain Domain, id [32]byte) Hash {
	return KeyClaim("peer link", append(codec.Encode(&domain), id[:]...))
}
