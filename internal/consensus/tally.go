package consensus

import (
	"cmp"
	"slices"

	"harbor/chain"
)

// A Tally holds the votes that a node has seen at one height, alone or in certificates. It makes
// certificates of them, and notices double-signing.
//
// Signatures are checked late and together: when a quorum is possible, or when two votes conflict.
// That is sound only for a vote from its signer's own link, where a bad one can displace nobody
// else's. One that comes any other way is checked at once.
type Tally struct {
	// OnConflict, if set, is called when TakeConflicts has more to return.
	OnConflict func()
	// Parent is the block to which the height's prepares are bound, or zero.
	Parent chain.Hash

	domain chain.Domain
	set    *chain.Set
	boxes  map[boxKey]*box
	// round is the node's own, which bounds the rounds that are kept.
	round     uint32
	conflicts [][2]chain.Vote
	verify    func([]chain.Signed) (bad []int)
	// forgeries counts the bad signatures of each signer.
	forgeries map[uint16]int
	// late has each signer's votes of rounds that are no longer kept.
	late map[lateKey]*lateVotes
}

// mostForgeries is how many bad signatures a member may have checked at one height. Its lone votes are
// then passed over, since each could cost another check.
const mostForgeries = 4

// keptRounds is how many rounds before the node's own are still counted.
const keptRounds = 4

type boxKey struct {
	round uint32
	kind  chain.Kind
}

// A box has one place for each member's vote of one kind and round.
type box struct {
	// subject is what its votes have in common, which is all but the block.
	subject chain.Statement
	ballots []ballot
	power   map[chain.Hash]uint64
}

type ballot struct {
	block     chain.Hash
	signature chain.Signature
	state     ballotState
}

type ballotState uint8

const (
	empty ballotState = iota
	unchecked
	genuine
	// conflicted is a genuine vote whose signer is already reported for this box.
	conflicted
)

// NewTally starts an empty tally, which checks batches of votes with verify.
func NewTally(domain chain.Domain, set *chain.Set, verify func([]chain.Signed) (bad []int)) *Tally {
	return &Tally{domain: domain, set: set, boxes: map[boxKey]*box{}, verify: verify, forgeries: map[uint16]int{}, late: map[lateKey]*lateVotes{}}
}

// Set returns the height's validators.
func (t *Tally) Set() *chain.Set { return t.set }

// Reach moves the window of rounds that are kept.
func (t *Tally) Reach(round uint32) {
	t.round = max(t.round, round)
	var old []boxKey
	for key := range t.boxes {
		if t.isLate(key.round) {
			old = append(old, key)
		}
	}
	// In order, so that the newer of two rounds gets a place that they share.
	slices.SortFunc(old, func(a, b boxKey) int { return cmp.Or(cmp.Compare(a.round, b.round), cmp.Compare(a.kind, b.kind)) })
	for _, key := range old {
		t.watchBox(t.boxes[key])
		delete(t.boxes, key)
	}
}

func (t *Tally) box(s *chain.Statement) *box {
	key := boxKey{s.Round, s.Kind}
	if t.boxes[key] == nil {
		t.boxes[key] = &box{subject: *s, ballots: make([]ballot, t.set.Len()), power: map[chain.Hash]uint64{}}
	}
	return t.boxes[key]
}

// Add takes a vote from its signer's own link. The signer must be a member.
func (t *Tally) Add(vote *chain.Vote) {
	switch {
	case t.forgeries[vote.Signer] >= mostForgeries:
	case t.Keeps(vote.Round):
		t.add(vote, unchecked)
	case t.isLate(vote.Round):
		t.watchLate(vote, unchecked)
	}
}

// Keeps reports whether lone votes of a round are counted.
func (t *Tally) Keeps(round uint32) bool { return round <= t.round+1 && round+keptRounds >= t.round }

// AddGenuine takes a vote whose signature has been checked.
func (t *Tally) AddGenuine(vote *chain.Vote) {
	if t.isLate(vote.Round) {
		t.watchLate(vote, genuine)
	}
	t.add(vote, genuine)
}

// AddCertificate takes the votes of a certificate that has been checked.
func (t *Tally) AddCertificate(c *chain.Certificate) {
	for vote := range c.Votes() {
		t.AddGenuine(&vote)
	}
}

func (t *Tally) add(vote *chain.Vote, state ballotState) {
	b := t.box(&vote.Statement)
	held := &b.ballots[vote.Signer]
	switch {
	case held.state == empty:
	case held.block == vote.Block:
		if held.state != unchecked || state == unchecked {
			return
		}
	case held.state == conflicted:
		return
	case state == unchecked && !t.holds(vote):
		return
	default:
		state = genuine
		if first := held.vote(vote.Statement, int(vote.Signer)); held.state == genuine || t.holds(&first) {
			held.state = conflicted
			if first.ConflictsWith(vote) {
				t.convict(first, *vote)
			}
			return
		}
	}
	t.clear(b, int(vote.Signer))
	*held = ballot{vote.Block, vote.Signature, state}
	b.power[vote.Block] += t.set.Members()[vote.Signer].Power
}

func (t *Tally) holds(vote *chain.Vote) bool {
	signed := chain.Signed{Key: t.set.Members()[vote.Signer].Key, Digest: vote.Digest(vote.DomainOn(t.domain, t.Parent)), Signature: vote.Signature}
	if len(t.verify([]chain.Signed{signed})) > 0 {
		t.forgeries[vote.Signer]++
		return false
	}
	return true
}

func (t *Tally) clear(b *box, signer int) {
	if held := &b.ballots[signer]; held.state != empty {
		if b.power[held.block] -= t.set.Members()[signer].Power; b.power[held.block] == 0 {
			delete(b.power, held.block)
		}
		held.state = empty
	}
}

func (b *ballot) vote(s chain.Statement, signer int) chain.Vote {
	s.Block = b.block
	return chain.Vote{Statement: s, Signer: uint16(signer), Signature: b.signature}
}

func (t *Tally) convict(first, second chain.Vote) {
	if t.conflicts = append(t.conflicts, [2]chain.Vote{first, second}); t.OnConflict != nil {
		t.OnConflict()
	}
}

// TakeConflicts returns the double-signs noticed since the last call.
func (t *Tally) TakeConflicts() [][2]chain.Vote {
	conflicts := t.conflicts
	t.conflicts = nil
	return conflicts
}

// Power returns the power that has made a statement.
func (t *Tally) Power(s chain.Statement) uint64 {
	if b := t.boxes[boxKey{s.Round, s.Kind}]; b != nil {
		return b.power[s.Block]
	}
	return 0
}

// Vote returns a member's vote for a statement, if it is held.
func (t *Tally) Vote(s chain.Statement, signer int) (chain.Vote, bool) {
	b := t.boxes[boxKey{s.Round, s.Kind}]
	if b == nil || b.ballots[signer].state == empty || b.ballots[signer].block != s.Block {
		return chain.Vote{}, false
	}
	return b.ballots[signer].vote(s, signer), true
}

// Checked reports whether this very vote is known to be genuine.
func (t *Tally) Checked(vote *chain.Vote) bool {
	b := t.boxes[boxKey{vote.Round, vote.Kind}]
	if b == nil {
		return false
	}
	held := &b.ballots[vote.Signer]
	return held.state >= genuine && held.block == vote.Block && held.signature == vote.Signature
}

// Certify returns the certificate with the fewest signatures, or nil if there is no quorum.
func (t *Tally) Certify(s chain.Statement) *chain.Certificate {
	// Each pass that fails has thrown out a bad vote.
	for t.set.IsQuorum(t.Power(s)) {
		votes, members := t.votes(s), t.set.Members()
		slices.SortStableFunc(votes, func(a, b chain.Vote) int {
			return cmp.Compare(members[b.Signer].Power, members[a.Signer].Power)
		})
		count := 0
		for power := uint64(0); !t.set.IsQuorum(power); count++ {
			power += members[votes[count].Signer].Power
		}
		if t.check(s, votes[:count]) {
			return new(chain.NewCertificate(t.set, votes[:count]))
		}
	}
	return nil
}

// Attendance returns a checked certificate with every other genuine vote for its statement added.
func (t *Tally) Attendance(c *chain.Certificate) *chain.Certificate {
	t.check(c.Statement, t.votes(c.Statement))
	others := slices.DeleteFunc(t.votes(c.Statement), func(v chain.Vote) bool { return c.Has(int(v.Signer)) })
	return new(chain.NewCertificate(t.set, slices.AppendSeq(others, c.Votes())))
}

func (t *Tally) votes(s chain.Statement) []chain.Vote {
	votes := make([]chain.Vote, 0, t.set.Len())
	for signer := range t.set.Len() {
		if vote, held := t.Vote(s, signer); held {
			votes = append(votes, vote)
		}
	}
	return votes
}

// check verifies those of votes that are unchecked, throws out the bad, and reports whether there
// were none.
func (t *Tally) check(s chain.Statement, votes []chain.Vote) bool {
	b, digest := t.box(&s), s.Digest(s.DomainOn(t.domain, t.Parent))
	var signers []int
	var batch []chain.Signed
	for _, vote := range votes {
		if held := &b.ballots[vote.Signer]; held.state == unchecked {
			held.state = genuine
			signers = append(signers, int(vote.Signer))
			batch = append(batch, chain.Signed{Key: t.set.Members()[vote.Signer].Key, Digest: digest, Signature: vote.Signature})
		}
	}
	bad := t.verify(batch)
	for _, i := range bad {
		t.clear(b, signers[i])
		t.forgeries[uint16(signers[i])]++
	}
	return len(bad) == 0
}
