package provider

import (
	"harbor/app"
	"harbor/chain"
)

// feesInReserve is how many of the provider's fees a quorum of operators must be able to pay when the fee rises.
// A vote pays the fee too, so they could otherwise never vote it back.
const feesInReserve = 10

func canPay(c *app.Context, operator chain.Address, fee uint64) bool {
	return (c.Balance(operator)+c.FeeCredit(operator))/feesInReserve >= fee
}

// higherFee returns the fee to which a motion would raise the provider's, or 0.
func higherFee(c *app.Context, m Motion) uint64 {
	if c.Rules < chain.StrictRules || m.Terms == nil || m.Terms.Ledger != chain.ProviderID || m.Terms.Fee == nil || *m.Terms.Fee <= ownRecord(c).Terms.Fee {
		return 0
	}
	return *m.Terms.Fee
}

// checkVoterCanPay refuses a vote for a fee that its own sender would be short of.
func checkVoterCanPay(c *app.Context, m Motion) error {
	if fee := higherFee(c, m); fee > 0 && !canPay(c, c.Sender, fee) {
		return app.ErrInvalid.Because("every vote would cost %d, and the voter could not pay that %d times; check the amount, or fund the operator first", fee, feesInReserve)
	}
	return nil
}

// quorumCanPay is for a motion that is due, since its voters may have spent their funds or lost their seats.
func quorumCanPay(c *app.Context, m Motion, signers *chain.Set) bool {
	fee := higherFee(c, m)
	if fee == 0 {
		return true
	}
	var power uint64
	for _, member := range signers.Members() {
		if canPay(c, member.Operator, fee) {
			power += member.Power
		}
	}
	return signers.IsQuorum(power)
}
