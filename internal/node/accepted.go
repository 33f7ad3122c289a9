package node

import (
	"path/filepath"
	"slices"

	"harbor/chain"
	"harbor/internal/engine"
	"harbor/internal/node/accepted"
	"harbor/internal/storage/disk"
)

// recallAccepted comes before the node can answer anybody.
func (n *Node) recallAccepted() {
	var raw [][]byte
	n.accepted, raw = accepted.Open(disk.Loose(filepath.Join(n.config.Dir, "accepted")), n.config.Log)
	n.engine.Recall(raw)
}

// keepAccepted runs without the hold on the engine, so a slow write delays answers and no vote.
func (n *Node) keepAccepted(batches []*engine.Batch) {
	// One that is saved already needs no record.
	waits := func(a engine.Admission) bool { return a.Err == nil && (!a.Copy || n.engine.Pending(a.ID)) }
	if slices.ContainsFunc(batches, func(b *engine.Batch) bool { return slices.ContainsFunc(b.Admissions, waits) }) {
		n.accepted.Keep(n.engine.Clients())
	}
}

// forgetRefused is for each caller to wait for alone, since a disk that hangs holds it up for good.
func (n *Node) forgetRefused(admissions []engine.Admission) {
	var ids []chain.TxID
	for _, admission := range admissions {
		if admission.Err != nil {
			ids = append(ids, admission.ID)
		}
	}
	if len(ids) > 0 {
		n.accepted.Forget(n.engine.Clients(), ids)
	}
}
