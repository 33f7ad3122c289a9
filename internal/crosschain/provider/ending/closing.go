// Package ending decides which block was a retired ledger's last.
//
// Usually its validators' closings do. A closing says that its signer has committed no block after
// one, and never will. A quorum of them shares an honest member with any certificate of a next block, so
// there is none. If a third of those validators cannot close, such a certificate may exist unseen. Then
// only a vote of the provider's validators can decide, by giving up whatever followed the block that it names.
package ending

import (
	"errors"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider/history"
	"harbor/internal/crosschain/provider/ledgers"
	"harbor/light"
)

const (
	// closingsPerKey bounds the transactions without a fee that one key can cause for a ledger. An honest
	// validator closes again only if it has learnt of later blocks that others certified without it.
	closingsPerKey = 16
	// signatureWork is what the check of one signature costs.
	signatureWork = 60
)

// A Closing is one key's signature that a ledger ends at a block, with what it takes to weigh that.
type Closing struct {
	Ledger chain.LedgerID `json:"ledger_id"`
	// Last is absent if the ledger made no block. It needs no certificate, since a quorum's closings vouch for it.
	Last      *chain.Header   `json:"last,omitempty"`
	Key       chain.PublicKey `json:"key"`
	Signature chain.Signature `json:"signature"`
	// Signers is needed once the horizon has passed the set that would sign next, which the provider then no longer has.
	Signers *PastSet `json:"signers,omitempty"`
}

// A PastSet is a set, given by how it differs from the one after a provider block that is still liable.
// A whole set would not fit in a transaction.
type PastSet struct {
	ProviderHeight uint64            `json:"provider_height"`
	Records        []chain.Validator `json:"records" max:"256"`
	Powers         []chain.Power     `json:"powers" max:"256"`
}

// NewPastSet describes past by way of present, which is the set after a provider block.
func NewPastSet(past, present *chain.Set, providerHeight uint64) *PastSet {
	records, powers := history.Difference(present, past)
	return &PastSet{providerHeight, records, powers}
}

// Check refuses a closing that could never count.
func (c Closing) Check() error { return checkLast(c.Ledger, c.Last) }

func checkLast(id chain.LedgerID, last *chain.Header) error {
	if last != nil && (last.Ledger != id || last.Height == 0 || last.Height > chain.MaxAmount) {
		return errors.New("the header is not that of a block of the ledger")
	}
	return nil
}

// A Closer is a key whose closing the provider has taken, with the newest block at which it has closed.
type Closer struct {
	Validator string          `json:"validator"`
	Key       chain.PublicKey `json:"key"`
	Height    uint64          `json:"height"`
	Hash      chain.Hash      `json:"hash"`
	// Closings counts those that the provider has taken from the key.
	Closings uint8 `json:"closings"`
}

type closerKey struct {
	Ledger chain.LedgerID
	Key    chain.PublicKey
}

// closers stay after the end, to say who vouched for it. A ledger's take about as much room as its genesis.
var closers = app.NewMap[closerKey, Closer]("closer")

// Closers returns a ledger's, in order of key. It stops at two keys for each seat of the largest set.
func Closers(s app.State, id chain.LedgerID) []Closer {
	list := []Closer{}
	for _, closer := range closers.Within(s, closerKey{Ledger: id}, 1) {
		if list = append(list, closer); len(list) == 2*chain.MaxValidators {
			break
		}
	}
	return list
}

// retired returns a ledger whose last block may be spoken of.
func retired(s app.State, id chain.LedgerID) (*ledgers.Record, error) {
	r, err := ledgers.Get(s, id)
	if err == nil && r.State != ledgers.Retired {
		return nil, app.ErrNotAllowed.Because("%s is %s, and only a retired ledger has a last block", r.Name, r.State)
	}
	return r, err
}

// checkTip refuses an end that lacks a block which the provider has read. It may have paid out that block's transfers.
func checkTip(s app.State, r *ledgers.Record, end *ledgers.End) error {
	if tip := ledgers.TipOf(s, r.ID); end.Height < r.Inbox.Height || end.Height > 0 && end.Height == tip.Height && end.Hash != tip.Hash {
		return app.ErrNotAllowed.Because("the provider has read block %d of %s, which that end would undo", r.Inbox.Height, r.Name)
	}
	return nil
}

// SetAfter gives the set after a provider block, as history.After does.
type SetAfter func(v *app.View, providerHeight uint64) (*chain.Set, error)

// Weigh returns the step that takes a closing, or the reason why it adds nothing. The cheap checks come first.
func (c *Closing) Weigh(v *app.View, setAfter SetAfter) (take func(*app.Context), _ error) {
	r, err := retired(v, c.Ledger)
	if err != nil {
		return nil, err
	}
	if !r.AwaitsEnd(v) {
		return nil, ledgers.ErrEnded.Because("the last block of %s is settled", r.Name)
	}
	end := r.EndAt(v, c.Last, ledgers.ByClosings)
	before, hasClosed := closers.Get(v, closerKey{r.ID, c.Key})
	if hasClosed && (end.Height <= before.Height || before.Closings == closingsPerKey) {
		return nil, app.ErrNotAllowed.Because("that key has closed %s at block %d already", r.Name, before.Height)
	}
	v.Spend(signatureWork)
	if !c.Key.Verify(chain.ClosingDigest(chain.Domain{Network: v.Network, Ledger: r.ID}, end.Hash), c.Signature) {
		return nil, app.ErrInvalid.Because("the closing is not signed by its key")
	}
	jury, err := c.jury(v, r, setAfter)
	if err != nil {
		return nil, app.ErrInvalid.Because("the set that would sign block %d of %s is not known: %v", end.Height+1, r.Name, err)
	}
	validator, counts := jury.Member(c.Key)
	if !counts {
		return nil, app.ErrNotAllowed.Because("that key has no stake behind it, or no seat in block %d of %s", end.Height+1, r.Name)
	}
	if err := checkTip(v, r, &end); err != nil {
		return nil, err
	}
	return func(ctx *app.Context) {
		closers.Set(ctx, closerKey{r.ID, c.Key}, Closer{validator, c.Key, end.Height, end.Hash, before.Closings + 1})
		if jury.isConvinced(func(key chain.PublicKey) bool {
			closer, _ := closers.Get(ctx, closerKey{r.ID, key})
			return closer.Hash == end.Hash
		}) {
			r.Finish(ctx, end)
		}
	}, nil
}

func (c *Closing) jury(v *app.View, r *ledgers.Record, setAfter SetAfter) (j Jury, err error) {
	providerHeight := r.Launched.Height
	if c.Last != nil {
		providerHeight = c.Last.NextProviderHeight
	}
	if providerHeight < max(r.Launched.Height, r.Inbox.ProviderHeight) {
		return j, errors.New("the header names an older set than the ledger has had")
	}
	isLiable := providerHeight >= history.Horizon(v)
	switch {
	case isLiable:
		j.Next, err = setAfter(v, providerHeight)
	case c.Signers == nil:
		err = history.ErrTooOld
	default:
		if j.Next, err = setAfter(v, c.Signers.ProviderHeight); err == nil {
			j.Next, err = light.Apply(j.Next, chain.Update{Records: c.Signers.Records, Powers: c.Signers.Powers})
		}
	}
	if err != nil {
		return j, err
	}
	if j.Next.Hash() != c.nextSigners(v) {
		return j, errors.New("the header names another")
	}
	if !isLiable {
		j.Present, err = setAfter(v, v.Height-1)
	}
	return j, err
}

func (c *Closing) nextSigners(v *app.View) chain.Hash {
	if c.Last != nil {
		return c.Last.NextSigners
	}
	// The provider made this genesis from a set, when the ledger launched.
	genesis, _ := ledgers.Genesis(v, c.Ledger)
	first, _ := chain.NewSet(genesis.Validators)
	return first.Hash()
}
