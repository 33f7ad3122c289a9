package ledgertest

import (
	"crypto/sha256"
	"slices"
	"sync"

	"harbor/chain"
)

// Deriving a key costs as much as signing with it, so each is made once. The harness also signs for
// any member of any set, and finds the private key from the public one here.
var keysByName, keysByPublic sync.Map

// Key returns the key of an account, which depends on the name alone. A validator's operator is the
// account of the validator's name.
func Key(name string) chain.PrivateKey {
	if key, ok := keysByName.Load(name); ok {
		return key.(chain.PrivateKey)
	}
	key := chain.KeyFromSeed(sha256.Sum256([]byte(name)))
	keysByPublic.Store(key.Public(), key)
	keysByName.Store(name, key)
	return key
}

// Address returns the address of Key(name).
func Address(name string) chain.Address { return Key(name).Address() }

// SigningKey returns the key that a validator is founded or registered with. To rotate it, use any
// other result of Key or SigningKey.
func SigningKey(validator string) chain.PrivateKey { return Key("signing key of " + validator) }

// Sign signs a statement as the member at index. Its key must have come from Key or SigningKey.
func Sign(domain chain.Domain, set *chain.Set, index int, statement chain.Statement) chain.Vote {
	return chain.SignVote(domain, KeyOf(set.Members()[index]), index, statement)
}

// KeyOf returns a validator's private key, which must have come from Key or SigningKey.
func KeyOf(member chain.Validator) chain.PrivateKey {
	key, ok := keysByPublic.Load(member.Key)
	if !ok {
		panic("ledgertest: the key of " + member.Name + " is not from Key or SigningKey")
	}
	return key.(chain.PrivateKey)
}

// Certify has a set commit to a header, except for the members named as absent.
func Certify(header *chain.Header, set *chain.Set, absent ...string) chain.CertifiedHeader {
	statement := chain.Statement{Kind: chain.KindCommit, Position: chain.Position{Height: header.Height}, Block: header.Hash()}
	var votes []chain.Vote
	for index, member := range set.Members() {
		if !slices.Contains(absent, member.Name) {
			votes = append(votes, Sign(header.Domain, set, index, statement))
		}
	}
	return chain.CertifiedHeader{Header: *header, Certificate: chain.NewCertificate(set, votes)}
}
