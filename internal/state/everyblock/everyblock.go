// Package everyblock keeps a state durable by writing each block's changed entries to Pebble. It is
// the alternative to snapshots with replay, built so that the two can be measured side by side.
package everyblock

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"harbor/chain"
	"harbor/internal/state"
)

// The database holds each entry under entryPrefix, and after them the state's root and the note.
const entryPrefix = 'e'

var (
	firstEntry = []byte{entryPrefix}
	headKey    = []byte{entryPrefix + 1}
)

// A Store is the state of one height on disk. It belongs to one goroutine at a time.
type Store struct {
	db *pebble.DB
	// saved is the version that the database holds, if it is known.
	saved *state.Version
}

// Open opens or creates a store in a folder of its own.
func Open(dir string) (*Store, error) {
	// Nothing is read but once, in order, at a start. So there is no use for a cache or filters, and
	// level 0 may grow deep, which makes compactions rare. Addresses and ids do not compress.
	options := &pebble.Options{
		FormatMajorVersion:    pebble.FormatNewest,
		CacheSize:             1 << 20,
		MemTableSize:          32 << 20,
		L0CompactionThreshold: 16,
		L0StopWritesThreshold: 1000,
		LBaseMaxBytes:         256 << 20,
		Logger:                quietLogger{pebble.DefaultLogger},
	}
	options.EnsureDefaults()
	for i := range options.Levels {
		options.Levels[i].BlockSize = 32 << 10
		options.Levels[i].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	}
	db, err := pebble.Open(dir, options)
	if err != nil {
		return nil, fmt.Errorf("cannot open the state's database: %w", err)
	}
	return &Store{db: db}, nil
}

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

// Load returns the state and the note that were saved last, or a nil tree if none was.
func (s *Store) Load() (tree *state.Tree, note []byte, err error) {
	entries, err := s.db.NewIter(nil)
	if err != nil {
		return nil, nil, err
	}
	defer func() { err = errors.Join(err, entries.Close()) }()
	builder := state.NewBuilder()
	for entries.First(); entries.Valid() && entries.Key()[0] == entryPrefix; entries.Next() {
		if err := builder.Add(entries.Key()[1:], entries.Value()); err != nil {
			return nil, nil, err
		}
	}
	if !entries.Valid() {
		return nil, nil, nil
	}
	tree = builder.Tree()
	root := tree.Root()
	note, ok := bytes.CutPrefix(entries.Value(), root[:])
	if !ok {
		return nil, nil, errors.New("the state's database does not have the root that was saved")
	}
	s.hold(tree.Pin())
	return tree, bytes.Clone(note), nil
}

// Save writes, in one atomic batch, what has changed since the last Save or Load. The version must
// be of the same tree; call Forget before the first of another. It does not flush: after a power
// loss the block log replays the last few blocks.
func (s *Store) Save(version *state.Version, note []byte) (err error) {
	batch := s.db.NewBatch()
	defer func() { err = errors.Join(err, batch.Close()) }()
	if s.saved == nil {
		if err := batch.DeleteRange(firstEntry, headKey, nil); err != nil {
			return err
		}
	}
	key := []byte{entryPrefix}
	for change := range version.ChangesSince(s.saved) {
		if key = append(key[:1], change.Key...); change.Deleted {
			err = batch.Delete(key, nil)
		} else {
			err = batch.Set(key, change.Value, nil)
		}
		if err != nil {
			return err
		}
	}
	if err := batch.Set(headKey, head(version.Root(), note), nil); err != nil {
		return err
	}
	if err := batch.Commit(pebble.NoSync); err != nil {
		return fmt.Errorf("cannot write the state: %w", err)
	}
	s.hold(version.Pin())
	return nil
}

func head(root chain.Hash, note []byte) []byte { return append(root[:], note...) }

// Forget makes the next Save replace the whole state.
func (s *Store) Forget() { s.hold(nil) }

func (s *Store) hold(version *state.Version) {
	if s.saved != nil {
		s.saved.Release()
	}
	s.saved = version
}

// Close closes the database.
func (s *Store) Close() error {
	s.Forget()
	return s.db.Close()
}
