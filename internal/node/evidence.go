package node

import (
	"os"
	"path/filepath"
	"slices"

	"harbor/chain"
	"harbor/codec"
	"harbor/internal/engine"
	"harbor/internal/engine/voting"
)

// keptEvidence is the double-signs that a node has seen. A halted ledger records none in a block, and
// its nodes are likely to be restarted before a relay comes.
type keptEvidence struct {
	Detected []chain.Evidence `max:"64"`
}

// evidencePath is in a folder, so that the file does not count as the node's data.
func (n *Node) evidencePath() string { return filepath.Join(n.config.Dir, "evidence", "detected") }

// evidence returns what the node has seen before its start, and then since.
func (n *Node) evidence() []*chain.Evidence {
	all := slices.Clone(n.recalled)
	n.with(func(e *engine.Engine) {
		for _, evidence := range e.Evidence() {
			all.Add(evidence)
		}
	})
	return all
}

func (n *Node) recallEvidence() (recalled voting.Detected) {
	kept := readSummed[keptEvidence](n.evidencePath())
	for i := range kept.Detected {
		recalled.Add(&kept.Detected[i])
	}
	return recalled
}

// keepEvidence runs until the node stops. A write that fails is tried again at the node's next turn.
func (n *Node) keepEvidence() {
	for written := []*chain.Evidence(n.recalled); ; {
		changed := n.turn.next()
		if all := n.evidence(); !slices.Equal(all, written) {
			if err := n.writeEvidence(all); err != nil {
				n.config.Log.Warn("a restart would lose this node's evidence of a double-sign", "cause", err)
			} else {
				written = all
			}
		}
		select {
		case <-changed:
		case <-n.done:
			return
		}
	}
}

func (n *Node) writeEvidence(all []*chain.Evidence) error {
	var kept keptEvidence
	for _, evidence := range all {
		kept.Detected = append(kept.Detected, *evidence)
	}
	if err := os.MkdirAll(filepath.Dir(n.evidencePath()), 0o700); err != nil {
		return err
	}
	return writeSummed(n.evidencePath(), codec.Encode(&kept))
}
