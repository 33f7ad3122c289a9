package snapshot

import (
	"encoding/binary"
	"fmt"
	"io"

	"harbor/codec"
	"harbor/internal/storage/disk"
	"harbor/internal/storage/state"
)

// Write writes a state as a snapshot file, one chunk at a time. The note is the caller's own.
func Write(w io.Writer, v *state.Version, note []byte) error {
	return v.Catch(func() error { return write(w, v, note, chunkBytes) })
}

func write(w io.Writer, v *state.Version, note []byte, chunkBytes int) error {
	if len(note) > MaxNoteBytes {
		return fmt.Errorf("a snapshot's note has at most %d bytes, not %d", MaxNoteBytes, len(note))
	}
	out := partWriter{to: w}
	out.write(append([]byte(magic), formatVersion))
	cuts, end := manifest{Version: formatVersion}, footer{Root: v.Root(), Note: note}
	for span, chunk := range v.Spans(chunkBytes) {
		if out.write(chunk); out.err != nil {
			return out.err
		}
		end.ChunkSizes = append(end.ChunkSizes, uint32(len(chunk)))
		cuts.add(span)
	}
	if end.Manifest, out.err = cuts.encode(); out.err != nil {
		return out.err
	}
	encoded := codec.Encode(&end)
	out.write(encoded)
	out.write(binary.BigEndian.AppendUint32(nil, uint32(len(encoded))))
	return out.err
}

// A partWriter follows each part with its checksum, and stops at the first error.
type partWriter struct {
	to     io.Writer
	offset int64
	err    error
}

func (w *partWriter) write(part []byte) {
	for _, data := range [][]byte{part, disk.Checksum(part, w.offset)} {
		if w.err != nil {
			return
		}
		if _, err := w.to.Write(data); err != nil {
			w.err = fmt.Errorf("cannot write the snapshot: %w", err)
		}
		w.offset += int64(len(data))
	}
}
