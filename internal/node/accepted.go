package node

import (
	"path/filepath"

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

// noteAccepted runs without the hold on the engine, so a slow write delays answers and no vote.
func (n *Node) noteAccepted(admissions []engine.Admission) {
	ids := make([]chain.TxID, 0, len(admissions))
	for _, admission := range admissions {
		// One that is saved already needs no record.
		if admission.Err != nil || n.engine.Pending(admission.ID) {
			ids = append(ids, admission.ID)
		}
	}
	n.accepted.Note(n.engine.Clients(), ids)
}
