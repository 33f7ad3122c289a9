package provider

import (
	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider/history"
	"harbor/internal/crosschain/provider/stake"
	"harbor/internal/crosschain/provider/validators"
)

// pageWeight ends a page of holdings. It leaves room in app.QueryWork for one more of the largest, where
// every withdrawal reads a page of blocks of its own. Clients run the query too, so it cannot change.
const pageWeight = 2500

// A StakeRequest asks for an account's stake. From is only for a later page.
type StakeRequest struct {
	Account chain.Address `json:"account"`
	From    uint32        `json:"from,omitempty"`
}

// A Delegation is what an account has bonded to one validator.
type Delegation struct {
	Validator string `json:"validator"`
	Amount    uint64 `json:"amount"`
	// Moving is the part that was redelegated here, and cannot be redelegated again yet.
	Moving uint64 `json:"moving"`
}

// A Withdrawal is all that an account undelegated from one validator in one block, less any slash.
type Withdrawal struct {
	Validator string `json:"validator"`
	Amount    uint64 `json:"amount"`
	Height    uint64 `json:"height"`
	Wait
}

// An AccountStake is a page of an account's stake, in the order in which validators registered.
type AccountStake struct {
	Delegations []Delegation `json:"delegations"`
	Withdrawals []Withdrawal `json:"withdrawals"`
	// Next asks for the next page, if there is one.
	Next *StakeRequest `json:"next,omitempty"`
}

// StakeQuery gives an account's delegations, and its withdrawals with why each waits.
var StakeQuery = app.NewQuery("stake", func(v *app.View, request StakeRequest) (AccountStake, error) {
	page := AccountStake{Delegations: []Delegation{}, Withdrawals: []Withdrawal{}}
	f, weight := newForecast(v), 0
	for number := range stake.Candidates(v, request.Account, validators.Number(request.From)) {
		if weight >= pageWeight {
			page.Next = &StakeRequest{Account: request.Account, From: uint32(number)}
			break
		}
		position := stake.PositionOf(v, number, request.Account, f.horizon)
		weight += position.Weight + len(position.Exits)
		if position.Bonded == 0 && len(position.Exits) == 0 {
			continue
		}
		name := number.Name(v)
		if position.Bonded > 0 {
			page.Delegations = append(page.Delegations, Delegation{name, position.Bonded, position.Moving})
		}
		for _, exit := range position.Exits {
			page.Withdrawals = append(page.Withdrawals, Withdrawal{name, exit.Amount, exit.Height, f.wait(exit.Height)})
		}
	}
	return page, nil
})

// A WithdrawalsRequest is empty for the first page. Its fields are a place in the payout queue.
type WithdrawalsRequest struct {
	Height    uint64        `json:"height,omitempty"`
	Validator uint32        `json:"validator,omitempty"`
	Account   chain.Address `json:"account,omitzero"`
}

// An OwnedWithdrawal is a withdrawal and the account that it will be paid to.
type OwnedWithdrawal struct {
	Account chain.Address `json:"account"`
	Withdrawal
}

// A WithdrawalList is a page of all accounts' withdrawals, in the order in which they will be paid.
type WithdrawalList struct {
	Withdrawals []OwnedWithdrawal `json:"withdrawals"`
	// Next asks for the next page, if there is one.
	Next *WithdrawalsRequest `json:"next,omitempty"`
}

const withdrawalsPerPage = 100

// WithdrawalsQuery lists the network's withdrawals with why each waits.
var WithdrawalsQuery = app.NewQuery("withdrawals", func(v *app.View, request WithdrawalsRequest) (WithdrawalList, error) {
	list, f, weight := WithdrawalList{Withdrawals: []OwnedWithdrawal{}}, newForecast(v), 0
	for place := range stake.Queue(v, stake.Queued{Height: request.Height, Validator: validators.Number(request.Validator), Holder: request.Account}) {
		if weight >= pageWeight || len(list.Withdrawals) == withdrawalsPerPage {
			list.Next = &WithdrawalsRequest{place.Height, uint32(place.Validator), place.Holder}
			break
		}
		position := stake.PositionOf(v, place.Validator, place.Holder, f.horizon)
		weight += position.Weight + 1
		for _, exit := range position.Exits {
			if exit.Height == place.Height {
				withdrawal := Withdrawal{place.Validator.Name(v), exit.Amount, exit.Height, f.wait(exit.Height)}
				list.Withdrawals = append(list.Withdrawals, OwnedWithdrawal{place.Holder, withdrawal})
			}
		}
	}
	return list, nil
})

// A DelegatorsRequest asks for a validator's delegators from an address on.
type DelegatorsRequest struct {
	Validator string        `json:"validator"`
	From      chain.Address `json:"from,omitzero"`
}

// A Delegator is one account's stake with a validator.
type Delegator struct {
	Account   chain.Address `json:"account"`
	Amount    uint64        `json:"amount"`
	Unbonding uint64        `json:"unbonding"`
}

// A DelegatorList is a page of delegators in order of address.
type DelegatorList struct {
	Delegators []Delegator `json:"delegators"`
	// Next asks for the next page, if there is one.
	Next *DelegatorsRequest `json:"next,omitempty"`
}

// DelegatorsQuery lists the accounts that have stake bonded to a validator, or unbonding from it.
var DelegatorsQuery = app.NewQuery("delegators", func(v *app.View, request DelegatorsRequest) (DelegatorList, error) {
	list, weight := DelegatorList{Delegators: []Delegator{}}, 0
	r, err := validators.Named(v, request.Validator)
	if err != nil {
		return list, err
	}
	for account, position := range stake.Positions(v, r.Number, request.From, history.Horizon(v)) {
		if weight >= pageWeight {
			list.Next = &DelegatorsRequest{Validator: r.Name, From: account}
			break
		}
		weight += position.Weight
		d := Delegator{Account: account, Amount: position.Bonded}
		for _, exit := range position.Exits {
			d.Unbonding += exit.Amount
		}
		if d.Amount+d.Unbonding > 0 {
			list.Delegators = append(list.Delegators, d)
		}
	}
	return list, nil
})
