package pen

import (
	"sort"

	"harbor/chain"
	"harbor/internal/signer"
	"harbor/internal/storage/blockstore"
	"harbor/light"
)

// Grounds are all that a node can show of its position.
type Grounds struct {
	Position chain.Position
	Set      *chain.Set
	// Binding is the block to which the height's prepares are bound, or zero.
	Binding chain.Hash
	// Parent is the block before, which ParentSet has signed. Both are nil at height 1.
	Parent    *chain.CertifiedHeader
	ParentSet *chain.Set
	// Opening, Lock and Locked are as in signer.Proof.
	Opening, Lock *chain.Certificate
	Locked        *chain.Header
	// IsQuick means that the locked block is a quick one, for which no attendance is recorded.
	IsQuick bool
}

// A prover gets one request past the signer's doubts, in a job.
type prover struct {
	config  *Config
	grounds *Grounds
	// memory is from the signer's newest reply.
	memory *signer.Memory
}

// ask shows the signer more at each try. While blocks come calmly the first is enough, which has no parent and no set.
func (p *prover) ask(request func(signer.Proof) *signer.Request) (*signer.Reply, error) {
	g := p.grounds
	proof := signer.Proof{Opening: g.Opening, Lock: g.Lock, Locked: g.Locked, Binding: g.Binding}
	if g.Binding != (chain.Hash{}) && g.Lock != nil {
		proof.Parent = g.Parent
	}
	if g.Locked != nil && g.Set.Hash() != p.memory.Trusted.Hash {
		proof.Sets = [][]byte{g.Set.Encode()}
	}
	reply, err := p.do(request(proof))
	if err != nil || !isUnproven(reply) || g.Parent == nil {
		return reply, err
	}
	proof.Parent, proof.Sets = g.Parent, [][]byte{g.ParentSet.Encode(), g.Set.Encode()}
	if reply, err = p.do(request(proof)); err != nil || !isUnproven(reply) {
		return reply, err
	}
	// The signer may trust the checkpoint's set where it no longer trusts its own.
	for _, from := range []uint64{p.checkpointHeight(), 0} {
		if err := p.lead(from); err != nil {
			return nil, err
		}
	}
	return p.do(request(proof))
}

func (p *prover) do(request *signer.Request) (*signer.Reply, error) {
	reply, err := p.config.Session.Do(request)
	if err == nil && reply.Memory != nil {
		p.memory = reply.Memory
	}
	return reply, err
}

func isUnproven(reply *signer.Reply) bool {
	return reply.Refusal != nil && reply.Refusal.Cause == signer.Unproven
}

// lead takes the signer's trust as near to the parent as the log's headers from some height on allow. A step that
// is too long is halved.
func (p *prover) lead(from uint64) error {
	last := p.grounds.Parent.Header.Height - 1
	for step, tries := last, 0; tries < light.MaxFetches; tries++ {
		low := max(from, p.memory.Trusted.Height)
		if step < low {
			break
		}
		proof := p.stepAt(step)
		if proof == nil {
			from, step = step+1, last
			continue
		}
		switch reply, err := p.do(&signer.Request{Follow: proof}); {
		case err != nil || reply.Refusal != nil && step == low:
			return err
		case reply.Refusal != nil:
			step = low + (step-low)/2
		default:
			step = last
		}
	}
	return nil
}

// retrace shows the signer each step's signers. Where a step names those of the next, that ties the two however much they differ.
func (p *prover) retrace(steps []*blockstore.Record) error {
	for i, step := range steps {
		proof := &signer.Proof{Lock: &step.Certificate, Locked: &step.Header, Sets: [][]byte{step.Signers.Encode()}}
		if i+1 < len(steps) && step.Header.NextSigners == steps[i+1].Signers.Hash() {
			proof = &signer.Proof{Parent: &step.CertifiedHeader, Sets: append(proof.Sets, steps[i+1].Signers.Encode())}
		}
		if _, err := p.do(&signer.Request{Follow: proof}); err != nil {
			return err
		}
	}
	return nil
}

// stepAt returns nil if the log lacks that block or the next.
func (p *prover) stepAt(height uint64) *signer.Proof {
	header, err := p.config.Blocks.Header(height)
	if err != nil {
		return nil
	}
	proof := &signer.Proof{Parent: header}
	for _, signed := range []uint64{height, height + 1} {
		set, err := p.config.Blocks.Signers(signed)
		if err != nil {
			return nil
		}
		proof.Sets = append(proof.Sets, set.Encode())
	}
	return proof
}

// checkpointHeight returns the first height in the log whose set is no older than the checkpoint's.
func (p *prover) checkpointHeight() uint64 {
	return uint64(sort.Search(int(p.grounds.Parent.Header.Height), func(height int) bool {
		header, err := p.config.Blocks.Header(uint64(height))
		return err == nil && p.config.Checkpoint != nil && header.Header.ProviderHeight >= p.config.Checkpoint.ProviderHeight
	}))
}
