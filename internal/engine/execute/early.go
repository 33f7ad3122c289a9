package execute

import (
	"harbor/chain"
	"harbor/internal/ledger"
	"harbor/internal/storage/blockstore"
)

// AdvanceEarly runs the next height's block on top of an undecided parent, if the worker is free and all its parts are here.
// It takes one step, so that no save comes in between. If that fails, the run is left as it was.
func (p *Pipeline) AdvanceEarly(run *Run, parent chain.Hash) {
	parts := run.inOrder()
	if p.busy || p.isHeld != nil && p.isHeld() || run.triedEarly || run.IsOver() || len(parts) != run.end {
		return
	}
	offer, w := run.opening(), p.worker
	if run.triedEarly = true; offer == nil {
		return
	}
	for _, part := range parts {
		offer.Txs = append(offer.Txs, part.Txs...)
	}
	if len(offer.Txs) > stepTxs {
		return
	}
	var result *ledger.Executed
	var draft *blockstore.Draft
	p.busy, run.Working = true, true
	p.config.Stepping(func() { result, draft = w.doEarly(*offer, parent) }, func() {
		p.busy, run.Working, run.SteppedAt = false, false, p.config.Uptime()
		run.Result, run.Draft = result, draft
	})
}

func (w *worker) doEarly(offer ledger.Offer, parent chain.Hash) (*ledger.Executed, *blockstore.Draft) {
	if w.executed == nil || w.executed.Hash != parent {
		return nil, nil
	}
	offer.Time = max(offer.Time, w.executed.Head().Time+1)
	w.work.TxsRun.Add(uint64(len(offer.Txs)))
	executed, err := w.machine.BuildOn(w.executed, offer)
	if err != nil {
		return nil, nil
	}
	w.early, w.earlyDraft = executed, blockstore.NewDraft(w.machine.Head().Domain, offer.Time)
	w.earlyDraft.Finish(executed.Block, executed.Body.Txs, executed.Results)
	return w.early, w.earlyDraft
}
