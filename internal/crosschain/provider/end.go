package provider

import (
	"crypto/sha256"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider/ending"
	"harbor/internal/crosschain/provider/history"
	"harbor/internal/crosschain/provider/ledgers"
)

// What decides a retired ledger's last block.
type (
	// An End is the provider's record of that block.
	End = ledgers.End
	// A Closing is one validator's signature that no block follows one.
	Closing = ending.Closing
	// A PastSet gives the set that would sign the next block, once the provider no longer has it.
	PastSet = ending.PastSet
	// A Closer is a key whose closing the provider has taken.
	Closer = ending.Closer
	// An EndTally is a block with the validators that back it as the last.
	EndTally = ending.Tally
	// An EndBallot is one validator's vote to end the ledger at a block.
	EndBallot = ending.Ballot
)

// The values of End.By.
const (
	EndedByClosings = ledgers.ByClosings
	EndedByVote     = ledgers.ByVote
	EndedByTakeover = ledgers.ByTakeover
)

// Close brings a closing, and records the ledger's end if that completes a quorum. A closing proves itself,
// so anyone may send it. From its Courier it needs no fee.
var Close = app.NewOperation("close", func(c *app.Context, closing Closing) error {
	take, err := closing.Weigh(&c.View, history.After)
	if err == nil {
		take(c)
	}
	return err
}).Vital().SinceRules(chain.ProvenRules)

// Courier returns the key that sends a closing for free, so that a validator's host needs neither funds nor its operator's
// key. Anyone who has the closing has the key. Since there is only one, a mempool holds one free copy at a time.
func Courier(closing *Closing) chain.PrivateKey {
	return chain.KeyFromSeed(sha256.Sum256(closing.Signature[:]))
}

// VoteEnd backs a block as a retired ledger's last, for when too few of its validators can close it.
var VoteEnd = app.NewOperation("vote-end", func(c *app.Context, b EndBallot) error {
	if _, err := voter(c, b.Validator); err != nil {
		return err
	}
	return b.Cast(c)
}).Vital().SinceRules(chain.ProvenRules)

// An Ending is how far a ledger is on the way to its End.
type Ending struct {
	End *End `json:"end"`
	// Awaited means that the ledger is retired, and that neither a record nor a successor has settled its last block.
	Awaited bool `json:"awaited"`
	// Closers are the keys whose closings the provider has taken.
	Closers []Closer `json:"closers"`
	// One of the Votes passes when its power is over two thirds of SetPower.
	Votes    []EndTally `json:"votes"`
	SetPower uint64     `json:"set_power"`
}

// EndingQuery gives the closings and the votes on one ledger's end. LineageQuery has the End too, with a smaller proof.
var EndingQuery = app.NewQuery("ending", func(v *app.View, request LedgerRequest) (Ending, error) {
	r, err := request.find(v, ledgers.Named)
	if err != nil {
		return Ending{}, err
	}
	set, err := history.Newest(v)
	if err != nil {
		return Ending{}, err
	}
	return Ending{
		End: ledgers.EndOf(v, r.ID), Awaited: r.AwaitsEnd(v),
		Closers: ending.Closers(v, r.ID), Votes: ending.Tallies(v, r.ID, set), SetPower: set.Power(),
	}, nil
})
