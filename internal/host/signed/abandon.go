package signed

import (
	"harbor/internal/signer"
	"harbor/internal/storage/disk"
)

// Abandon takes the operator's word that no node holds the block that the ledger waits for at a height.
func (l Ledger) Abandon(height uint64) error {
	return change(l.Home, l.Genesis.Ledger, func(folder disk.FS) error { return signer.Abandon(folder, height) })
}
