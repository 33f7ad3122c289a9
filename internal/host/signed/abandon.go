package signed

import (
	"errors"

	"harbor/internal/signer"
	"harbor/internal/storage/blockstore"
	"harbor/internal/storage/disk"
)

// Abandon takes the operator's word that no node holds the block that the ledger waits for at a height.
func (l Ledger) Abandon(height uint64) error {
	path := Folder(l.Home, l.Genesis.Ledger)
	return change(l.Home, l.Genesis.Ledger, func(folder disk.FS) error {
		wasUnwatched := isUnwatched(path)
		err := signer.Abandon(folder, height)
		// The write leaves a seal and a memo, which say nothing of the time before it.
		if wasUnwatched && !isUnwatched(path) {
			return errors.Join(err, signer.Doubt(folder))
		}
		return err
	})
}

// NewestBlock returns the height up to which the ledger's node has blocks. It must not be running.
func (l Ledger) NewestBlock() (uint64, error) {
	if !disk.WasOpened(l.Data) {
		return 0, nil
	}
	data, err := disk.OpenDir(l.Data)
	if err != nil {
		return 0, err
	}
	blocks, err := blockstore.Open(data, blockstore.Options{})
	if err != nil {
		return 0, errors.Join(err, data.Close())
	}
	return blocks.Last(), errors.Join(blocks.Close(), data.Close())
}
