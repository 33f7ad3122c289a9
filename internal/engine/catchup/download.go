package catchup

import (
	"errors"

	"harbor/codec"
	"harbor/internal/p2p/wire"
	"harbor/internal/storage/disk"
	"harbor/internal/storage/snapshot"
)

const downloadName = "state.download"

// A download keeps the chunks fetched so far, so that a restart need not fetch them again.
type download struct {
	fs      disk.FS
	journal *disk.Journal
}

// resumeDownload gives chunks whatever an earlier try fetched of the same snapshot.
func resumeDownload(fs disk.FS, height uint64, chunks *snapshot.Restore) (*download, error) {
	journal, records, err := disk.OpenJournal(fs, downloadName)
	if err != nil {
		return nil, err
	}
	d := &download{fs, journal}
	for _, record := range records {
		chunk, bad := codec.DecodeShared[wire.Chunk](record)
		if bad != nil || chunk.Height != height || chunks.Add(int(chunk.Piece)-1, chunk.Data) != nil {
			return d, journal.Reset()
		}
	}
	return d, nil
}

func (d *download) keep(chunk *wire.Chunk) error { return d.journal.Append(codec.Encode(chunk)) }

func (d *download) close() error { return d.journal.Close() }

func (d *download) remove() error { return errors.Join(d.close(), d.fs.Remove(downloadName)) }
