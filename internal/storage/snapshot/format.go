// Package snapshot keeps one state in a file, and brings it to another node in chunks.
//
// A chunk is the proof of a span of consecutive keys, so it is checked against the state's root on
// its own, whoever sent it. The manifest lists the keys at which the spans meet. Both depend on the
// state alone, so all honest snapshots of one state have the same manifest and the same chunks.
//
// docs/storage.md specifies the bytes.
package snapshot

import (
	"bytes"
	"errors"
	"fmt"

	"harbor/chain"
	"harbor/codec"
	"harbor/internal/storage/state"
)

// The limits of a snapshot.
const (
	// MaxManifestBytes has room for the most cuts with the longest keys.
	MaxManifestBytes = 39 << 20
	// MaxFileBytes is more than the largest state that a limit allows can take, whatever its keys.
	MaxFileBytes  = 64 << 30
	MaxChunkBytes = 2 << 20
	MaxNoteBytes  = 1 << 20
	// chunkBytes is the size at which a chunk ends, give or take its last entry.
	chunkBytes = 256 << 10
	// maxFooterBytes adds to the manifest and the note a size for each chunk.
	maxFooterBytes = MaxManifestBytes + MaxNoteBytes + 1<<20
)

var (
	// ErrDamaged is wrapped by every error that says that a file's bytes are wrong.
	ErrDamaged = errors.New("the snapshot is damaged")
	// ErrUnreadable is wrapped by the error of a read that failed, which says nothing of the bytes.
	ErrUnreadable = errors.New("cannot read the snapshot")
	// ErrTooLarge is wrapped by the error of Write for a state that the format cannot hold.
	ErrTooLarge = errors.New("the state is too large for a snapshot")
)

// A file is the magic, the version, each chunk, the footer and the footer's length. A checksum
// follows each of those but the magic and the version, which share one.
const (
	magic         = "harbor snapshot\n"
	formatVersion = 1
)

// A footer ends a file, so that the file is written in one pass.
type footer struct {
	Root       chain.Hash
	Note       []byte   `max:"1048576"`
	Manifest   []byte   `max:"40894464"`
	ChunkSizes []uint32 `max:"196609"`
}

// A manifest holds the first key of every chunk but the first.
type manifest struct {
	Version uint8
	Cuts    [][]byte `max:"196608"`
}

func decodeManifest(raw []byte) (*manifest, error) {
	if len(raw) > MaxManifestBytes {
		return nil, fmt.Errorf("the manifest has %d bytes, over the limit of %d", len(raw), MaxManifestBytes)
	}
	m, err := codec.Decode[manifest](raw)
	if err != nil {
		return nil, fmt.Errorf("the manifest has a %w", err)
	}
	if m.Version != formatVersion {
		return nil, fmt.Errorf("the manifest has format version %d, not %d", m.Version, formatVersion)
	}
	for i, cut := range m.Cuts {
		if bytes.Compare(m.span(i).First, cut) >= 0 {
			return nil, errors.New("the manifest's keys are out of order")
		}
	}
	return &m, nil
}

// add takes the next chunk's span.
func (m *manifest) add(span state.Span) {
	if len(span.Next) > 0 {
		m.Cuts = append(m.Cuts, span.Next)
	}
}

func (m *manifest) encode() ([]byte, error) {
	encoded := codec.Encode(m)
	if _, err := decodeManifest(encoded); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrTooLarge, err)
	}
	return encoded, nil
}

func (m *manifest) chunks() int { return len(m.Cuts) + 1 }

func (m *manifest) roughBytes() int64 { return int64(m.chunks()) * chunkBytes }

// lastingBytes leaves out the chunks that begin with recent transactions' ids.
func (m *manifest) lastingBytes() int64 {
	size := m.roughBytes()
	for _, cut := range m.Cuts {
		if bytes.HasPrefix(cut, []byte(state.RecentIDsPrefix)) {
			size -= chunkBytes
		}
	}
	return size
}

func (m *manifest) checkIndex(chunk int) error {
	if chunk < 0 || chunk >= m.chunks() {
		return fmt.Errorf("the snapshot has %d chunks, and none numbered %d", m.chunks(), chunk)
	}
	return nil
}

func (m *manifest) span(chunk int) (span state.Span) {
	if chunk > 0 {
		span.First = m.Cuts[chunk-1]
	}
	if chunk < len(m.Cuts) {
		span.Next = m.Cuts[chunk]
	}
	return span
}

func checkRoot(found, claimed chain.Hash) error {
	if found != claimed {
		return fmt.Errorf("%w: its entries have the root %v, not %v", ErrDamaged, found, claimed)
	}
	return nil
}
