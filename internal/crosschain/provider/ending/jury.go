package ending

import (
	"cmp"

	"harbor/chain"
	"harbor/light"
)

// A Jury is those whose closings of a block count. Only a key with stake behind it does, since any other can lie for free.
type Jury struct {
	// Next is the set that would sign the next block.
	Next *chain.Set
	// Present is nil while Next is liable. After that it is the provider's set, and a member of Next counts only
	// with the key and the stake that it has there.
	Present *chain.Set
}

// Member returns the validator for which a key counts.
func (j Jury) Member(key chain.PublicKey) (validator string, counts bool) {
	staked := cmp.Or(j.Present, j.Next)
	seat, counts := staked.ByKey(key)
	if counts {
		validator = staked.Members()[seat].Name
		_, counts = j.Next.ByName(validator)
	}
	return validator, counts
}

// isConvinced reports whether a quorum of Next has closed, so that every other quorum of it holds an honest closer.
func (j Jury) isConvinced(hasClosed func(chain.PublicKey) bool) bool {
	staked := cmp.Or(j.Present, j.Next)
	seatOfCloser := func(member chain.Validator) (int, bool) {
		seat, isStaked := staked.ByName(member.Name)
		return seat, isStaked && hasClosed(staked.Members()[seat].Key)
	}
	var power uint64
	for _, member := range j.Next.Members() {
		if _, counts := seatOfCloser(member); counts {
			power += member.Power
		}
	}
	// Under a third of a liable set is faulty. Of a paid set nothing is known, so the bound must come from the present one.
	return j.Next.IsQuorum(power) && (j.Present == nil || light.CoversAmong(j.Present, j.Next, seatOfCloser))
}
