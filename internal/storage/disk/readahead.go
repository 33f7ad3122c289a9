package disk

// An earlyReader can have the device read before anybody waits for it.
type earlyReader interface {
	expectScatteredReads()
	startRead(offset, length int64)
}

// MostEarlyBytes is as much as one StartRead fetches on any system.
const MostEarlyBytes = 128 << 10

// ExpectScatteredReads keeps the system from guessing what will be read next. The caller tells it, with StartRead.
func ExpectScatteredReads(file File) {
	if early, can := file.(earlyReader); can {
		early.expectScatteredReads()
	}
}

// StartRead sets a range on its way into the system's cache, and does not wait. Reads that are started together
// share one wake-up of the reader, which costs far more than a read does.
func StartRead(file File, offset, length int64) {
	if early, can := file.(earlyReader); can {
		early.startRead(offset, length)
	}
}
