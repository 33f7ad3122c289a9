package trace

import "sync/atomic"

// Work counts the costly things that a node has done since its start. Any goroutine may add to it.
// The simulator charges processor time by these counts.
type Work struct {
	// TxSignatures and VoteSignatures are those checked, and SignatureBatches the calls that checked them.
	TxSignatures, VoteSignatures, SignatureBatches atomic.Uint64
	// TxsParsed and TxsRun include those of blocks that never became final.
	TxsParsed, TxsRun atomic.Uint64
}
