package sim

import (
	"slices"
	"time"

	"harbor/chain"
	"harbor/internal/signer"
	"harbor/internal/storage/disk"
	"harbor/internal/storage/disk/memdisk"
)

// recordDisk holds the signer's record. Unless that is kept apart, it shares every fault of the node's disk.
func (n *node) recordDisk() *memdisk.Disk {
	if n.remote != nil {
		return n.remote.disk
	}
	if n.apart != nil {
		return n.apart
	}
	return n.disk
}

// anyDisk is the one that a fault strikes.
func (n *node) anyDisk() *memdisk.Disk { return pick(n.world.rng, n.disk, n.recordDisk()) }

// fileTime is the machine's clock, which stamps its files. A remote signer's is true.
func (n *node) fileTime() time.Time {
	if n.remote != nil {
		return epoch.Std().Add(n.world.now)
	}
	return epoch.Std().Add(n.world.now + n.skew + n.step)
}

func (n *node) openSigner(folder disk.FS) (*signer.Signer, error) {
	n.recordDisk().SetClock(n.fileTime)
	return signer.Open(signer.Config{Disk: folder, Genesis: n.ledger.genesis, Keys: n.validator.keys, Now: n.fileTime, Boot: n.boot})
}

// knowsLoss reports whether the node's newest signer is under R4.
func (n *node) knowsLoss() bool { return n.signer.Status().Lost }

// restored returns a node's disk as it would be with a backup's files copied back, in place or after emptying it.
func (n *node) restored(backup *memdisk.Disk, inPlace bool) *memdisk.Disk {
	restored := memdisk.New()
	if inPlace {
		restored = n.disk.Clone()
		for _, name := range must(restored.List()) {
			if !slices.Contains(must(backup.List()), name) {
				succeed(restored.Remove(name))
			}
		}
	}
	// Copying takes a moment.
	restored.SetClock(func() time.Time { return n.fileTime().Add(10 * time.Millisecond) })
	restored.Overwrite(backup, true)
	return restored
}

// restoreHome copies a running node's files, and later puts them back.
func (w *world) restoreHome() any {
	n := pick(w.rng, w.nodes...)
	backup := n.disk.Clone()
	w.after(w.aWhile()/2, func() {
		if n.loseData(n.restored(backup, w.chance(0.5))) {
			w.later(n.start)
		}
	})
	return n
}

// loseSigner takes a record that was kept apart, and leaves the node its blocks.
func (w *world) loseSigner() any {
	n := pick(w.rng, w.nodes...)
	if n.apart == nil || !n.becomesFaulty(1) {
		return nil
	}
	n.cutPower()
	n.apart, n.backed = memdisk.New(), backed{}
	w.later(n.start)
	return n
}

// hijackSigner gives a hostile node one session with an honest validator's signer. All that it gets signed is seen
// by the checks and the cheats, and an honest node must then be able to go on with that signer.
func (w *world) hijackSigner() any {
	n := pick(w.rng, w.nodes...)
	// A record that shares the node's disk may have been rolled back, and then relies on an honest node.
	if n.validator == nil || !n.isHonest() || n.apart == nil && n.lostData || !n.becomesFaulty(2) {
		return nil
	}
	n.kill()
	if session, err := n.openSigner(n.recordDisk()); err == nil && !session.Status().Lost && session.Status().RecoveredAt == 0 {
		for range 40 {
			n.demand(session)
		}
		if at := session.Status().Position; at.Height > n.ledger.height()+1 {
			w.violate(promiseGrounds, "a hostile node has pushed the signer of %v to %v", n, at)
		}
	}
	w.later(n.start)
	return n
}

// demand asks for a vote near the signer's position, with a proof that is absent, misplaced or made up.
func (n *node) demand(session *signer.Signer) {
	w, c, memory := n.world, n.ledger, session.Status().Memory
	at := chain.Position{Height: max(memory.Position.Height+pick[uint64](w.rng, 0, 1, 1, 1, 2, 2, 3, 1000), 2) - 1}
	at.Round = pick(w.rng, 0, memory.Position.Round, memory.Position.Round+1)
	set := c.signersOf(min(at.Height, c.height()+1))
	self := slices.IndexFunc(set.Members(), func(member chain.Validator) bool { return member.Name == n.validator.name })
	if self < 0 {
		return
	}
	statement := chain.Statement{Kind: pick(w.rng, chain.KindProposal, chain.KindPrepare, chain.KindCommit), Position: at, Block: chain.Hash{1 + byte(w.rng.IntN(2))}}
	var proof signer.Proof
	switch w.rng.IntN(3) {
	case 0:
		proof = signer.Proof{Opening: memory.Opening, Lock: memory.Lock}
	case 1:
		proof = forgedProof(c.genesis.Domain, at)
		statement.Block = proof.Lock.Block
	}
	if len(w.plan.gaps) > 0 && at.Height > 1 {
		proof.Binding = pick(w.rng, chain.Hash{}, c.blocks[min(at.Height-1, c.height())].hash())
	}
	reply, err := signer.Ask(session, &signer.Request{Vote: &signer.Vote{Key: set.Members()[self].Key, Statements: []chain.Statement{statement}, Proof: proof}})
	switch lock := memory.Lock; {
	case err != nil:
	case statement.Kind == chain.KindCommit || lock != nil && lock.Height == at.Height:
		w.violate(promiseGrounds, "the signer of %v gave a hostile node a %v at %v, without a certificate or against its lock", n, statement.Kind, at)
	case at.Height <= c.height()+1:
		w.reach("vote for a hostile node")
		w.seeIn(c, statement.DomainOn(c.genesis.Domain, proof.Binding), chain.Vote{Statement: statement, Signer: uint16(self), Signature: reply.Signatures[0]})
	}
}

// forgedProof is signed by a set that the hostile node has made up.
func forgedProof(domain chain.Domain, at chain.Position) signer.Proof {
	key := chain.KeyFromSeed([32]byte{})
	set := must(chain.NewSet([]chain.Validator{{Name: "forger", Power: 1, Key: key.Public()}}))
	certify := func(statement chain.Statement) *chain.Certificate {
		return new(chain.NewCertificate(set, []chain.Vote{chain.SignVote(domain, key, 0, statement)}))
	}
	header := &chain.Header{Domain: domain, Height: at.Height, Signers: set.Hash()}
	return signer.Proof{
		Opening: certify(chain.Statement{Kind: chain.KindSkip, Position: chain.Position{Height: at.Height, Round: at.Round - 1}}),
		Lock:    certify(chain.Statement{Kind: chain.KindPrepare, Position: at, Block: header.Hash()}), Locked: header, Sets: [][]byte{set.Encode()},
	}
}
