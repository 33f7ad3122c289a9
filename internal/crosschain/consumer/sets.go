package consumer

import (
	"errors"
	"fmt"
	"slices"

	"harbor/app"
	"harbor/chain"
)

// keptSets bounds the past sets that a consumer can check evidence against, to about 2 MB with 150
// validators. Nodes detect a double-sign within a few blocks, and the provider takes older evidence.
const keptSets = 128

// ErrTooOld refuses evidence against a set that the consumer no longer keeps.
var ErrTooOld = errors.New("the evidence is too old for this consumer; submit it to the provider")

var (
	// trustedCell is the set that the next packet is checked against. After an old packet it is
	// ahead of the signers.
	trustedCell = app.NewCell[[]chain.Validator]("trusted")
	// signerSets holds each set under the first P at which it signed, and setStarts lists those in order.
	signerSets = app.NewMap[uint64, []chain.Validator]("sets")
	setStarts  = app.NewCell[[]uint64]("set-starts")
)

func (p *progress) trust(c *app.Context, set *chain.Set) {
	if p.Trusted != set.Hash() {
		p.Trusted = set.Hash()
		trustedCell.Set(c, set.Members())
	}
}

func trustedSet(s app.State) *chain.Set { return mustHaveSet(chain.NewSet(trustedCell.Get(s))) }

// moveP makes set, the stake after a provider block, sign from the next block on.
func (p *progress) moveP(c *app.Context, to providerBlock, set *chain.Set) {
	if p.P = to; p.Signers == set.Hash() {
		return
	}
	p.Signers = set.Hash()
	signerSets.Set(c, to.Height, set.Members())
	starts := append(setStarts.Get(c), to.Height)
	for len(starts) > keptSets || len(starts) > 1 && starts[1] <= p.MaturedThrough {
		signerSets.Delete(c, starts[0])
		starts = starts[1:]
	}
	setStarts.Set(c, starts)
}

// setAt returns the set of a P that this ledger has had.
func setAt(s app.State, providerHeight uint64) (*chain.Set, error) {
	starts := setStarts.Get(s)
	index, exact := slices.BinarySearch(starts, providerHeight)
	if !exact {
		index--
	}
	if index < 0 {
		return nil, fmt.Errorf("the set of provider block %d is gone: %w", providerHeight, ErrTooOld)
	}
	members, _ := signerSets.Get(s, starts[index])
	return chain.NewSet(members)
}

// mustHaveSet is for the sets in force, which were valid when stored and are never dropped.
func mustHaveSet(set *chain.Set, err error) *chain.Set {
	if err != nil {
		panic(fmt.Sprintf("consumer: the state has lost a validator set: %v", err))
	}
	return set
}
