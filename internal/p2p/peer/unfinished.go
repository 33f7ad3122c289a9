package peer

import "time"

// This file is what a mesh knows of the messages that are partly here.

// unfinishedMessageSizes is how many of the largest messages all links together may hold unfinished. A minority with
// a hundred seats could otherwise leave 25 GB hanging.
const unfinishedMessageSizes = 4

func (l *link) setReadAt(at time.Duration) {
	switch before := l.readAt.Swap(int64(at)); {
	case before == 0 && at != 0:
		l.mesh.arriving.Add(1)
	case before != 0 && at == 0:
		l.mesh.arriving.Add(-1)
	}
}

// noteUnfinished follows each frame.
func (l *link) noteUnfinished() {
	held := l.frames.held.Load()
	if held == 0 {
		l.setReadAt(0)
	}
	if held <= strangerAllowanceBytes {
		l.hoardsSince.Store(nil)
		return
	}
	if l.hoardsSince.Load() == nil {
		l.hoardsSince.Store(new(time.Now()))
	}
	// To look at every link for each piece would cost more than the piece.
	const piecesPerLook = 16
	if held/maxPieceBytes%piecesPerLook == 0 {
		l.mesh.trimUnfinished()
	}
}

// trimUnfinished ends the link that has been longest at a large message, while there are too many bytes of those. To end
// the largest would let many smaller ones keep a node from ever fetching a large block.
func (m *Mesh) trimUnfinished() {
	m.mu.Lock()
	defer m.mu.Unlock()
	for {
		var oldest *link
		total, first := 0, time.Now()
		for _, l := range m.roster.links {
			since := l.hoardsSince.Load()
			if since == nil || l.cause() != nil {
				continue
			}
			total += int(l.frames.held.Load())
			if oldest == nil || since.Before(first) {
				oldest, first = l, *since
			}
		}
		if total <= unfinishedMessageSizes*m.config.MaxMessage {
			return
		}
		oldest.end(errHoards)
	}
}

// arrivingGap is the longest between two packets of a message that is still coming, on a thin link that many share.
const arrivingGap = 200 * time.Millisecond

// IsArriving reports whether a message of id is partly here, and its bytes are still coming. That tells a full link from a silent peer.
func (m *Mesh) IsArriving(id ID) bool {
	// A node asks this of every peer several times a block, and mostly nothing is under way.
	if m.arriving.Load() == 0 {
		return false
	}
	l := m.link(id)
	if l == nil {
		return false
	}
	readAt := time.Duration(l.readAt.Load())
	return readAt != 0 && time.Since(l.greeted) < readAt+arrivingGap
}
