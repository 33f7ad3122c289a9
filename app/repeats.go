package app

import (
	"crypto/sha256"
	"encoding/binary"

	"harbor/chain"
	"harbor/codec"
)

// If operators give up a block of the provider, it passes on again what that block took from consumers. Its books
// then count each transfer once. So from version 6 of the rules a consumer drops one that it has had.

const (
	// keptFingerprints is how many of each origin's latest numbers have one. The provider can take again only what the
	// origin still holds, so this is twice the size of an exit with its reserve. The rest is for the returns in it.
	keptFingerprints = 2 * (ExitRoom + consumerReserve)
	// fingerprintsPerEntry saves a key for each.
	fingerprintsPerEntry = 32
)

// fingerprints tell a repeat from a new transfer with the same number, which comes if the origin has given up a block too.
var fingerprints = NewMap[TransferID, fingerprintRow]("had")

// highestFrom is what newestFrom was before it fell. A block's replacement may pass on a transfer that the lost one had
// returned, and after it the repeats of later ones.
var highestFrom = NewMap[chain.Asset, uint64]("highest")

type fingerprintRow [fingerprintsPerEntry]uint32

// fingerprintOf is never 0, which marks a free place.
func fingerprintOf(t *chain.Transfer) (row TransferID, place uint64, fingerprint uint32) {
	sum, slot := sha256.Sum256(codec.Encode(t)), t.Number%keptFingerprints
	return TransferID{t.Origin, slot / fingerprintsPerEntry}, slot % fingerprintsPerEntry, max(binary.BigEndian.Uint32(sum[:]), 1)
}

// mayRepeat leaves out what the provider sends or receives itself, which goes back with its block.
func (c *Context) mayRepeat(t *chain.Transfer) bool {
	return c.Rules >= chain.GuardedRules && c.Ledger != chain.ProviderID && t.Origin != chain.ProviderID
}

func (c *Context) noteHad(t *chain.Transfer) {
	bank := c.bank()
	if c.mayRepeat(t) {
		if highest := highestHad(bank, t.Origin); t.Number < highest {
			highestFrom.Set(bank, t.Origin, highest)
		}
		row, place, fingerprint := fingerprintOf(t)
		had, _ := fingerprints.Get(bank, row)
		had[place] = fingerprint
		fingerprints.Set(bank, row, had)
	}
	newestFrom.Set(bank, t.Origin, t.Number)
}

// noteRepeat lets a repeat read as delivered again, if newestFrom has fallen below it.
func (c *Context) noteRepeat(t *chain.Transfer) {
	if newest, _ := newestFrom.Get(c.bank(), t.Origin); t.Refusal == "" && t.Number > newest {
		newestFrom.Set(c.bank(), t.Origin, t.Number)
	}
}

func highestHad(bank *Context, origin chain.Asset) uint64 {
	newest, _ := newestFrom.Get(bank, origin)
	highest, _ := highestFrom.Get(bank, origin)
	return max(newest, highest)
}

func (c *Context) hasHad(t *chain.Transfer) bool {
	if !c.mayRepeat(t) {
		return false
	}
	bank := c.bank()
	if t.Refusal != "" {
		return refusals.Has(bank, TransferID{t.Origin, t.Number})
	}
	if t.Number > highestHad(bank, t.Origin) {
		return false
	}
	row, place, fingerprint := fingerprintOf(t)
	had, _ := fingerprints.Get(bank, row)
	return had[place] == fingerprint
}
