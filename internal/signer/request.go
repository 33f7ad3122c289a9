package signer

import (
	"harbor/chain"
	"harbor/internal/consensus"
	"harbor/light"
)

// A Session is a node's way to the signer of its ledger. A *Signer is one, and so is a connection to one.
type Session interface {
	// Do waits for the reply, so an engine calls it from a job. Calls may overlap, and those that store nothing
	// do not wait for those that do. After an error the session is of no more use. A refusal is not an error.
	Do(*Request) (*Reply, error)
}

// A Request has exactly one field set. Package codec encodes it.
type Request struct {
	// Recall asks for Reply.Keys, Reply.Standing and Reply.Memory, with its certificates.
	Recall *Recall
	// Vote asks for one signature for each statement, and Reply.Memory.
	Vote *Vote
	// Follow moves the signer past the proof's Parent, or without one to its Lock. It is a step toward a set that is
	// too far from the one that the signer trusts.
	Follow *Proof
	// Recover says that rule R4 or R10 has ended.
	Recover *Recover
	// Close asks each key to sign chain.ClosingDigest of the proof's Parent, or without one of the genesis.
	Close *Proof
	// Position asks each key to sign chain.PositionDigest of Reply.Standing.
	Position *Position
	// Whereabouts asks each key to sign chain.WhereaboutsDigest of Reply.Standing. It is refused under R4.
	Whereabouts *Position
	// Seal asks one key to sign chain.PartDigest.
	Seal *Seal
	// Link asks each key to sign chain.LinkDigest.
	Link *Link
	// Describe asks each key to sign chain.DescriptionDigest.
	Describe *Describe
	// Lock asks each key to sign chain.LockDigest of Reply.Lock, which is the node's report unless the record is further.
	// It is refused under R4.
	Lock *consensus.LockReport
	// Outdate shows a vote of this validator. If the record lacks that, rule R4 applies from now on.
	Outdate *chain.Vote
}

// Recall is a node's first request.
type Recall struct{}

// A Vote asks for signatures on statements of one position. They share a flush, and all are refused if one is.
type Vote struct {
	Key        chain.PublicKey
	Statements []chain.Statement `max:"4"`
	Proof      Proof
}

// A Proof shows that a ledger has reached a position. The signer checks only the parts that it needs.
type Proof struct {
	// Parent is the final block before the position's height.
	Parent *chain.CertifiedHeader
	// Opening is the skip certificate of the round before.
	Opening *chain.Certificate
	// Lock is a prepare or commit certificate of the height. Locked is its block's header, which spares the check of Parent.
	Lock   *chain.Certificate
	Locked *chain.Header
	// Sets are the encoded sets that those headers name. The one that Memory.Trusted names may be left out.
	Sets [][]byte `max:"2"`
	// Binding is the parent to which the height's prepares are bound, or zero.
	Binding chain.Hash
}

// Recover moves a signer that had lost its record to a position that its former self cannot have passed.
type Recover struct {
	At    chain.Position
	Proof Proof
}

// Position asks how far the validator has got. At is how far its node has, which counts only if the signer is no further.
type Position struct {
	Nonce chain.Hash
	At    chain.Position
}

// Seal is a leader's word on a part of its block, or a voter's on its offer. It is no vote, and no evidence.
type Seal struct {
	Key  chain.PublicKey
	Word []byte
}

// Link lets the process with an ID speak for the validator on this ledger.
type Link struct{ ID [32]byte }

// Describe endorses the description of the ledger's application.
type Describe struct{ Text string }

// A Reply answers a Request. Package codec encodes it.
type Reply struct {
	// Refusal, if set, means that nothing was signed.
	Refusal *Refusal
	// Keys are all the validator's keys, the newest first. Where each key signs, Signatures has the same order.
	Keys       []chain.PublicKey `max:"2"`
	Signatures []chain.Signature `max:"4"`
	// Memory follows Recall, Vote, Follow, Recover, Outdate and Close. Only after Recall do its certificates have signatures.
	Memory *Memory
	// Standing follows Recall, Position and Whereabouts.
	Standing *Standing
	// Lock follows Lock.
	Lock *consensus.LockReport
}

// Standing is how far a validator has got.
type Standing struct {
	Position chain.Position
	// Locked means that it may have committed a block at that height, and Lost that it would not know (R4 or R10).
	Locked, Lost bool
}

// Memory is what a signer remembers of a ledger.
type Memory struct {
	// Position is proven, and never moves back. Statements are those signed there.
	Position   chain.Position
	Statements []chain.Statement `max:"4"`
	// Parent is the final block below that height, if the signer has been shown it.
	Parent chain.Hash
	// Opening is the skip or commit certificate that led to Position, unless Lock did.
	Opening *chain.Certificate
	// Lock is the prepare or commit certificate of the highest round that it has been shown at that height.
	Lock *chain.Certificate
	// Voted means that it has proposed, prepared or committed a block at that height, in any round.
	Voted bool
	// Early are the votes that it has signed above that height, and the bound prepares of round 0 there.
	Early []EarlyVote `max:"64"`
	// Closed is the newest block at which it has closed the ledger. It is zero if an older release may have closed it, at an unknown block.
	Closed *light.Link
	// Abandoned, unless zero, is a height at which its operator has given up waiting for a block that no node holds.
	Abandoned uint64
	// Lost means that the validator may have signed more than this, so that rule R4 applies.
	Lost bool
	// Trusted is the hash of the newest set that it has verified, with a height that this set signs.
	Trusted light.Link
}

// An EarlyVote is a proposal or prepare in round 0, which may have been signed before its height was proven.
type EarlyVote struct {
	chain.Statement
	// Parent is zero for a vote whose digest names no parent, which is then the only one of its kind and height.
	Parent chain.Hash
}

// A Refusal says why a request was not met.
type Refusal struct {
	Cause  Cause
	Detail string `max:"1024"`
}

func (r *Refusal) Error() string { return "the signer refused: " + r.Detail }

// A Cause is a kind of refusal.
type Cause uint8

// The causes of a refusal.
const (
	// Malformed means that no honest node sends such a request.
	Malformed Cause = iota + 1
	// Unsafe means that the request conflicts with what the signer remembers.
	Unsafe
	// Unproven means that the request may be met later, or with more proof.
	Unproven
)

// Ask is Do for a caller to whom a refusal is an error like any other.
func Ask(session Session, request *Request) (*Reply, error) {
	reply, err := session.Do(request)
	if err == nil && reply.Refusal != nil {
		return reply, reply.Refusal
	}
	return reply, err
}
