package voted

import (
	"errors"
	"slices"

	"harbor/internal/signer"
	"harbor/internal/storage/blockstore"
	"harbor/internal/storage/disk"
)

// FileName is the journal, and OldFileName what releases before 0.4.0 called it. Once a signer has imported the
// votes, renaming the file hands its blocks to the node.
const (
	FileName    = "voted"
	OldFileName = "votes"
)

// Past returns what a release before 0.4.0 has signed, by the folder of a node that is not running. It returns nil
// if no such release has run there since the last import.
func Past(fs disk.FS) (_ *signer.Memory, err error) {
	if names, err := fs.List(); err != nil || !slices.Contains(names, OldFileName) {
		return nil, err
	}
	log, err := blockstore.Open(fs, blockstore.Options{})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, log.Close()) }()
	old, err := open(fs, log, OldFileName)
	if err != nil {
		return nil, err
	}
	// That release ran on a full disk in the room that this file had taken ahead. The signer's record needs it now.
	if err := errors.Join(old.journal.Trim(), old.Close()); err != nil {
		return nil, err
	}
	m := &old.memory
	return &signer.Memory{Position: m.Position, Statements: m.Statements, Opening: m.Opening, Lock: m.Lock, Voted: len(m.Blocks) > 0}, nil
}
