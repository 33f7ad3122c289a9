package ending

import (
	"cmp"
	"slices"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider/ledgers"
	"harbor/internal/crosschain/provider/votes"
)

// A Ballot is one validator's vote to end a retired ledger at a block, and to give up any later one. It is
// no votes.Motion, because stored blocks fix the encoding of that.
type Ballot struct {
	Validator string         `json:"validator" max:"32"`
	Ledger    chain.LedgerID `json:"ledger_id"`
	// Last is absent to end the ledger with no block.
	Last *chain.Header `json:"last,omitempty"`
	// Withdraw takes back the validator's vote on the ledger's end, whichever block that named.
	Withdraw bool `json:"withdraw,omitempty"`
}

// Check refuses a vote that could never count.
func (b Ballot) Check() error {
	return cmp.Or(chain.CheckName(b.Validator), checkLast(b.Ledger, b.Last))
}

type vote struct {
	Validator string
	End       ledgers.End
	LapsesAt  chain.Time
}

// open has at most one vote on each ledger from each validator in the set.
var open = app.NewMap[chain.LedgerID, []vote]("end-votes")

// Cast records a seated validator's vote, in place of any earlier one on that ledger. A vote for the
// end that is recorded succeeds and does nothing, since the last validators to vote usually come after the quorum.
func (b *Ballot) Cast(c *app.Context) error {
	r, err := retired(c, b.Ledger)
	if err != nil {
		return err
	}
	end := r.EndAt(&c.View, b.Last, ledgers.ByVote)
	if !r.AwaitsEnd(&c.View) {
		if recorded := ledgers.EndOf(&c.View, r.ID); recorded != nil && recorded.Hash == end.Hash && !b.Withdraw {
			return nil
		}
		return ledgers.ErrEnded.Because("the last block of %s is settled", r.Name)
	}
	if err := checkTip(c, r, &end); err != nil && !b.Withdraw {
		return err
	}
	cast, _ := open.Get(c, r.ID)
	cast = slices.DeleteFunc(cast, func(v vote) bool { return v.Validator == b.Validator })
	if !b.Withdraw {
		cast = append(cast, vote{b.Validator, end, c.Time.Add(votes.Lifetime)})
	}
	open.Set(c, r.ID, cast)
	return nil
}

// A Tally is a block that some validators have voted for as a ledger's last.
type Tally struct {
	Height uint64     `json:"height"`
	Hash   chain.Hash `json:"hash"`
	State  chain.Hash `json:"state"`
	Voters []string   `json:"voters"`
	Power  uint64     `json:"power"`
}

// Tallies counts the votes of the members of set on a ledger's end.
func Tallies(s app.State, id chain.LedgerID, set *chain.Set) []Tally {
	tallies := []Tally{}
	cast, _ := open.Get(s, id)
	for _, v := range cast {
		seat, isSeated := set.ByName(v.Validator)
		if !isSeated {
			continue
		}
		i := slices.IndexFunc(tallies, func(t Tally) bool { return t.Hash == v.End.Hash })
		if i < 0 {
			i, tallies = len(tallies), append(tallies, Tally{Height: v.End.Height, Hash: v.End.Hash, State: v.End.State})
		}
		tallies[i].Voters = append(tallies[i].Voters, v.Validator)
		tallies[i].Power += set.Members()[seat].Power
	}
	return tallies
}

// Decide ends each ledger on whose last block a quorum of this block's signers agrees. As with
// motions, a vote is lost to its age or with its voter's seat. It is also lost if the provider reads a later block.
func Decide(c *app.Context, signers *chain.Set) {
	for id, cast := range open.All(c) {
		r, _ := ledgers.Get(c, id)
		kept := slices.DeleteFunc(cast, func(v vote) bool {
			_, isSeated := signers.ByName(v.Validator)
			return !isSeated || c.Time > v.LapsesAt || checkTip(c, r, &v.End) != nil
		})
		if len(kept) < len(cast) {
			open.Set(c, id, kept)
		}
		for _, t := range Tallies(c, id, signers) {
			if signers.IsQuorum(t.Power) && r.AwaitsEnd(&c.View) {
				r.Finish(c, ledgers.End{Height: t.Height, Hash: t.Hash, State: t.State, By: ledgers.ByVote})
			}
		}
		if len(kept) == 0 || !r.AwaitsEnd(&c.View) {
			open.Delete(c, id)
		}
	}
}
