package catchup

import (
	"errors"

	"harbor/internal/engine/pace"
)

// spareBytes is left for the blocks and votes of every node on the disk.
const spareBytes = 16 << 20

var errNoRoom = errors.New("too little room is free")

// pagesBytes is the room for a state whose chunks have some size, with a margin for the pages' indexes.
func pagesBytes(chunksBytes int64) int64 { return chunksBytes + chunksBytes/8 + spareBytes }

// openLarge readies the files of a large state's download, unless that would fill the disk. The copy of the chunks
// gives way to the pages.
func (s *Sync) openLarge(d *download) error {
	large, size := s.config.Snapshots.Large, d.chunks.RoughBytes()
	needs := max(pagesBytes(size), s.tooLittle+spareBytes)
	if d.open(); !large.HasRoom(needs + size - d.fileBytes()) {
		d.remove()
		if !large.HasRoom(needs) {
			return errNoRoom
		}
	}
	// Without a note, no start resumes from it. That waits for its first checkpoint, by when the node has made the whole jump.
	d.pages = large.Begin(nil)
	d.chunks.Into(d.pages)
	return nil
}

// lackRoom gives up a download for which the disk has no room. The blocks may well fit, and somebody may free more.
func (s *Sync) lackRoom(cause error) {
	d, large := s.download, s.config.Snapshots.Large
	d.dropPages()
	d.remove()
	if d.pages != nil && large.Free != nil {
		s.tooLittle = large.Free()
	}
	s.config.Log.Warn("the disk has no room for a peer's state, so the node runs blocks instead, if its peers still have them",
		"height", d.height, "needs_mib", max(pagesBytes(d.chunks.RoughBytes()), s.tooLittle+spareBytes)>>20, "cause", cause)
	s.restore, s.download, s.roomAt = nil, nil, s.asker.now+pace.AbsentAfter
}
