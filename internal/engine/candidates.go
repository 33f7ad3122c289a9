package engine

import (
	"errors"
	"time"

	"harbor/chain"
	"harbor/internal/engine/catchup"
	"harbor/internal/ledger"
	"harbor/internal/p2p/wire"
)

// A fetch is the search for a block that has a certificate here, but whose body never came.
type fetch struct {
	hash  chain.Hash
	at    time.Duration
	tries int
}

// addCandidate records a valid block of the current height, with its outcome if it was just run.
func (e *Engine) addCandidate(block *chain.Block, executed *ledger.Executed) {
	h, hash := e.height, block.Header.Hash()
	h.blocks[hash] = block
	h.rules.OnValid(hash)
	if executed != nil {
		h.discard()
		h.executed = executed
	}
}

func (h *height) discard() {
	if h.executed != nil {
		h.executed.Discard()
		h.executed = nil
	}
}

// certified returns a certificate that vouches for a block, or nil. The lock is preferred, since
// those who prepared a block are sure to hold it.
func (h *height) certified(hash chain.Hash) *chain.Certificate {
	for _, certificate := range []*chain.Certificate{h.rules.Lock(), h.rules.Final()} {
		if certificate != nil && certificate.Block == hash {
			return certificate
		}
	}
	return nil
}

// fetchCandidate asks the signers of a block's certificate for it, one after another.
func (e *Engine) fetchCandidate(hash chain.Hash, wake *alarm) {
	h := e.height
	if h.fetch.hash != hash {
		h.fetch = fetch{hash: hash}
		if t := h.round.transfer; t != nil && !t.run && t.proposal.Vote.Block == hash {
			h.fetch.at = t.pullAt
		}
	}
	if !wake.reached(h.fetch.at, e.now()) {
		return
	}
	certificate := h.certified(hash)
	// Every other try goes to anyone, in case the signers are out of reach.
	anyone := h.fetch.tries%2 == 1
	if l := e.nextLink(func(l *link) bool {
		seat := l.seat(h.set)
		return anyone || seat >= 0 && certificate.Has(seat)
	}); l != nil {
		e.send(l, &wire.Message{WantCandidate: &wire.WantCandidate{Height: h.rules.Number, Hash: hash}})
	}
	h.fetch.tries++
	h.fetch.at = e.now() + pullAfter*time.Duration(min(1+h.fetch.tries, 8))
	wake.set(h.fetch.at)
}

func (e *Engine) onWantCandidate(l *link, want *wire.WantCandidate) {
	if e.config.Network.Queued(l.id) > catchup.MaxBacklog {
		return
	}
	block := e.height.blocks[want.Hash]
	if block == nil {
		record, err := e.blocks.Record(want.Height)
		if err != nil || record.Certificate.Block != want.Hash {
			return
		}
		block = &chain.Block{Header: record.Header, Body: record.Body}
	}
	e.config.Network.SendBulk(l.id, wire.Encode(&wire.Message{Candidate: block}))
}

// onCandidate takes a block that has a certificate. A quorum has run it, so it needs running here
// only once it is final.
func (e *Engine) onCandidate(block *chain.Block) error {
	if hash := block.Header.Hash(); e.height.certified(hash) == nil || e.height.blocks[hash] != nil {
		return nil
	}
	if chain.HashBody(block.Body) != block.Header.Body {
		return errors.New("a block's body is not the one that its header names")
	}
	e.addCandidate(block, nil)
	return nil
}
