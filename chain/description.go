package chain

// DescriptionDigest is what a validator signs to say that a text describes the application that it runs on a ledger.
func DescriptionDigest(domain Domain, text string) Hash {
	return hashOf("description", &struct {
		Domain Domain
		Text   string
	}{domain, text})
}
