package api

import "time"

// The limits of one call. A node refuses a request that passes one, and names it.
const (
	// MaxRequestBytes bounds a request, or one message of a stream of them.
	MaxRequestBytes = 2 << 20
	// MaxResponseBytes is what a client should be ready to read in one message: a full page, and
	// one more block of the largest size with its results.
	MaxResponseBytes = 192 << 20
	// UsualResponseBytes is the most that gRPC's own clients read by default. A node ends a page of blocks, or a
	// stream's message of receipts, before it passes this, unless the first item alone does.
	UsualResponseBytes = 4 << 20
	// MaxBatch bounds the transactions and ids of one request.
	MaxBatch = 1024
	// MaxWait bounds every wait_ms.
	MaxWait = 30 * time.Second
	// MaxPageBlocks bounds a page of blocks, which also ends once it holds MaxPageBytes.
	MaxPageBlocks = 128
	MaxPageBytes  = 2 << 20
	// MaxPageTxs bounds the decoded transactions of one GetBlock.
	MaxPageTxs = 200
	// MaxAttendanceBlocks bounds the blocks that GetAttendance reads.
	MaxAttendanceBlocks = 100
	// MaxQueryBytes bounds a query's request.
	MaxQueryBytes = 16 << 10
	// CallsAtOnce is in the refusal of a node that is moving as many files as it may.
	CallsAtOnce = "such calls at once"
	// FilePartBytes is the size of the parts in which a snapshot file travels.
	FilePartBytes = 256 << 10
)
