package chain

// ClosingDigest is what a validator of a retired ledger signs to close it at a block: it has committed no block after
// that one, and never will. A quorum of such signatures shares an honest member with any certificate of a next block.
func ClosingDigest(domain Domain, last Hash) Hash {
	return hashOf("closing", &struct {
		Domain Domain
		Last   Hash
	}{domain, last})
}
