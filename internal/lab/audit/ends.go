package audit

import (
	"errors"
	"fmt"

	"harbor/chain"
	"harbor/codec"
	"harbor/internal/crosschain/provider"
)

// An inquest is what the provider's blocks hold about one retired ledger's last block.
type inquest struct {
	// closedAt has the hash of the block at which each key last closed, and votedFor the one that each validator backs.
	closedAt map[chain.PublicKey]chain.Hash
	votedFor map[string]chain.Hash
	// headers are those of these blocks. The zero hash, with no header, stands for the genesis.
	headers map[chain.Hash]*chain.Header
}

func (i *inquest) name(last *chain.Header) (hash chain.Hash) {
	if last != nil {
		hash = last.Hash()
	}
	i.headers[hash] = last
	return hash
}

// ends checks that the provider records a ledger's end once, in the block in which closings, votes or a takeover decide it.
type ends struct {
	counter
	timeline *timeline
	inquests map[chain.LedgerID]*inquest
}

func newEnds(t *timeline) *ends {
	e := &ends{counter{invariant: Ends}, t, map[chain.LedgerID]*inquest{}}
	for id := range t.consumers {
		e.inquests[id] = &inquest{map[chain.PublicKey]chain.Hash{}, map[string]chain.Hash{}, map[chain.Hash]*chain.Header{}}
	}
	return e
}

func (e *ends) check(b *block) error {
	announced := b.count(provider.EventEnded)
	for i, tx := range b.txs {
		for _, event := range b.results[i].Events {
			if event.Kind == provider.EventEnded {
				announced++
			}
		}
		for _, operation := range tx.Operations {
			if b.results[i].Failure != "" {
				break
			}
			if err := e.hear(b, operation); err != nil {
				return fmt.Errorf("transaction %v: %w", tx.ID, err)
			}
		}
	}
	for id, c := range e.timeline.consumers {
		end := c.lineage.End
		var err error
		switch {
		case end != nil && end.At == b.Height:
			announced, e.checked = announced-1, e.checked+1
			err = e.checkRecord(b, c, e.inquests[id])
		case end == nil || end.At > b.Height:
			err = e.checkOpen(b, c, e.inquests[id])
		}
		if err != nil {
			return fmt.Errorf("the end of %s: %w", c.name, err)
		}
	}
	if announced != 0 {
		return errors.New("the ends that the block announced are not those that the provider now has from it")
	}
	return nil
}

// hear takes an operation that has succeeded. The ledger's own audit checks the signatures of closings, since it has the genesis.
func (e *ends) hear(b *block, operation chain.Operation) error {
	inquestOf := func(id chain.LedgerID, unreadable error) (*inquest, error) {
		if c := e.timeline.consumers[id]; unreadable == nil && (c == nil || c.retired == 0 || c.retired >= b.Height) {
			return nil, fmt.Errorf("it speaks of the end of ledger %d, which is not retired", id)
		}
		return e.inquests[id], unreadable
	}
	switch operation.Kind {
	case provider.Close.Kind():
		closing, err := codec.Decode[provider.Closing](operation.Body)
		i, err := inquestOf(closing.Ledger, err)
		if err != nil {
			return err
		}
		c := e.timeline.consumers[closing.Ledger]
		i.closedAt[closing.Key], c.closings = i.name(closing.Last), append(c.closings, closing)
	case provider.VoteEnd.Kind():
		ballot, err := codec.Decode[provider.EndBallot](operation.Body)
		i, err := inquestOf(ballot.Ledger, err)
		if err != nil {
			return err
		}
		if i.votedFor[ballot.Validator] = i.name(ballot.Last); ballot.Withdraw {
			delete(i.votedFor, ballot.Validator)
		}
	}
	return nil
}

func (e *ends) checkRecord(b *block, c *consumer, i *inquest) error {
	end, successor := c.lineage.End, c.lineage.Successor
	if successor != nil && successor.Height != end.Height {
		return fmt.Errorf("it is block %d, and its successor starts from block %d", end.Height, successor.Height)
	}
	if end.By == provider.EndedByTakeover {
		if !e.isTakenOver(b, c) {
			return errors.New("no successor has launched")
		}
		return nil
	}
	hash := end.Hash
	if end.Height == 0 {
		hash = chain.Hash{}
	} else if last := i.headers[hash]; last == nil || last.Height != end.Height || last.State != end.State {
		return errors.New("nobody named a block of that height, hash and state")
	}
	if c.hasShownAbove(end.Height) {
		return fmt.Errorf("the provider had read a block after %d", end.Height)
	}
	isDecided := isQuorum(e.timeline.moments[b.Height-1].set, func(v chain.Validator) bool {
		backed, hasVoted := i.votedFor[v.Name]
		return hasVoted && backed == hash
	})
	if end.By != provider.EndedByVote {
		isDecided, _ = e.isClosed(b, c, i, hash)
	}
	if !isDecided {
		return fmt.Errorf("no quorum stands behind it by %s", end.By)
	}
	return nil
}

// checkOpen is for a ledger that has no record after the block.
func (e *ends) checkOpen(b *block, c *consumer, i *inquest) error {
	if e.isTakenOver(b, c) {
		if handover := c.lineage.Successor; b.rules >= chain.ProvenRules && (handover.Height > 0 || handover.NoBlocks) {
			return errors.New("it is not recorded, though a successor has launched")
		}
		return nil
	}
	for hash, last := range i.headers {
		if isClosed, isLiable := e.isClosed(b, c, i, hash); isClosed && isLiable && last != nil {
			return fmt.Errorf("it is not recorded, though a quorum has closed the ledger at block %d", last.Height)
		}
	}
	return nil
}

func (e *ends) isTakenOver(b *block, c *consumer) bool {
	if c.lineage.Successor == nil {
		return false
	}
	// One that launched during the audit is unknown.
	successor := e.timeline.consumers[c.lineage.Successor.ID]
	return successor != nil && successor.launched <= b.Height
}

// isClosed reports whether a quorum of a block's next signers has closed there, with keys that have stake behind them.
// Once that set is paid, the closers must also hold over a third of the present one.
func (e *ends) isClosed(b *block, c *consumer, i *inquest, hash chain.Hash) (isClosed, isLiable bool) {
	providerHeight := c.launched
	if last := i.headers[hash]; last != nil {
		providerHeight = last.NextProviderHeight
	}
	next, err := e.timeline.at(providerHeight)
	if err != nil {
		return false, false
	}
	staked := next.set
	if isLiable = providerHeight >= e.timeline.book.horizon; !isLiable {
		staked = e.timeline.moments[b.Height-1].set
	}
	var behind uint64
	isClosed = isQuorum(next.set, func(v chain.Validator) bool {
		seat, isStaked := staked.ByName(v.Name)
		if !isStaked {
			return false
		}
		at, hasClosed := i.closedAt[staked.Members()[seat].Key]
		if hasClosed = hasClosed && at == hash; hasClosed {
			behind += staked.Members()[seat].Power
		}
		return hasClosed
	})
	return isClosed && behind > staked.Power()/3, isLiable
}

func isQuorum(set *chain.Set, counts func(chain.Validator) bool) bool {
	var power uint64
	for _, member := range set.Members() {
		if counts(member) {
			power += member.Power
		}
	}
	return overTwoThirds(power, set.Power())
}

func (c *consumer) hasShownAbove(height uint64) bool {
	for shown := range c.headers {
		if shown > height {
			return true
		}
	}
	return false
}

// lastBlock checks the provider's record of a consumer's end against that ledger's own blocks.
type lastBlock struct {
	counter
	genesis *chain.Genesis
	self    *consumer
}

func (l *lastBlock) check(b *block) error {
	switch end := l.self.lineage.End; {
	case end == nil:
	case b.Height > end.Height && end.By == provider.EndedByClosings:
		return fmt.Errorf("the block is final, though a quorum closed the ledger at block %d", end.Height)
	case b.Height == end.Height && end.Hash != chain.Hash{} && end.Hash != b.hash:
		return fmt.Errorf("the provider has recorded %v as the last block, which is not this one", end.Hash)
	}
	return nil
}

func (l *lastBlock) finish() error {
	if end := l.self.lineage.End; end != nil && end.Height == 0 && (end.Hash != l.genesis.Hash() || end.State != l.genesis.FirstState) {
		return errors.New("the provider has recorded an end with no block that is not the genesis")
	}
	for _, closing := range l.self.closings {
		last := l.genesis.Hash()
		if closing.Last != nil {
			last = closing.Last.Hash()
		}
		if !closing.Key.Verify(chain.ClosingDigest(l.genesis.Domain, last), closing.Signature) {
			return fmt.Errorf("the provider took a closing that %v did not sign", closing.Key)
		}
	}
	return nil
}
