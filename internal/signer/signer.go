// Package signer holds a validator's keys, and its memory of what they have signed on one ledger. It takes nothing
// on its node's word but the end of R4 and R10, so a node that is wiped, restored or hostile cannot make it break these:
//
//	S1  It signs one statement of each kind at a position, and only after its record of that is flushed.
//	S2  It signs only at its position, which moves only forward, and only on a certificate. The exception is an
//	    early vote: a proposal or prepare in round 0 of the next height, which leaves position and lock as they are.
//	    A prepare that is bound to its parent may be one height further, and in round 0 S1 holds for each parent.
//	S3  Its lock changes only for a certificate of a higher round. It proposes and prepares no other block than its
//	    lock's, and commits only on a certificate of the same round and block.
//	S4  It checks a certificate against a set that it has traced from its own checkpoint.
//	S5  It closes a ledger only once its host knows of the retirement, and only where it has no lock above. It
//	    never votes after that.
//	S6  A record that is a copy, is missing, is that of other keys, or lacks a vote that they have signed
//	    may not be the newest. The signer then says that R4 applies.
//	S7  Once its machine has booted again, the record may be that of a rolled-back disk. Once another program has
//	    read its folder, a copy may have signed since. Then, or if it cannot tell, the signer says that R10 applies.
//
// Early votes make a calm block cost one check of a certificate: the lock, which also proves that the height before is over.
// A lock that is bound to its parent needs that block's certificate too, and the two share one batch.
package signer

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"harbor/chain"
	"harbor/internal/consensus"
	"harbor/light"
)

// A Signer signs for one ledger. It is safe for concurrent use.
type Signer struct {
	config Config
	// stored changes after a flush, and before the signatures that rest on it are made.
	stored atomic.Pointer[state]

	// changing guards the rest.
	changing sync.Mutex
	file     *recordFile
	failed   error
}

// A state is all that a signer knows. One that has been stored never changes.
type state struct {
	Status
	trust trust
	keys  keyring
	// isUnsure means that S7 applies.
	isUnsure bool
	// doubtedThrough is the provider's height when S7 last ended there, or untilNextVote. Elsewhere it is 0.
	doubtedThrough uint64
}

var errClosed = errors.New("the signer has been closed")

// Open reads a ledger's record. It works on a full disk too, so that the node can start and prune.
func Open(config Config) (*Signer, error) {
	if len(config.Keys) == 0 || len(config.Keys) > 2 {
		return nil, fmt.Errorf("a signer takes one key or two, not %d", len(config.Keys))
	}
	file, found, err := openRecord(config.Disk, config.Now, false)
	if err != nil {
		return nil, err
	}
	if file.domain != (chain.Domain{}) && file.domain != config.Genesis.Domain {
		return nil, errors.New("the signer's record belongs to another ledger or network")
	}
	if config.bringsKey(found.keys) { // S6
		found.keys.Brought = !found.Lost
		found.Lost, found.Copied = true, false
	}
	if file.domain = config.Genesis.Domain; found.trust.set == nil {
		if found.trust, err = trustOf(config.Genesis); err != nil {
			return nil, err
		}
	}
	s := &Signer{config: config, file: file}
	if err := s.checkBoot(found); err != nil {
		return nil, err
	}
	if !found.Lost {
		found.keys = found.keys.with(s.config.PublicKeys())
	}
	found.trust.isCurrent = !s.isBeforeCheckpoint(found.trust)
	// This mends a damaged copy. If it fails, it is tried again before anything is signed.
	_ = file.store(found)
	s.stored.Store(found)
	return s, nil
}

// Close leaves the record at rest.
func (s *Signer) Close() error {
	s.changing.Lock()
	defer s.changing.Unlock()
	if errors.Is(s.failed, errClosed) {
		return nil
	}
	s.failed = errClosed
	// A record that is not at rest is as a crash would have left it.
	_ = s.file.rest(s.stored.Load())
	return s.file.close()
}

// Status returns what is stored.
func (s *Signer) Status() Status { return s.stored.Load().Status }

// Do meets a request or refuses it. It fails only if the record cannot be stored, and then for good.
func (s *Signer) Do(request *Request) (*Reply, error) {
	reply, err := s.do(request)
	if refusal, refused := errors.AsType[*Refusal](err); refused {
		return &Reply{Refusal: refusal}, nil
	}
	return reply, err
}

func (s *Signer) do(r *Request) (*Reply, error) {
	switch domain := s.config.Genesis.Domain; {
	case r.Recall != nil:
		stored := s.stored.Load()
		return &Reply{Keys: s.config.PublicKeys(), Memory: stored.memory(), Standing: stored.answer(stored.Position)}, nil
	case r.Vote != nil:
		return s.vote(r.Vote)
	case r.Follow != nil:
		return s.change(r.Follow, (*change).follow)
	case r.Recover != nil:
		return s.change(&r.Recover.Proof, func(c *change) error { return c.recover(r.Recover.At) })
	case r.Outdate != nil:
		return s.change(nil, func(c *change) error { return c.outdate(r.Outdate) })
	case r.Close != nil:
		return s.close(r.Close)
	case r.Position != nil:
		standing := s.stored.Load().answer(r.Position.At)
		return s.signWithEach(&Reply{Standing: standing}, chain.PositionDigest(domain, r.Position.Nonce, standing.Position, standing.Lost)), nil
	case r.Whereabouts != nil:
		standing := s.stored.Load().standing(r.Whereabouts.At)
		if standing.Lost {
			return nil, errLost
		}
		return s.signWithEach(&Reply{Standing: standing}, chain.WhereaboutsDigest(domain, r.Whereabouts.Nonce, standing.Position, !standing.Locked)), nil
	case r.Lock != nil:
		return s.reportLock(*r.Lock)
	case r.Seal != nil:
		key, err := s.key(r.Seal.Key)
		if err != nil {
			return nil, err
		}
		return &Reply{Signatures: []chain.Signature{key.Sign(chain.PartDigest(domain, r.Seal.Word))}}, nil
	case r.Link != nil:
		return s.signWithEach(&Reply{}, chain.LinkDigest(domain, r.Link.ID)), nil
	case r.Describe != nil:
		return s.signWithEach(&Reply{}, chain.DescriptionDigest(domain, r.Describe.Text)), nil
	}
	return nil, refuse(Malformed, "the request is empty")
}

func (s *Signer) vote(v *Vote) (*Reply, error) {
	key, err := s.key(v.Key)
	if err != nil {
		return nil, err
	}
	reply, err := s.change(&v.Proof, func(c *change) error { return c.vote(v.Statements) })
	if err != nil {
		return nil, err
	}
	for _, statement := range v.Statements {
		reply.Signatures = append(reply.Signatures, key.Sign(statement.Digest(statement.DomainOn(s.config.Genesis.Domain, v.Proof.Binding))))
	}
	return reply, nil
}

// reportLock counts the node's lock too, since a commit that rests on it may still be on its way here.
func (s *Signer) reportLock(report consensus.LockReport) (*Reply, error) {
	stored := s.stored.Load()
	if stored.Lost {
		return nil, errLost
	}
	report.Position = stored.standing(report.Position).Position
	report.Locked = max(report.Locked, consensus.Rank(stored.Lock, report.Height))
	return s.signWithEach(&Reply{Lock: &report}, chain.LockDigest(s.config.Genesis.Domain, report.Position, report.Locked)), nil
}

func (s *Signer) close(proof *Proof) (*Reply, error) {
	reply, err := s.change(proof, (*change).close)
	if err != nil {
		return nil, err
	}
	return s.signWithEach(reply, chain.ClosingDigest(s.config.Genesis.Domain, reply.Memory.Closed.Hash)), nil
}

// change applies a rule to a copy of the state, and stores the outcome unless the rule refuses.
func (s *Signer) change(proof *Proof, apply func(*change) error) (*Reply, error) {
	s.changing.Lock()
	defer s.changing.Unlock()
	if s.failed != nil {
		return nil, s.failed
	}
	c := &change{state: *s.stored.Load(), signer: s, proof: proof}
	refusal := apply(c)
	if err := c.reliedOn.Verify(); err != nil { // S4
		return nil, refuse(Malformed, "%v", err)
	}
	if refusal != nil {
		return nil, refusal
	}
	next := c.state
	if s.failed = s.file.store(&next); s.failed != nil {
		return nil, s.failed
	}
	s.noteDoubts(s.stored.Swap(&next), &next)
	memory := next.memory()
	memory.Opening, memory.Lock = withoutSignatures(memory.Opening), withoutSignatures(memory.Lock)
	return &Reply{Memory: memory}, nil
}

func withoutSignatures(c *chain.Certificate) *chain.Certificate {
	if c == nil {
		return nil
	}
	return &chain.Certificate{Statement: c.Statement}
}

func (s *state) memory() *Memory {
	memory := s.Memory
	memory.Trusted = light.Link{Height: s.trust.height, Hash: s.trust.set.Hash()}
	return &memory
}

// standing may overstate the position, which only makes the restart rules of others wait longer.
func (s *state) standing(claimed chain.Position) *Standing {
	if claimed.Before(s.Position) {
		claimed = s.Position
	}
	return &Standing{Position: claimed, Locked: s.Lock != nil && s.Lock.Height == claimed.Height, Lost: s.Lost}
}

// answer is standing for the restart rules, under which a signer that is unsure vouches for nobody.
func (s *state) answer(claimed chain.Position) *Standing {
	standing := s.standing(claimed)
	standing.Lost = standing.Lost || s.isUnsure
	return standing
}

func (s *Signer) key(public chain.PublicKey) (chain.PrivateKey, error) {
	if i := slices.Index(s.config.PublicKeys(), public); i >= 0 {
		return s.config.Keys[i], nil
	}
	return chain.PrivateKey{}, refuse(Malformed, "it does not hold key %v", public)
}

func (s *Signer) signWithEach(reply *Reply, digest chain.Hash) *Reply {
	reply.Keys = s.config.PublicKeys()
	for _, key := range s.config.Keys {
		reply.Signatures = append(reply.Signatures, key.Sign(digest))
	}
	return reply
}

func (s *Signer) isRetired() bool { return s.config.Retired != nil && s.config.Retired() }

var errLost = refuse(Unsafe, "its record may lack some of what the validator has signed")

func refuse(cause Cause, format string, arguments ...any) error {
	return &Refusal{Cause: cause, Detail: fmt.Sprintf(format, arguments...)}
}
