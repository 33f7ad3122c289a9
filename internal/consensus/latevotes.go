package consensus

import "harbor/chain"

// watchedRounds bounds the votes of one signer and kind that are remembered from rounds no longer kept.
const watchedRounds = 64

type lateKey struct {
	signer uint16
	kind   chain.Kind
}

// lateVotes count toward nothing. Rounds that are a multiple of watchedRounds apart share a place.
type lateVotes struct {
	places    map[uint32]chain.Vote
	convicted bool
}

// isLate reports whether a round is no longer kept.
func (t *Tally) isLate(round uint32) bool { return round < t.round && !t.Keeps(round) }

// watchLate notices a double-sign in a round that is no longer kept, as at a halted ledger's open height.
// One conviction ends the watch, so that a signer cannot have a pair checked for every old round.
func (t *Tally) watchLate(vote *chain.Vote, state ballotState) {
	if vote.Kind == chain.KindSkip {
		return
	}
	key, place := lateKey{vote.Signer, vote.Kind}, vote.Round%watchedRounds
	if t.late[key] == nil {
		t.late[key] = &lateVotes{places: map[uint32]chain.Vote{}}
	}
	late := t.late[key]
	held, isHeld := late.places[place]
	switch {
	case late.convicted, state == conflicted:
		late.convicted, late.places = true, nil
		return
	case !isHeld:
	case held.Statement == vote.Statement && state == unchecked:
		// A forged repeat must not wipe out the vote itself.
		return
	case !held.ConflictsWith(vote):
	case state == unchecked && !t.holds(vote):
		return
	case t.holds(&held):
		late.convicted, late.places = true, nil
		t.convict(held, *vote)
		return
	}
	late.places[place] = *vote
}

// watchBox takes over the votes of a round that has just ceased to be kept.
func (t *Tally) watchBox(b *box) {
	for signer := range b.ballots {
		if held := &b.ballots[signer]; held.state != empty {
			t.watchLate(new(held.vote(b.subject, signer)), held.state)
		}
	}
}
