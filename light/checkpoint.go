package light

import (
	"errors"
	"fmt"

	"harbor/chain"
)

// ErrOldSet means that a header is signed by a set from before the checkpoint's, and by too few of
// those who remain. Its signatures prove nothing unless that set is still liable.
var ErrOldSet = errors.New("the header's validators have been replaced")

// A Checkpoint is where trust in a network starts: the set made from the stake after one provider
// block. It signs the next provider block, and each consumer's blocks while that is their P.
type Checkpoint struct {
	Network        chain.Hash `json:"network"`
	ProviderHeight uint64     `json:"provider_height"`
	// Time is when the set was known to be in force, or under a lease.
	Time chain.Time `json:"time"`
	Set  *chain.Set `json:"validators"`
}

// CheckpointOf returns the checkpoint that a trusted genesis, of any ledger, amounts to.
func CheckpointOf(genesis *chain.Genesis) (Checkpoint, error) {
	set, err := chain.NewSet(genesis.Validators)
	return Checkpoint{genesis.Network, genesis.ProviderHeight, genesis.Time, set}, err
}

// Advance verifies a header of any of the network's ledgers, and returns the newer of the
// checkpoint and the one that the header amounts to. If the two sets overlap too little, it follows
// the provider's headers forward from one to the other. It never goes back: that is ErrOldSet.
func (c Checkpoint) Advance(ledger chain.LedgerID, header *chain.CertifiedHeader, signers *chain.Set, provider Fetch) (Checkpoint, error) {
	if c.Set == nil {
		return c, errors.New("the checkpoint has no validators")
	}
	domain, providerHeight := chain.Domain{Network: c.Network, Ledger: ledger}, header.Header.ProviderHeight
	err := Verify(domain, c.Set, header, signers)
	if errors.Is(err, ErrTooFar) {
		switch err = header.Verify(domain, signers); {
		case err != nil:
		case providerHeight <= c.ProviderHeight:
			err = ErrOldSet
		default:
			err = c.reachSet(providerHeight, signers, provider)
		}
	}
	if err != nil {
		return c, err
	}
	return c.Merge(checkpointIn(&header.Header, signers)), nil
}

// checkpointIn dates a consumer's set only if the header shows it to be within a lease. A block
// without transactions may be a hand-over, whose set is as old as the halt was long.
func checkpointIn(header *chain.Header, signers *chain.Set) Checkpoint {
	c := Checkpoint{header.Network, header.ProviderHeight, header.Time, signers}
	switch {
	case header.Ledger == chain.ProviderID || header.TxCount > 0:
	case header.NextProviderHeight > header.ProviderHeight && header.NextSigners == header.Signers:
		c.ProviderHeight = header.NextProviderHeight
	default:
		c.Time = 0
	}
	return c
}

// Merge returns the later set of two checkpoints, which is no older than either.
func (c Checkpoint) Merge(other Checkpoint) Checkpoint {
	if other.ProviderHeight > c.ProviderHeight {
		c.ProviderHeight, c.Set = other.ProviderHeight, other.Set
	}
	c.Time = max(c.Time, other.Time)
	return c
}

// VerifyLiable checks that set is the one after a provider block, and that its stake can still be
// slashed. Horizon is from a provider's header that the caller believes, and knows to be recent.
func (c Checkpoint) VerifyLiable(providerHeight uint64, set *chain.Set, horizon uint64, provider Fetch) error {
	if providerHeight < horizon {
		return fmt.Errorf("%w, and are no longer liable: their stake is that of provider block %d, and the horizon is at %d",
			ErrOldSet, providerHeight, horizon)
	}
	// Every set on the way lies between the two, so it is liable as well.
	return c.reachSet(providerHeight, set, provider)
}

// reachSet checks that set is the one after provider block height. It asks for that block and not
// the next, which the set signs, because the next may not exist yet.
func (c Checkpoint) reachSet(height uint64, set *chain.Set, provider Fetch) error {
	maker, err := provider.at(max(height, 1))
	if err != nil {
		return err
	}
	domain := chain.Domain{Network: c.Network, Ledger: chain.ProviderID}
	if err := Reach(domain, c.ProviderHeight+1, c.Set, maker.header, maker.signers, provider); err != nil {
		return err
	}
	named := maker.header.Header.NextSigners
	if height == 0 {
		named = maker.header.Header.Signers
	}
	if named != set.Hash() {
		return fmt.Errorf("the header's signers are not the provider's set after block %d", height)
	}
	return nil
}
