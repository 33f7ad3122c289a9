package cli

import (
	"fmt"

	"harbor/chain"
	"harbor/client"
)

// A signingKey is one of the home's keys. A dry run leaves it locked, and so without a signer.
type signingKey struct {
	public chain.AccountKey
	signer client.Signer
}

// Address returns the key's own account.
func (k signingKey) Address() chain.Address { return chain.AddressOf(k.public) }

// signingKey takes a key's name or its address.
func (p *program) signingKey(name string, staysLocked bool) (key signingKey, err error) {
	if address, err := chain.ParseAddress(name); err == nil {
		if name, err = p.Home.KeyName(address); err != nil {
			return key, fmt.Errorf("no key in %s signs for %v; add it with `harbor keys import`", p.Home, address)
		}
	}
	file, err := p.Home.KeyFile(name)
	if key.public = file.Public[:]; err == nil && !staysLocked {
		key.signer, err = p.Unlock(name, file)
	}
	return key, err
}
