package app

import (
	"fmt"
	"slices"

	"harbor/chain"
)

// This file is for programs that run applications. From chain.GuardedRules on, a proposal outlives a failure that its last
// signer could have arranged. So each key may try to carry it out only once, or one could have the fee charged again and again.

type triers struct {
	Keys []chain.Address `max:"10"`
}

var tries = NewMap[ProposalID, triers]("keys-tried")

// A ProposalTry names a key that has failed to carry out a proposal. It may still approve it.
type ProposalTry struct {
	Number uint64        `json:"number"`
	Key    chain.Address `json:"key"`
}

func triesAt(bank *View, account chain.Address, open []Proposal) (all []ProposalTry) {
	for _, p := range open {
		tried, _ := tries.Get(bank, ProposalID{account, p.Number})
		for _, key := range tried.Keys {
			all = append(all, ProposalTry{p.Number, key})
		}
	}
	return all
}

// CheckUntried refuses a transaction if one of its keys has tried to carry out its proposal before.
func CheckUntried(v *View, tx *chain.Tx) error {
	if tx.Proposal == 0 {
		return nil
	}
	tried, _ := tries.Get(v.bank(), ProposalID{tx.Sender, tx.Proposal})
	for _, key := range tx.Keys(chain.AsSender) {
		if slices.Contains(tried.Keys, key) {
			return fmt.Errorf("%v has tried to carry out proposal %d before, so another key must", key, tx.Proposal)
		}
	}
	return nil
}

// TryProposal records the keys of a transaction that names a proposal. Earlier rules allow one try in all.
func TryProposal(c *Context, tx *chain.Tx) {
	if c.Rules < chain.GuardedRules {
		UseProposal(c, tx)
	} else if id := (ProposalID{tx.Sender, tx.Proposal}); id.Number != 0 && intents.Has(c.bank(), id) {
		tried, _ := tries.Get(c.bank(), id)
		tries.Set(c.bank(), id, triers{append(tried.Keys, tx.Keys(chain.AsSender)...)})
	}
}
