package diskwatch

// ReserveBytes is the last of a disk, which no consumer's blocks may use up. The warnings have begun well before.
const ReserveBytes = leastFreeBytes / 4

// A Share is what one consumer's blocks have taken of the reserve. Its node is stopped once that is over half of what is left, so it
// gets a third. A stop costs the validator a penalty, so one that hardly grows runs on, whoever else has filled the disk.
type Share struct {
	// from is the size of its blocks when the count began.
	from int64
	// measuredAt is the free room when they were last measured, or 0 until the count begins.
	measuredAt int64
	// resumesAt is the free room at which a stopped node runs again. A third less is what it left, so no return takes the others' room.
	resumesAt int64
}

// Judge takes a disk's free bytes, and reports whether the node must be down. wasDown is false once an operator has started it,
// which gives it a new share. size measures its blocks.
func (s *Share) Judge(free int64, wasDown bool, size func() int64) (mustBeDown bool) {
	switch {
	case wasDown:
		return free < s.resumesAt
	case free >= ReserveBytes:
		*s = Share{}
	case free == 0:
		// Some file systems tell no free room, and one that truly has none stops the node by itself.
	case s.measuredAt == 0:
		*s = Share{from: size(), measuredAt: free}
	// A folder may have 100,000 files, so it is measured only when the room has changed by a sixteenth.
	case max(free-s.measuredAt, s.measuredAt-free) > free/16:
		s.measuredAt = free
		if taken := size() - s.from; 2*taken > free {
			*s = Share{resumesAt: min(free+free/2, ReserveBytes)}
			return true
		}
	}
	return false
}
