package provider

import (
	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider/ledgers"
	"harbor/internal/crosschain/provider/rewards"
	"harbor/internal/crosschain/provider/validators"
)

// A Reward is an amount of one ledger's currency that an account can claim.
type Reward struct {
	// Asset is the name of the ledger that issued it.
	Asset   string      `json:"asset"`
	AssetID chain.Asset `json:"asset_id"`
	Amount  uint64      `json:"amount"`
}

// AccountRewards is a page of an account's rewards, in order of AssetID. Only an account that has earned
// with some hundreds of validators has a second page, whose amounts add to the first's.
type AccountRewards struct {
	Rewards []Reward `json:"rewards"`
	// Next asks for the next page, if there is one.
	Next *StakeRequest `json:"next,omitempty"`
}

// RewardsQuery gives what a claim in the next block would pay an account.
var RewardsQuery = app.NewQuery("rewards", func(v *app.View, request StakeRequest) (AccountRewards, error) {
	page := AccountRewards{Rewards: []Reward{}}
	earnings, weight := rewards.NewEarnings(v, request.Account), 0
	if request.From == 0 {
		earnings.AddFractions(v)
	}
	for source := range sourcesOf(v, request.Account, validators.Number(request.From)) {
		if weight >= pageWeight {
			page.Next = &StakeRequest{Account: request.Account, From: uint32(source.validator)}
			break
		}
		if weight += source.Weight; source.earns {
			earnings.Add(v, source.validator, source.Bonded)
			weight += earnings.Weight()
		}
	}
	for _, reward := range earnings.Rewards(v) {
		issuer, err := ledgers.Get(v, reward.Asset)
		if err != nil {
			return page, err
		}
		page.Rewards = append(page.Rewards, Reward{issuer.Name, reward.Asset, reward.Amount})
	}
	return page, nil
})

// A Commission is the part of its stakers' rewards that a validator keeps.
type Commission struct {
	Rate chain.Fraction `json:"commission"`
	// RisingTo is the rate that its operator has asked for, and NextRise the time of the next step toward
	// it. Both are left out unless the rate is rising.
	RisingTo chain.Fraction `json:"commission_rising_to,omitempty"`
	NextRise chain.Time     `json:"commission_next_rise,omitzero"`
}

// A ValidatorCommission is the Commission of one validator.
type ValidatorCommission struct {
	Validator string `json:"validator"`
	Commission
}

// A CommissionList is a page of commissions in order of validator.
type CommissionList struct {
	Commissions []ValidatorCommission `json:"commissions"`
	// Next asks for the next page, if there is one.
	Next *ValidatorsRequest `json:"next,omitempty"`
}

// CommissionsQuery lists every validator's commission. It is apart from ValidatorsQuery, whose proof a node of
// release 0.1.0 must still be able to give.
var CommissionsQuery = app.NewQuery("commissions", func(v *app.View, request ValidatorsRequest) (CommissionList, error) {
	list := CommissionList{Commissions: []ValidatorCommission{}}
	for name, r := range validators.From(v, request.From) {
		if len(list.Commissions) == validatorsPerPage {
			list.Next = &ValidatorsRequest{From: name}
			break
		}
		set := rewards.CommissionOf(v, r.Number)
		commission := Commission{Rate: set.At(v.Time)}
		if commission.Rate < set.Target {
			commission.RisingTo, commission.NextRise = set.Target, set.NextRise(v.Time)
		}
		list.Commissions = append(list.Commissions, ValidatorCommission{name, commission})
	}
	return list, nil
})
