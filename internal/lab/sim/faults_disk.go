package sim

import (
	"slices"
	"time"

	"harbor/chain"
	"harbor/internal/p2p/wire"
	"harbor/internal/storage/disk/memdisk"
)

// failDisk cuts a node's power at one of its next few disk operations, which may be those of a restart.
func (w *world) failDisk() any {
	hit := w.victims()
	for _, n := range hit {
		disk := n.anyDisk()
		if w.chance(0.2) {
			n.cutPower()
			w.after(0, n.start)
		}
		disk.FailAfter(w.rng.IntN(16))
		w.after(w.calmAt-w.now, func() { disk.FailAfter(-1) })
	}
	return hit
}

// failFlush fails a flush soon, and cuts the power some time after the restart. Only that shows what
// the node has read back from memory and taken for saved.
func (w *world) failFlush() any {
	hit := w.victims()
	for _, n := range hit {
		disk := n.anyDisk()
		disk.FailFlush(w.rng)
		w.later(func() {
			disk.FailFlush(nil)
			n.cutPower()
			w.later(n.start)
		})
	}
	return hit
}

func (w *world) fillDisk() any {
	n := pick(w.rng, w.nodes...)
	disk := n.anyDisk()
	disk.SetCapacity(disk.Used() + 1 + w.rng.Int64N(4000))
	w.later(func() { disk.SetCapacity(0) })
	return n
}

func (w *world) damageDisk() any {
	n := pick(w.rng, w.nodes...)
	if !n.loseData(n.disk) {
		return nil
	}
	var files []string
	for range 1 + w.rng.IntN(4) {
		files = append(files, n.disk.Damage(w.rng))
	}
	w.later(n.start)
	return []any{n, files}
}

func (w *world) wipeDisk() any {
	n := pick(w.rng, w.nodes...)
	if !n.loseData(memdisk.New()) {
		return nil
	}
	w.later(n.start)
	return n
}

func (w *world) rollDiskBack() any {
	n := pick(w.rng, w.nodes...)
	if len(n.backups) == 0 || !n.loseData(pick(w.rng, n.backups...).Clone()) {
		n.backups = append(n.backups, n.disk.Clone())
		for _, other := range n.ledger.nodes {
			if len(other.backups) == 0 {
				other.backups = append(other.backups, other.disk.Clone())
			}
		}
		return nil
	}
	w.later(n.start)
	return n
}

// ambushVoter waits for a ledger's next proposal or vote, then restarts its signer at once from a disk
// that has no trace of it, while the height is kept from ending.
func (w *world) ambushVoter() any {
	c, kind := pick(w.rng, w.ledgers...), pick(w.rng, chain.KindProposal, chain.KindPrepare, chain.KindCommit)
	backups := map[*node]*memdisk.Disk{}
	for _, n := range c.nodes {
		backups[n] = n.disk.Clone()
	}
	sprung := false
	w.after(min(3*time.Second, w.calmAt-w.now), w.mesh.sieves.add(func(from, _ *node, m *wire.Message) bool {
		if from.ledger != c {
			return false
		}
		if !sprung && castsVote(m, kind) {
			sprung = true
			w.after(0, func() {
				if from.loseData(backups[from]) {
					from.start()
				}
			})
		}
		return sprung && (castsVote(m, chain.KindCommit) || certifies(m, chain.KindCommit))
	}))
	return []any{c, kind}
}

// loseData stops a node and gives it another disk, unless that would put a third of the power at fault.
func (n *node) loseData(replacement *memdisk.Disk) bool {
	if !n.becomesFaulty(1) {
		return false
	}
	n.replaceDisk(replacement)
	return true
}

// becomesFaulty counts a node as faulty for the next few heights, unless that would put a third of the power at fault.
//
// A validator that lost data counts as faulty until it, and each whose recovery overlapped its own,
// has flushed a final block at the highest height that it had signed in.
func (n *node) becomesFaulty(heights uint64) bool {
	c := n.ledger
	if !slices.ContainsFunc(c.recovering, func(other *node) bool { return other.saved < other.recoversAt }) {
		c.recovering = nil
	}
	if n.validator != nil {
		var faulty []int
		for _, v := range n.world.validators {
			if v == n.validator || v.cheat != nil || slices.ContainsFunc(c.recovering, func(other *node) bool { return other.validator == v }) {
				faulty = append(faulty, v.index)
			}
		}
		if !n.world.plan.tolerates(faulty) {
			return false
		}
		c.recovering, n.recoversAt = append(c.recovering, n), max(n.recoversAt, c.height()+heights)
	}
	return true
}

func (n *node) replaceDisk(replacement *memdisk.Disk) {
	n.cutPower()
	n.disk, n.saved, n.backed, n.lostData = replacement, 0, backed{}, true
}
