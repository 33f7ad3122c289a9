package signer

import (
	"math"
	"time"

	"harbor/chain"
	"harbor/internal/storage/disk"
	"harbor/light"
)

// Config is what a signer takes from its host. None of it may come from the node.
type Config struct {
	// Disk is a folder for this ledger's record alone, apart from the node's data. Without a record there, that is lost: see Create.
	Disk    disk.FS
	Genesis *chain.Genesis
	// Keys are one, or two around a rotation, the newest first.
	Keys []chain.PrivateKey
	// MadeHere, if set, reports whether the host made a key itself, so that it has signed nowhere else.
	// Without it every key is taken for such a one.
	MadeHere func(chain.PublicKey) bool
	// Checkpoint, if set, returns the host's newest, or nil. Liable, if set, speaks for sets that it does not cover.
	Checkpoint func() *light.Checkpoint
	Liable     light.Liable
	// Retired, if set, reports whether the provider is proven to have ended the ledger. Only then is it closed.
	Retired func() bool
	// Boot names the present boot of the machine.
	Boot string
	// Unwatched means that a copy or a rollback of the record might have left no trace. S7 then applies too.
	Unwatched bool
	// Now is the clock that stamps the disk's files. The default is time.Now.
	Now func() time.Time
}

// PublicKeys returns those of Keys.
func (c *Config) PublicKeys() (keys []chain.PublicKey) {
	for _, key := range c.Keys {
		keys = append(keys, key.Public())
	}
	return keys
}

// Status is what an operator is told of a record.
type Status struct {
	Memory
	// Copied means that it is Lost only because it is a copy, and so may not be the newest.
	Copied bool
	// RecoveredAt, unless zero, is the height of the newest final block when rule R4 last ended, or at the first
	// vote for a block after Forget. The record knows nothing of what the validator did up to there.
	RecoveredAt uint64
}

// untilNextVote is the RecoveredAt of a record that has been forgotten. No skip or certificate can stand in for that
// vote, since a node that is still catching up shows those of old heights.
const untilNextVote = math.MaxUint64
