package engine

import (
	"harbor/chain"
	"harbor/internal/engine/trace"
	"harbor/internal/ledger"
)

// These add to Config.Work on the way to something costly.

func verifyTxs(work *trace.Work, txs []*chain.Tx) (bad []int) {
	work.TxSignatures.Add(uint64(len(txs)))
	work.SignatureBatches.Add(1)
	return chain.VerifyTxs(txs)
}

func (e *Engine) toRun(txs []*chain.Tx) []*chain.Tx {
	e.config.Work.TxsRun.Add(uint64(len(txs)))
	return txs
}

func (e *Engine) countUnchecked(checked func(*chain.Vote) bool) func(*chain.Vote) bool {
	return func(vote *chain.Vote) bool {
		if checked(vote) {
			return true
		}
		e.config.Work.VoteSignatures.Add(1)
		return false
	}
}

func (e *Engine) execute(block *chain.Block, trust ledger.Trust) (*ledger.Executed, error) {
	work, fresh := e.config.Work, uint64(max(int(block.Header.TxCount)-len(trust.Txs), 0))
	work.TxsParsed.Add(fresh)
	work.TxsRun.Add(fresh)
	if trust.Begun == nil {
		work.TxsRun.Add(uint64(len(trust.Txs)))
	}
	if !trust.Certified {
		work.TxSignatures.Add(fresh)
	}
	return e.machine.Execute(block, trust)
}
