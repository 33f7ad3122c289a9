package engine

import (
	"cmp"
	"errors"
	"time"

	"harbor/chain"
	"harbor/internal/consensus/signer"
	"harbor/internal/engine/catchup"
	"harbor/internal/engine/pace"
	"harbor/internal/engine/peerset"
	"harbor/internal/p2p/wire"
)

// A fetch is the search for a block that has a certificate here, but whose body never came.
type fetch struct {
	hash  chain.Hash
	at    time.Duration
	tries int
	// teller sent the newest certificate, so its link works and it hears a quorum. It may be nil.
	teller *peerset.Peer
}

// addCandidate records a valid block of the current height.
func (e *Engine) addCandidate(block *chain.Block) {
	h, hash := e.height, block.Header.Hash()
	if h.blocks[hash] == nil {
		e.dropSpareCandidates()
		h.blocks[hash] = block
	}
	h.rules.OnValid(hash)
	if lock := h.pendingLock(); lock != nil && lock.Block == hash {
		e.accept(lock)
	}
}

// putsOff holds back a late round's prepare certificate until its block is here. Its signers may all have dropped that
// block, and a third that was locked on it could then never vote again. To the rules this is only a late message.
func (h *height) putsOff(certificate *chain.Certificate) bool {
	if certificate.Kind != chain.KindPrepare || certificate.Round < signer.KeptRounds || h.blocks[certificate.Block] != nil {
		return false
	}
	// One whose block is lost must not displace the one that the leader has shown.
	pending, proposal := h.pendingLock(), h.round.block.Proposal()
	if pending == nil || proposal == nil || proposal.Vote.Block != pending.Block {
		h.round.putOff = certificate
	}
	return true
}

// pendingLock returns the certificate that waits for its block to become the lock, or nil.
func (h *height) pendingLock() *chain.Certificate {
	if h.round == nil || h.round.putOff == nil || !h.rules.Needs(h.round.putOff.Statement) {
		return nil
	}
	return h.round.putOff
}

// spareCandidates is how many blocks a node keeps at one height without having voted for them.
const spareCandidates = 4

// dropSpareCandidates keeps only what others may count on this node for, and what it needs itself. One that turns
// out to have a certificate is fetched again.
func (e *Engine) dropSpareCandidates() {
	h, signed := e.height, e.pen.Signer.Memory().Blocks
	if len(h.blocks) < len(signed)+spareCandidates {
		return
	}
	kept := make(map[*chain.Block]bool, len(signed))
	for _, block := range signed {
		kept[block] = true
	}
	kept[h.blocks[h.round.block.Built()]] = true
	if proposal := h.round.block.Proposal(); proposal != nil {
		kept[h.blocks[proposal.Vote.Block]] = true
	}
	for hash, block := range h.blocks {
		if !kept[block] && h.certified(hash) == nil {
			delete(h.blocks, hash)
			h.rules.OnDropped(hash)
		}
	}
}

// certified returns a certificate that vouches for a block, or nil. The lock is preferred, since
// those who prepared a block are sure to hold it.
func (h *height) certified(hash chain.Hash) *chain.Certificate {
	for _, certificate := range []*chain.Certificate{h.rules.Lock(), h.rules.Final(), h.pendingLock()} {
		if certificate != nil && certificate.Block == hash {
			return certificate
		}
	}
	return nil
}

// wanted returns the block that the node needs and has only a certificate for: the final one, a pending lock's, or the
// lock's if that is to be proposed again.
func (h *height) wanted() (hash chain.Hash, lacks bool) {
	proposal := h.round.block.Proposal()
	certificate, again := cmp.Or(h.rules.Final(), h.pendingLock()), proposal != nil && proposal.Lock != nil
	if certificate == nil && (again || h.round.leader != nil) {
		certificate = h.rules.Lock()
	}
	if certificate == nil {
		return hash, false
	}
	return certificate.Block, h.blocks[certificate.Block] == nil
}

// fetchCandidate asks for the block that is wanted, one peer after another.
func (e *Engine) fetchCandidate(alarm *pace.Alarm) {
	h := e.height
	hash, lacks := h.wanted()
	if !lacks || e.holdsBlock(hash) {
		return
	}
	if h.fetch.hash != hash {
		if h.fetch = (fetch{hash: hash, teller: h.fetch.teller}); h.round.block.MayBecome(hash) {
			h.fetch.at = alarm.Now + e.pace.Patience()
		}
	}
	if !alarm.Reached(h.fetch.at) {
		return
	}
	certificate := h.certified(hash)
	// Only the signers are sure to hold it, but they are the largest validators, and may be far or gone.
	p := e.peers.NextNearby(alarm.Now)
	if teller := h.fetch.teller; h.fetch.tries == 0 && teller != nil {
		p = teller
	} else if h.fetch.tries%2 == 1 || p == nil {
		anyone := h.fetch.tries%4 == 3
		p = e.peers.Next(func(p *peerset.Peer) bool { return anyone || p.Seat >= 0 && certificate.Has(p.Seat) })
	}
	h.fetch.tries++
	h.fetch.at = alarm.Now + e.pace.Patience()/2*time.Duration(min(h.fetch.tries, 16))
	if p != nil {
		e.send(p, &wire.Message{WantCandidate: &wire.WantCandidate{Height: h.rules.Number, Hash: hash}})
		h.fetch.at += 2 * e.peers.Trip(p)
	}
	alarm.Set(h.fetch.at)
}

func (e *Engine) onWantCandidate(p *peerset.Peer, m *wire.Message) {
	if m.WantCandidate.Hash == (chain.Hash{}) {
		e.sendDecision(p, m.WantCandidate.Height)
	} else if block := e.height.blocks[m.WantCandidate.Hash]; block == nil {
		e.server.Take(p.ID, p.Seat >= 0, m)
	} else if e.peers.Queued(p) <= catchup.MaxBacklog {
		e.serve(p, func() int {
			asker := peerset.To(p)
			e.config.Background(func() { e.post.Send(asker.Bulk(wire.NewCandidate(&block.Header, block.Body))) }, func() {})
			return len(block.Body)
		})
	}
}

// onCandidate takes a block that has a certificate, here or at an honest validator. A quorum has run it, so it needs running here
// only once it is final.
func (e *Engine) onCandidate(block *wire.Candidate) error {
	h, hash := e.height, block.Header.Hash()
	if h.certified(hash) == nil && hash != h.succession.commit.Block || h.blocks[hash] != nil {
		return nil
	}
	body, fits := wire.ExpandBody(block.Body, &block.Header)
	if !fits {
		return errors.New("a block's body is not the one that its header names")
	}
	e.addCandidate(&chain.Block{Header: block.Header, Body: body})
	return nil
}
