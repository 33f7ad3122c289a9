package light

import (
	"errors"
	"fmt"

	"harbor/chain"
)

// A Checkpoint is where trust in a network starts: the set made from the stake after one provider
// block. It signs the next provider block, and each consumer's blocks while that is their P.
type Checkpoint struct {
	Network        chain.Hash `json:"network"`
	ProviderHeight uint64     `json:"provider_height"`
	// Time is when the set was known to be in force.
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
// the provider's headers from one to the other.
func (c Checkpoint) Advance(ledger chain.LedgerID, header *chain.CertifiedHeader, signers *chain.Set, provider Fetch) (Checkpoint, error) {
	if c.Set == nil {
		return c, errors.New("the checkpoint has no validators")
	}
	domain := chain.Domain{Network: c.Network, Ledger: ledger}
	err := Verify(domain, c.Set, header, signers)
	if errors.Is(err, ErrTooFar) {
		if err = c.reachSet(header.Header.ProviderHeight, signers, provider); err == nil {
			err = header.Verify(domain, signers)
		}
	}
	if err != nil || header.Header.ProviderHeight <= c.ProviderHeight {
		return c, err
	}
	return Checkpoint{c.Network, header.Header.ProviderHeight, header.Header.Time, signers}, nil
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
