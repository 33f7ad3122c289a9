package consensus

import "harbor/chain"

type lateKey struct {
	signer uint16
	kind   chain.Kind
}

// A lateVote counts toward nothing. It is unchecked, unless it has convicted its signer.
type lateVote struct {
	chain.Vote
	convicted bool
}

// watchLate notices a double-sign in a round that is no longer kept, as at a halted ledger's open height.
// One conviction ends the watch, so that a signer cannot have a pair checked for every old round.
func (t *Tally) watchLate(vote *chain.Vote) {
	key := lateKey{vote.Signer, vote.Kind}
	if held := t.late[key]; held != nil {
		conflicts := held.ConflictsWith(vote)
		if held.convicted || conflicts && !t.holds(vote) {
			return
		}
		if held.convicted = conflicts && t.holds(&held.Vote); held.convicted {
			t.convict(held.Vote, *vote)
			return
		}
	}
	t.late[key] = &lateVote{Vote: *vote}
}
