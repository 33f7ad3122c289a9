package signer

import "harbor/chain"

// hasBroughtKey reports whether a key has come from elsewhere since a record was begun for another, as when a backup of
// the keys is put in a new home. The record then lacks whatever that key has signed.
func (c *Config) hasBroughtKey(blankFor chain.PublicKey) bool {
	if blankFor == (chain.PublicKey{}) {
		return false
	}
	for _, key := range c.Keys {
		switch public := key.Public(); {
		case public == blankFor:
			// An older key was there when the record was begun.
			return false
		case c.MadeHere == nil || !c.MadeHere(public):
			return true
		}
	}
	return false
}

// stillBlankFor returns what to store as BlankFor. A vote shows that this is the validator's own record, which a
// damaged key must not then turn into a lost one.
func (f *recordFile) stillBlankFor(s *state) chain.PublicKey {
	if len(s.Statements) > 0 || s.Lost && !s.Copied {
		f.blankFor = chain.PublicKey{}
	}
	return f.blankFor
}
