package app

import (
	"crypto/sha256"
	"encoding/binary"

	"harbor/chain"
	"harbor/codec"
)

// If operators give up a block of the provider, it passes on again what that block took from consumers. Its books
// then count each transfer once. So from version 6 of the rules a consumer drops one that it has had.

// keptFingerprints is how many of each origin's latest numbers have one.
const keptFingerprints = 1024

// fingerprints tell a repeat from a new transfer with the same number, which comes if the origin has given up a block too.
var fingerprints = NewMap[TransferID, uint64]("had")

func fingerprintOf(t *chain.Transfer) (slot TransferID, fingerprint uint64) {
	sum := sha256.Sum256(codec.Encode(t))
	return TransferID{t.Origin, t.Number % keptFingerprints}, binary.BigEndian.Uint64(sum[:])
}

// mayRepeat leaves out what the provider sends or receives itself, which goes back with its block.
func (c *Context) mayRepeat(t *chain.Transfer) bool {
	return c.Rules >= chain.GuardedRules && c.Ledger != chain.ProviderID && t.Origin != chain.ProviderID
}

func (c *Context) noteHad(t *chain.Transfer) {
	bank := c.bank()
	if newestFrom.Set(bank, t.Origin, t.Number); c.mayRepeat(t) {
		slot, fingerprint := fingerprintOf(t)
		fingerprints.Set(bank, slot, fingerprint)
	}
}

func (c *Context) hasHad(t *chain.Transfer) bool {
	if !c.mayRepeat(t) {
		return false
	}
	bank := c.bank()
	if t.Refusal != "" {
		return refusals.Has(bank, TransferID{t.Origin, t.Number})
	}
	newest, _ := newestFrom.Get(bank, t.Origin)
	if t.Number > newest {
		return false
	}
	slot, fingerprint := fingerprintOf(t)
	had, _ := fingerprints.Get(bank, slot)
	return had == fingerprint || newest-t.Number >= keptFingerprints
}
