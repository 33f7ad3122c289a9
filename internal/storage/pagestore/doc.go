// Package pagestore keeps numbered pages of bytes in files, and saves small changes to them cheaply.
// It knows nothing of what the pages mean.
//
// An Edition is all the pages as one checkpoint left them. It never changes, and any goroutine may read
// it. A Writer makes the next edition, and a crash at any moment leaves either that or the one before.
//
// Pages lie on shelves of 4,096, and each shelf is one file that only grows. A page that changes is not
// written again. Its Delta is appended to the file and also kept in memory, so reading any page takes one
// read of the disk. When the deltas outgrow their budget, some shelves are written afresh without them.
//
// docs/storage.md specifies the files.
package pagestore
