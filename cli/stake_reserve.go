package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"harbor/app"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/host/console"
)

// feesToLeave is what a holder needs after bonding: one fee to undelegate, and one to claim its rewards.
const feesToLeave = 2

// A stakeCheck judges an operation on some amount of stake before it is signed.
type stakeCheck func(ctx context.Context, s *sending, amount uint64, operation chain.Operation) error

// reserveCheck gives a command --force, and returns the check that this skips. So does a transaction that is
// sent later, or after another, since it may find other funds.
func reserveCheck(command *cobra.Command) stakeCheck {
	force := command.Flags().Bool("force", false, "go on though too little is left for the fee of undelegating")
	return func(ctx context.Context, s *sending, amount uint64, bonding chain.Operation) error {
		if *force || s.signOnly || s.after != "" {
			return nil
		}
		return s.checkCanLeave(ctx, amount, bonding)
	}
}

// checkCanLeave refuses to bond so much that the sender could not pay for undelegating, since stake pays no fee.
func (s *sending) checkCanLeave(ctx context.Context, amount uint64, bonding chain.Operation) error {
	key, err := s.key()
	if err != nil {
		return err
	}
	ledger, err := s.p.ledger(ctx, chain.ProviderName)
	if err != nil {
		return err
	}
	status, err := ledger.Status(ctx)
	if err != nil || status.Terms.Fee == 0 {
		return err
	}
	sender := app.BalanceRequest{Account: key.Public().Address()}
	balance, err := client.Query(ctx, ledger, app.Balance, sender)
	if err != nil || balance.Value < amount {
		return err
	}
	needed := status.MaxFee([]chain.Operation{bonding}) + feesToLeave*status.Terms.Fee
	if balance.Value-amount >= needed {
		return nil
	}
	credit, err := client.Query(ctx, ledger, app.FeeCredit, sender)
	if err != nil || balance.Value-amount+credit.Value >= needed {
		return err
	}
	return fmt.Errorf("that leaves too little for the fees of undelegating and claiming, which stake cannot pay; keep %s of the balance of %s, or pass --force",
		console.Amount(needed-credit.Value), console.Amount(balance.Value))
}
