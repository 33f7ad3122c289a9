package ledgertest

import (
	"slices"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/crosschain/provider/ending"
)

// HeaderAt returns the header of a block, or nil for the height 0.
func (l *Ledger) HeaderAt(height uint64) *chain.Header {
	if height == 0 {
		return nil
	}
	return new(l.Blocks[height-1].Header)
}

// SignersAfter returns the set that signed the block after a height, or would sign it.
func (l *Ledger) SignersAfter(height uint64) *chain.Set {
	if height < l.Head().Height {
		return l.Blocks[height].Signers
	}
	return l.Head().NextSigners
}

// Closing signs with a key that a consumer ends at a height.
func (l *Ledger) Closing(key chain.PrivateKey, height uint64) provider.Closing {
	last, hash := l.HeaderAt(height), l.Genesis.Hash()
	if last != nil {
		hash = last.Hash()
	}
	present := l.network.Provider.Last()
	return provider.Closing{
		Ledger: l.ID(), Last: last, Key: key.Public(), Signature: key.Sign(chain.ClosingDigest(l.Genesis.Domain, hash)),
		Signers: ending.NewPastSet(l.SignersAfter(height), present.Signers, present.Header.ProviderHeight),
	}
}

// SendClosing pools a closing on the provider as a supervisor does, with no funds. No block saves one that does not count.
func (n *Network) SendClosing(closing provider.Closing) *Sent {
	return n.SendAsCourier(closing, provider.Close.With(closing))
}

// SendAsCourier pools any operation with the key that a closing gives everyone.
func (n *Network) SendAsCourier(closing provider.Closing, operation chain.Operation) *Sent {
	return n.Provider.sendWith(provider.Courier(&closing), operation)
}

// Close has a retired consumer's next signers, but for those Absent from it, close it at its newest block. It steps once.
func (n *Network) Close(name string) {
	l := n.Consumer(name)
	for _, member := range l.Head().NextSigners.Members() {
		if !slices.Contains(l.Absent, member.Name) {
			n.SendClosing(l.Closing(KeyOf(member), l.Head().Height))
		}
	}
	n.Step()
}

// VoteEnd has every validator vote to end a retired consumer at a height, and steps once.
func (n *Network) VoteEnd(name string, height uint64) {
	l := n.Consumer(name)
	n.SendFromEach(func(validator string) chain.Operation {
		return provider.VoteEnd.With(provider.EndBallot{Validator: validator, Ledger: l.ID(), Last: l.HeaderAt(height)})
	})
	n.Step()
}

// End returns the provider's record of a consumer's end, or nil.
func (l *Ledger) End() *provider.End {
	return Ask(l.network.Provider, provider.LineageQuery, provider.LedgerRequest{ID: l.ID()}).End
}
