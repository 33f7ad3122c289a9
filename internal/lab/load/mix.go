package load

import (
	"harbor/apps/items"
	"harbor/apps/lending"
	"harbor/apps/payments"
	"harbor/chain"
	"harbor/internal/crosschain/provider"
)

// An act is one transaction of a story, such as the life of one item or one loan.
type act struct {
	sender    *Account
	operation chain.Operation
	// next continues the story. It becomes due only once this act has succeeded, as it would for a
	// real user, and that is why nearly all acts succeed.
	next story
	// movesStake marks an act that changes a validator's power.
	movesStake bool
}

// A story draws its next act.
type story func(*draw) act

// mixOf returns the story that starts an application's traffic. A builder's own application is
// sent payments, which the built-in ones all take too.
func mixOf(application string, validators []string) story {
	if application == provider.Application.Name && len(validators) > 0 {
		return either(95, pay, delegate)
	}
	switch application {
	case items.Application.Name:
		return either(40, pay, mintItem)
	case lending.Application.Name:
		return either(40, pay, either(1, liquidateLoan, openLoan))
	default:
		return pay
	}
}

func either(percent int, first, second story) story {
	return func(d *draw) act {
		if d.chance(percent) {
			return first(d)
		}
		return second(d)
	}
}

func pay(d *draw) act {
	from, to := d.payment()
	return act{sender: from, operation: payments.Pay.With(payments.Payment{To: to, Amount: d.amount(100)})}
}

var rarities = []string{"common", "common", "common", "rare", "epic"}

func mintItem(d *draw) act {
	owner, id := d.account(), items.ID(d.amount(chain.MaxAmount))
	rarity := items.Attributes{{Name: "rarity", Value: rarities[d.IntN(len(rarities))]}}
	return act{sender: owner, operation: items.Mint.With(items.Minting{Item: id, Attributes: rarity}), next: useItem(owner, id)}
}

func useItem(owner *Account, id items.ID) story {
	return func(d *draw) act {
		other := d.another(owner)
		switch choice := d.IntN(100); {
		case choice < 55:
			return act{sender: owner, operation: items.Give.With(items.Gift{Item: id, To: other.Address}), next: useItem(other, id)}
		case choice < 85:
			offer := items.Offer{Item: id, Price: d.amount(100)}
			return act{sender: owner, operation: items.Sell.With(offer), next: func(*draw) act {
				return act{sender: other, operation: items.Buy.With(offer), next: useItem(other, id)}
			}}
		default:
			return act{sender: owner, operation: items.Burn.With(items.Choice{Item: id})}
		}
	}
}

// openLoan deposits, borrows a quarter of that, repays and withdraws. Any number of these stories
// on one account stay within its limit, however they interleave.
func openLoan(d *draw) act {
	account, loan := d.account(), lending.Sum{Amount: d.amount(25)}
	deposit := lending.Sum{Amount: 4 * loan.Amount}
	return inTurn(account, lending.Deposit.With(deposit), lending.Borrow.With(loan), lending.Repay.With(loan), lending.Withdraw.With(deposit))
}

// liquidateLoan is a bot that tries its luck, and is mostly saved as failed.
func liquidateLoan(d *draw) act {
	bot := d.account()
	return act{sender: bot, operation: lending.Liquidate.With(lending.Liquidation{Borrower: d.another(bot).Address, Amount: d.amount(25)})}
}

func inTurn(sender *Account, operations ...chain.Operation) act {
	first := act{sender: sender, operation: operations[0]}
	if len(operations) > 1 {
		first.next = func(*draw) act { return inTurn(sender, operations[1:]...) }
	}
	return first
}

// delegate bonds a little, and later withdraws it, one time in four by way of another validator.
// Stake moves seldom even for a busy payer, so its accounts are drawn evenly.
func delegate(d *draw) act {
	holder, at := d.accounts.At(d.IntN(d.accounts.Len())), d.IntN(len(d.validators))
	change := provider.StakeChange{Validator: d.validators[at], Amount: d.amount(100)}
	next := undelegate(holder, change)
	if len(d.validators) > 1 && d.chance(25) {
		to := d.validators[(at+1+d.IntN(len(d.validators)-1))%len(d.validators)]
		move := provider.Redelegate.With(provider.Redelegation{Validator: change.Validator, To: to, Amount: change.Amount})
		next = func(*draw) act {
			return act{holder, move, undelegate(holder, provider.StakeChange{Validator: to, Amount: change.Amount}), true}
		}
	}
	return act{holder, provider.Delegate.With(change), next, true}
}

func undelegate(holder *Account, change provider.StakeChange) story {
	return func(*draw) act { return act{holder, provider.Undelegate.With(change), nil, true} }
}
