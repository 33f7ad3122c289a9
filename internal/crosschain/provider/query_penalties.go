package provider

import (
	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider/penalty"
	"harbor/internal/crosschain/provider/stake"
	"harbor/internal/crosschain/provider/validators"
)

// A LossesRequest asks what an account has lost. From is only for a later page.
type LossesRequest struct {
	Account chain.Address `json:"account"`
	From    uint64        `json:"from,omitempty"`
}

// A Loss is one account's part of a penalty.
type Loss struct {
	// Amount is what was burned of the account's stake.
	Amount uint64 `json:"amount"`
	// Stake is the most that it had with the validator at a proven offence, after block ProviderHeight.
	Stake          uint64  `json:"stake,omitempty"`
	ProviderHeight uint64  `json:"provider_height"`
	Penalty        Penalty `json:"penalty"`
}

// A LossList is a page of an account's losses, oldest first.
type LossList struct {
	Losses []Loss `json:"losses"`
	// Next asks for the next page, if there is one.
	Next *LossesRequest `json:"next,omitempty"`
}

// LossesQuery gives what an account has lost to each penalty, and why. It may lack a penalty's Unlisted part.
var LossesQuery = app.NewQuery("losses", func(v *app.View, request LossesRequest) (LossList, error) {
	list, weight := LossList{Losses: []Loss{}}, 0
	for number, loss := range stake.Losses(v, request.Account, request.From) {
		if weight >= penaltiesPerPage {
			list.Next = &LossesRequest{request.Account, number}
			break
		}
		if weight++; loss.Paid > 0 {
			p := describePenalty(v, new(penalty.Get(v, number)))
			list.Losses, weight = append(list.Losses, Loss{loss.Paid, loss.Peak, loss.Height, p}), weight+len(p.RaisedFrom)
		}
	}
	return list, nil
})

// An Accusation is a double-sign by a validator that had Stake after provider block ProviderHeight.
type Accusation struct {
	Validator      string `json:"validator"`
	ProviderHeight uint64 `json:"provider_height"`
	Stake          uint64 `json:"stake"`
}

// DuplicateQuery tells whether evidence of a double-sign can add nothing to the penalty that the validator has.
var DuplicateQuery = app.NewQuery("duplicate", func(v *app.View, a Accusation) (bool, error) {
	offender, err := validators.Named(v, a.Validator)
	if err != nil {
		return false, err
	}
	proof := &penalty.Proof{Offence: penalty.DoubleSign, ProviderHeight: a.ProviderHeight, Stake: a.Stake}
	return penalty.Weigh(v, offender, proof, settingsOf(v)) != nil, nil
})
