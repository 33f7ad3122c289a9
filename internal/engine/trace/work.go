package trace

import "sync/atomic"

// Work counts what a node has done since its start. Any goroutine may add to it. The simulator charges
// processor time by the first counts, and the others show what each fast path did.
type Work struct {
	// TxSignatures and VoteSignatures are those checked, and SignatureBatches the calls that checked them.
	TxSignatures, VoteSignatures, SignatureBatches atomic.Uint64
	// TxsParsed and TxsRun include those of blocks that never became final.
	TxsParsed, TxsRun atomic.Uint64

	// LateTxs were still to be run when their block's proposal came.
	LateTxs atomic.Uint64
	// RunsUsed counts the blocks that had been run by the time they were final, and RunsDiscarded
	// those that were begun and never became final.
	RunsUsed, RunsDiscarded atomic.Uint64
	// Shards counts those received, and Pulls the requests for missing ones.
	Shards, Pulls atomic.Uint64
	// PartBytes is the size of the parts received, and PartTxs the transactions in them. Unread counts the
	// blocks whose parts referred to older blocks that the node lacked.
	PartBytes, PartTxs, Unread atomic.Uint64
	// Forwards counts the messages sent to leaders, and TxsForwarded the transactions in them.
	Forwards, TxsForwarded atomic.Uint64
	// Seeks counts the requests for a carrier, and RoundsCarried the rounds whose leader was heard only through one.
	Seeks, RoundsCarried atomic.Uint64
	// Ignored counts the messages passed over because their peer had spent its budget.
	Ignored atomic.Uint64
}

// A Count is one of the counts, as a metric.
type Count struct {
	Name, Help string
	Value      uint64
}

// Counts returns those that an operator can learn from.
func (w *Work) Counts() []Count {
	return []Count{
		{"transaction_signatures", "Signatures of transactions checked. About one for each that is saved is the least.", w.TxSignatures.Load()},
		{"vote_signatures", "Signatures of votes checked.", w.VoteSignatures.Load()},
		{"transactions_run", "Transactions run, in blocks that became final or not.", w.TxsRun.Load()},
		{"transactions_late", "Transactions that were still to be run when their block was proposed.", w.LateTxs.Load()},
		{"speculation_used", "Blocks that had been run by the time they were final.", w.RunsUsed.Load()},
		{"speculation_discarded", "Blocks that were begun and never became final.", w.RunsDiscarded.Load()},
		{"shards_received", "Shards of blocks received.", w.Shards.Load()},
		{"shard_pulls", "Requests for shards that had not come.", w.Pulls.Load()},
		{"part_bytes", "Bytes of the parts of others' blocks, in the compact form and without spare shards.", w.PartBytes.Load()},
		{"part_transactions", "Transactions in the parts of others' blocks.", w.PartTxs.Load()},
		{"blocks_unread", "Blocks that were fetched whole, since their parts referred to older blocks that the node lacked.", w.Unread.Load()},
		{"forwards", "Messages with transactions sent to leaders.", w.Forwards.Load()},
		{"transactions_forwarded", "Transactions sent to leaders, repeats included.", w.TxsForwarded.Load()},
		{"carriers_sought", "Times that a few peers were asked for a leader that was not heard.", w.Seeks.Load()},
		{"rounds_carried", "Rounds whose leader was heard only through another validator. Many mean that links are cut.", w.RoundsCarried.Load()},
		{"peer_messages_ignored", "Messages passed over because their peer had spent its budget.", w.Ignored.Load()},
	}
}
