// Package voting is where votes and certificates go: through the disk before they are signed, to a
// round's collectors, and into the tallies of the newest heights.
package voting

import (
	"harbor/chain"
	"harbor/internal/consensus/signer"
	"harbor/internal/engine/job"
)

// A Pen signs beside the engine. All that is staged in one turn shares one flush.
type Pen struct {
	Signer     *signer.Signer
	Background job.Runner
	// Fail takes the error after which nothing more is signed.
	Fail func(error)

	// waiting has one entry for each statement that is staged.
	waiting []func(chain.Vote)
	busy    bool
}

// Sign hands then a vote, once the statement and its grounds are flushed.
func (p *Pen) Sign(set *chain.Set, statement chain.Statement, grounds signer.Grounds, then func(chain.Vote)) {
	if err := p.Signer.Stage(set, statement, grounds); err != nil {
		p.Fail(err)
		return
	}
	p.waiting = append(p.waiting, then)
}

// Advance starts a flush, if there is cause and none is under way.
func (p *Pen) Advance() {
	if p.busy || len(p.waiting) == 0 {
		return
	}
	var votes []chain.Vote
	var err error
	flush, waiting := p.Signer.TakeFlush(), p.waiting
	p.busy, p.waiting = true, nil
	p.Background(func() { votes, err = flush() }, func() {
		if err != nil {
			p.Fail(err)
			return
		}
		p.busy = false
		for i, then := range waiting {
			then(votes[i])
		}
	})
}
