package signer

import (
	"slices"

	"harbor/chain"
)

// keysKept is more than a signer holds, since a key's file may be missing for a while.
const keysKept = 8

// A keyring says whose votes a record holds.
type keyring struct {
	// Known are the keys that have signed nothing which the record lacks. One that names none takes the first that it meets.
	Known []chain.PublicKey `max:"8"`
	// Brought means that the record is lost only because the signer was given another key, and so is whole again without that.
	Brought bool
}

// bringsKey reports whether a key has come from elsewhere without its record, as when a backup of the keys is put in a
// new home, or a former host is given those of its successor.
func (c *Config) bringsKey(to keyring) bool {
	return c.MadeHere != nil && len(to.Known) > 0 && slices.ContainsFunc(c.Keys, func(key chain.PrivateKey) bool {
		return !slices.Contains(to.Known, key.Public()) && !c.MadeHere(key.Public())
	})
}

// with returns the keyring of a record that is whole for these keys too.
func (k keyring) with(keys []chain.PublicKey) keyring {
	others := slices.DeleteFunc(slices.Clone(k.Known), func(key chain.PublicKey) bool { return slices.Contains(keys, key) })
	all := slices.Concat(keys, others)
	return keyring{Known: all[:min(len(all), keysKept)]}
}
