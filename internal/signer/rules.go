package signer

import (
	"slices"

	"harbor/chain"
	"harbor/internal/consensus"
	"harbor/light"
)

// mostEarlyVotes leaves room in the record for the two that name no parent.
const mostEarlyVotes = 62

// A change is one request's work on a copy of the state. It replaces slices, since the stored state shares them.
type change struct {
	state
	signer *Signer
	proof  *Proof
	// reliedOn is checked once the rule has ended, and before anything is stored.
	reliedOn chain.CertificateBatch
}

func (c *change) vote(statements []chain.Statement) error {
	if len(statements) == 0 {
		return refuse(Malformed, "a vote has no statement")
	}
	at := statements[0].Position
	reach := c.Position.Height + 1
	if c.proof.Binding != (chain.Hash{}) && len(statements) == 1 && statements[0].Kind == chain.KindPrepare {
		reach++
	}
	isEarly := at.Round == 0 && at.Height > c.Position.Height && at.Height <= reach && c.proof.Lock == nil
	for _, s := range statements {
		if !s.Kind.IsValid() || s.Position != at || (s.Kind == chain.KindSkip) != (s.Block == chain.Hash{}) {
			return refuse(Malformed, "a vote's statements are of no known kind, or of different positions")
		}
		isEarly = isEarly && (s.Kind == chain.KindProposal || s.Kind == chain.KindPrepare)
	}
	switch {
	case c.Closed != nil: // S5
		return refuse(Unsafe, "it has closed the ledger at block %d", c.Closed.Height)
	case at.Before(c.Position): // S2
		return refuse(Unsafe, "%v is before its position %v", at, c.Position)
	case !isEarly:
		if err := c.reach(at); err != nil {
			return err
		}
	}
	for _, s := range statements {
		// A node has its last votes signed again as it starts.
		if s.Kind != chain.KindSkip && c.Lacks(s) {
			c.noteCleared(at.Height)
		}
		if err := c.add(s); err != nil {
			return err
		}
	}
	return nil
}

// noteCleared takes a new vote for a block as the node's word that the restart rules are met.
func (c *change) noteCleared(height uint64) {
	if c.isUnsure = false; c.RecoveredAt == untilNextVote {
		c.RecoveredAt = height - 1
	}
	if c.doubtedThrough == untilNextVote {
		c.doubtedThrough = height - 1
	}
}

func (c *change) add(s chain.Statement) error {
	for _, signed := range c.SignedOn(s.Position, c.proof.Binding) {
		if signed == s {
			return nil
		}
		if signed.Kind == s.Kind { // S1
			return refuse(Unsafe, "another %v is already signed at %v", s.Kind, s.Position)
		}
	}
	if filedUnder(s, c.proof.Binding) != (chain.Hash{}) && len(c.Early) >= mostEarlyVotes {
		return refuse(Unsafe, "it has signed too many early votes")
	}
	if c.Add(s, c.proof.Binding); s.Position != c.Position {
		return nil
	}
	return c.checkLock(s)
}

// checkLock is S3.
func (c *change) checkLock(s chain.Statement) error {
	certifies := func(lock *chain.Certificate) bool {
		return lock != nil && lock.Position == s.Position && lock.Block == s.Block
	}
	switch {
	case s.Kind == chain.KindSkip:
	case s.Kind != chain.KindCommit:
		if c.Lock != nil && c.Lock.Block != s.Block {
			return refuse(Unsafe, "it is locked on another block since round %d", c.Lock.Round)
		}
	case certifies(c.Lock):
	case certifies(c.proof.Lock) && c.Lock != nil && c.Lock.Round > s.Round:
		// Only a later lock may stay. Round 0 can have two certificates, a plain one and a bound one.
		return c.verify(c.proof.Lock)
	default:
		return refuse(Unproven, "a commit needs a certificate of its round and block")
	}
	return nil
}

// reach moves to a position that is not before the signer's, and takes the proof's lock if that is news.
func (c *change) reach(at chain.Position) error {
	lock, opening := c.proof.Lock, c.proof.Opening
	if lock != nil && (lock.Height != at.Height || lock.Kind != chain.KindPrepare && lock.Kind != chain.KindCommit) {
		return refuse(Malformed, "the lock is no prepare or commit certificate of height %d", at.Height)
	}
	if lock != nil && (at.Height > c.Position.Height || c.Lock == nil || lock.Round > c.Lock.Round) {
		if err := c.verify(lock); err != nil {
			return err
		}
		c.Enter(chain.Position{Height: at.Height}, nil)
		c.Lock = lock
	}
	switch {
	case at == c.Position:
		return nil
	case at.Round == 0:
		return c.followTo(at.Height)
	case opening == nil || opening.Statement != chain.Statement{Kind: chain.KindSkip, Position: chain.Position{Height: at.Height, Round: at.Round - 1}}:
		return refuse(Unproven, "no skip certificate opens %v", at)
	}
	if err := c.verify(opening); err != nil {
		return err
	}
	c.Enter(at, opening)
	return nil
}

// Enter moves to a position, if that is later, and adopts the early votes that were signed there.
func (m *Memory) Enter(at chain.Position, opening *chain.Certificate) {
	if !m.Position.Before(at) {
		return
	}
	if at.Height > m.Position.Height {
		m.Lock, m.Voted, m.Parent = nil, m.HasVoted(at.Height), chain.Hash{}
	}
	adopted := m.SignedOn(at, chain.Hash{})
	m.Position, m.Opening, m.Statements = at, opening, adopted
	m.Early = slices.DeleteFunc(slices.Clone(m.Early), func(v EarlyVote) bool { return v.Before(at) || v.Position == at && v.Parent == chain.Hash{} })
}

// filedUnder returns the parent that is remembered with a statement, at a height whose prepares are bound to one. Only
// round 0 can have a prepare for each parent, and a plain one beside those.
func filedUnder(s chain.Statement, binding chain.Hash) (parent chain.Hash) {
	if s.Kind == chain.KindPrepare && s.Round == 0 {
		parent = binding
	}
	return parent
}

// Add remembers a statement that is not before Position. binding is as in a Proof.
func (m *Memory) Add(s chain.Statement, binding chain.Hash) {
	if slices.Contains(m.SignedOn(s.Position, binding), s) {
		return
	}
	m.Voted = m.Voted || s.Position == m.Position && s.Kind != chain.KindSkip
	if parent := filedUnder(s, binding); s.Position != m.Position || parent != (chain.Hash{}) {
		m.Early = append(slices.Clip(m.Early), EarlyVote{s, parent})
	} else {
		m.Statements = append(slices.Clip(m.Statements), s)
	}
}

// HasVoted reports whether a vote for a block is remembered at a height that is not below Position.
func (m *Memory) HasVoted(height uint64) bool {
	return m.Voted && m.Position.Height == height || slices.ContainsFunc(m.Early, func(v EarlyVote) bool { return v.Height == height })
}

// SignedAt returns what is remembered of a position, early votes included.
func (m *Memory) SignedAt(at chain.Position) []chain.Statement {
	return m.signed(at, func(EarlyVote) bool { return true })
}

// SignedOn is SignedAt with only the votes that count if the height's prepares are bound to a parent, or are plain if that is zero.
func (m *Memory) SignedOn(at chain.Position, parent chain.Hash) []chain.Statement {
	return m.signed(at, func(v EarlyVote) bool { return v.Parent == filedUnder(v.Statement, parent) })
}

func (m *Memory) signed(at chain.Position, counts func(EarlyVote) bool) (signed []chain.Statement) {
	for _, s := range m.Statements {
		if at == m.Position && counts(EarlyVote{Statement: s}) {
			signed = append(signed, s)
		}
	}
	for _, early := range m.Early {
		if early.Position == at && counts(early) {
			signed = append(signed, early.Statement)
		}
	}
	return signed
}

// recover takes the node's word that R4 or R10 has ended, since the answers that end it come unsigned over the node's links.
func (c *change) recover(at chain.Position) error {
	if c.isUnsure = false; !c.Lost {
		return nil
	}
	if c.Position.Before(at) {
		if err := c.reach(at); err != nil {
			return err
		}
	}
	c.Lost, c.Copied, c.RecoveredAt = false, false, c.Position.Height-1
	c.keys = c.keys.with(c.signer.config.PublicKeys())
	return nil
}

// close is S5.
func (c *change) close() error {
	last := light.Link{Hash: c.signer.config.Genesis.Hash()}
	if parent := c.proof.Parent; parent != nil {
		last = light.LinkOf(&parent.Header)
	}
	switch {
	case c.Closed != nil && c.Closed.Hash == last.Hash:
		// A later key signs it again, though that has no seat.
		return nil
	case !c.signer.isRetired():
		return refuse(Unproven, "its host knows of no retirement")
	case c.Lost:
		return errLost
	case c.Position.Height-1 > last.Height || c.Lock != nil && c.Lock.Height > last.Height:
		return refuse(Unsafe, "it may have committed a block after %d", last.Height)
	}
	if !c.knowsSetOf(last.Height + 1) {
		if err := c.followTo(last.Height + 1); err != nil {
			return err
		}
	}
	// Otherwise it could be the heir of a seat whose votes it knows nothing of.
	if !consensus.Seats(c.trust.set, c.signer.config.PublicKeys()) {
		return refuse(Unsafe, "it has no seat after block %d", last.Height)
	}
	c.Closed = &last
	return nil
}
