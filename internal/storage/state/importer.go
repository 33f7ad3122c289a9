package state

import (
	"bytes"

	"harbor/chain"
	"harbor/internal/storage/disk"
	"harbor/internal/storage/pagestore"
)

// An Importer is a Builder that writes to a folder. It holds a few pages, and about 30 bytes for each that it
// has written. No tree may be open on the folder meanwhile.
type Importer struct {
	packer packer
	leaf   leaf
}

// NewImporter starts an empty state. Any that the folder holds stays until Commit.
func NewImporter(fs disk.FS) *Importer {
	return &Importer{packer: packer{writer: pagestore.Create(fs), pageBytes: usualPageBytes, scratch: new(scratch)}}
}

// Add stores an entry, whose key must be after all earlier ones. It fails only if the entry is at fault.
func (i *Importer) Add(key, value []byte) error {
	if err := checkEntry(key, value); err != nil {
		return err
	}
	if len(i.packer.edge) > 0 && bytes.Compare(i.packer.lastKey, key) >= 0 {
		return errDisordered
	}
	i.leaf = i.packer.appendEntry(i.leaf[:0], key, value)
	i.packer.add(i.leaf)
	return nil
}

// Err returns the disk's first failure, as Commit will.
func (i *Importer) Err() error { return i.packer.writer.Err() }

// AddSpan adds the entries of the next span from its proof, which only Commit checks.
func (i *Importer) AddSpan(span Span, proof []byte) error { return span.entries(proof, i.Add) }

// Root ends the entries, and returns the hash of the state that holds them.
func (i *Importer) Root() chain.Hash { return i.packer.scratch.hold(i.packer.close()) }

// Commit ends the importer. If the entries have the given root, they become the folder's checkpoint.
func (i *Importer) Commit(root chain.Hash, note []byte) error {
	defer i.Abandon()
	saved, err := i.packer.commit(i.packer.finish(), root, note, 0)
	if err == nil {
		saved.edition.Close()
	}
	return err
}

// Abandon ends the importer, and deletes what it wrote. After Commit it does nothing.
func (i *Importer) Abandon() { i.packer.writer.Abandon() }
