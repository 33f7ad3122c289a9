package light

import (
	"errors"
	"fmt"
	"slices"

	"harbor/chain"
)

// A State is what has been proven of a ledger. The zero value is Unknown.
type State string

// The states of a ledger.
const (
	// Unknown means that nothing is proven. It is never a "no".
	Unknown State = ""
	// Running means that the block became final after the nonce was drawn.
	Running State = "running"
	// Stopped means that no later block was final when the nonce was drawn. One may follow at any moment.
	Stopped State = "stopped"
	// Ended means that the provider has recorded the block as the last that counts.
	Ended State = "ended"
)

// A Standing says how far a ledger has got. Unless it is Unknown, Height is not below any block that was final
// when the nonce was drawn, and that still counts.
type Standing struct {
	State  State      `json:"state"`
	Height uint64     `json:"height"`
	Hash   chain.Hash `json:"hash"`
	// Successor is the ledger that took over from one that has ended, or 0.
	Successor chain.LedgerID `json:"successor"`
}

// An End is the provider's record of a ledger's last block, which never changes. A successor may be added later, so
// a Successor of 0 is only as new as the provider's block that it was read from.
type End struct {
	Height    uint64         `json:"height"`
	Hash      chain.Hash     `json:"hash"`
	Successor chain.LedgerID `json:"successor"`
}

// A Question is what a caller knows for itself when it asks for a ledger's standing.
type Question struct {
	Ledger chain.LedgerID `json:"ledger_id"`
	// Nonce is random. The answer is as of the moment when it was drawn.
	Nonce      chain.Hash `json:"nonce"`
	Checkpoint Checkpoint `json:"checkpoint"`
	// Liable holds the hashes of older sets that the caller has proven to be still liable.
	Liable []chain.Hash `json:"liable"`
	// End is the provider's record, if the caller has proven one.
	End *End `json:"end"`
}

// A Proof is what a node answers. None of it is trusted.
type Proof struct {
	Block chain.CertifiedHeader `json:"block"`
	// Trail leads from the nonce to what the whereabouts sign or, if there are none, to the block's state.
	Trail       chain.Trail         `json:"trail" max:"128"`
	Whereabouts []chain.Whereabouts `json:"whereabouts" max:"256"`
}

// ErrNextSetDoubted means that a proof would show Stopped, if the set after its block were known to be liable.
var ErrNextSetDoubted = errors.New("the validators that would sign the next block have been replaced")

// Decide returns a ledger's standing. The two sets are those that the proof's header names, from any source.
// Only Stopped needs next, and Ended needs neither them nor a proof.
//
// With Unknown comes the reason. Two reasons can be overcome by adding a set to Question.Liable: ErrTooFar is
// about signers, and ErrNextSetDoubted about next.
func Decide(q Question, proof *Proof, signers, next *chain.Set) (Standing, error) {
	switch {
	case q.End != nil:
		return Standing{Ended, q.End.Height, q.End.Hash, q.End.Successor}, nil
	case q.Checkpoint.Set == nil:
		return Standing{}, errors.New("the checkpoint has no validators")
	case proof == nil || signers == nil:
		return Standing{}, errors.New("there is no proof of the ledger's standing")
	}
	trusted := q.Checkpoint.Set
	if slices.Contains(q.Liable, signers.Hash()) {
		trusted = signers
	}
	if err := Verify(q.domain(), trusted, &proof.Block, signers); err != nil {
		return Standing{}, err
	}
	state, err := q.date(proof, signers, next)
	if err != nil {
		return Standing{}, err
	}
	return Standing{State: state, Height: proof.Block.Header.Height, Hash: proof.Block.Header.Hash()}, nil
}

func (q *Question) domain() chain.Domain {
	return chain.Domain{Network: q.Checkpoint.Network, Ledger: q.Ledger}
}

// date places a genuine block before or after the nonce. A quorum that had committed nothing at a height shares an
// honest validator with any certificate of that height, so none existed yet.
func (q *Question) date(proof *Proof, signers, next *chain.Set) (State, error) {
	header, folded := &proof.Block.Header, proof.Trail.From(q.Nonce)
	if len(proof.Whereabouts) == 0 {
		if folded != header.State {
			return Unknown, errors.New("the block does not commit to the nonce")
		}
		return Running, nil
	}
	signatures := make([]chain.Signed, len(proof.Whereabouts))
	for i := range proof.Whereabouts {
		signatures[i] = proof.Whereabouts[i].Signed(q.domain(), folded)
	}
	if len(chain.VerifyVotes(signatures)) > 0 {
		return Unknown, errors.New("a validator's whereabouts are not signed over the nonce")
	}
	runs, isBelieved := q.weigh(proof.Whereabouts, header.Height, header.ProviderHeight, signers)
	switch {
	case runs && isBelieved:
		return Running, nil
	case runs:
		return Unknown, fmt.Errorf("%w, or gave their whereabouts", ErrTooFar)
	case next == nil || next.Hash() != header.NextSigners:
		return Unknown, errors.New("the header names another next validator set")
	}
	switch stopped, isBelieved := q.weigh(proof.Whereabouts, header.Height+1, header.NextProviderHeight, next); {
	case !stopped:
		return Unknown, fmt.Errorf("no quorum has said that it committed nothing after block %d", header.Height)
	case !isBelieved:
		return Unknown, ErrNextSetDoubted
	}
	return Stopped, nil
}

// weigh reports whether a quorum of a height's set had committed nothing there, and whether stake stands behind
// their word. Validators that have been paid can sign anything at no cost.
func (q *Question) weigh(all []chain.Whereabouts, height, providerHeight uint64, set *chain.Set) (isQuorum, isBelieved bool) {
	counted, trusted := Preceding(all, height, set), q.Checkpoint.Set
	isBelieved = providerHeight >= q.Checkpoint.ProviderHeight || slices.Contains(q.Liable, set.Hash()) ||
		trusted.IsOverThird(PowerOf(counted, trusted))
	return set.IsQuorum(PowerOf(counted, set)), isBelieved
}

// Preceding returns the whereabouts of the members of set who had committed nothing at a height, one for each.
func Preceding(all []chain.Whereabouts, height uint64, set *chain.Set) (counted []chain.Whereabouts) {
	seen := make([]bool, set.Len())
	for _, each := range all {
		if seat, isMember := set.ByKey(each.Key); isMember && !seen[seat] && each.Precedes(height) {
			seen[seat], counted = true, append(counted, each)
		}
	}
	return counted
}

// PowerOf adds up what set gives to the keys of some whereabouts, which must differ.
func PowerOf(distinct []chain.Whereabouts, set *chain.Set) (power uint64) {
	for _, each := range distinct {
		if seat, isMember := set.ByKey(each.Key); isMember {
			power += set.Members()[seat].Power
		}
	}
	return power
}
