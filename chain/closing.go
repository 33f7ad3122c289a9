package chain

// ClosingDigest is what a validator of a retired ledger signs to close it at a block: it has committed no block after
// that one, and never will. A quorum of such signatures shares an honest member with any certificate of a next block.
func ClosingDigest(domain Domain, last Hash) Hash {
	return hashOf("closing", &struct {
		Domain Domain
		Last   Hash
	}{domain, last})
}

// A Closing is a signature of a ClosingDigest. A validator makes one with the key of its seat, and again with each later key.
type Closing struct {
	Key       PublicKey
	Signature Signature
}
