package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"harbor/app"
	"harbor/chain"
	"harbor/client"
)

func (p *program) accountGrantCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "grant",
		Short: "Let one key act for the --from account, within limits",
		Long: `Let one key act for the --from account on one ledger, for some operations and for some time.
It can spend nothing but what --spend allows, and the fees that it pays count toward that.`,
		Example: "  harbor account grant --key phone --allow buy,sell --spend 500 --for 24h --ledger tessel --from alice",
	}
	s, ledger, session := p.sending(command), ledgerFlag(command), app.Session{}
	key := requiredFlag(command, "key", "the session key's `name` or address")
	command.Flags().StringSliceVar(&session.Operations, "allow", nil, "the `operations` that it may send, as harbor app show lists them")
	budgets := command.Flags().StringArray("spend", nil, "the most that it may spend in all: an `amount` of the ledger's own currency, or ASSET=AMOUNT")
	command.Flags().BoolVar(&session.PaysFees, "pays-fees", false, "let it sign for the account as the --payer of others' transactions")
	var period chain.Duration
	command.Flags().TextVar(&period, "for", chain.Day, "the `period` for which the session lasts from now, such as 30m, 12h or 7d")
	command.MarkFlagsOneRequired("allow", "pays-fees")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if period == 0 || period >= chain.Never {
			return errors.New("--for must be a period that is above zero and ends, such as 12h or 7d")
		}
		if session.Key, err = p.Home.Account(*key); err != nil {
			return err
		}
		for _, text := range *budgets {
			budget, err := p.parseBudget(command.Context(), *ledger, text)
			if err != nil {
				return fmt.Errorf("--spend: %w", err)
			}
			session.Budgets = append(session.Budgets, budget)
		}
		if session.Until, err = s.endOf("--for", period); err != nil {
			return err
		}
		if err := session.Check(); err != nil {
			return err
		}
		if err := s.checkKinds(command.Context(), *ledger, session.Operations); err != nil {
			return fmt.Errorf("--allow: %w", err)
		}
		return s.send(command.Context(), *ledger, fmt.Sprintf("%s may act for %s until %v", *key, s.from, session.Until), app.Grant.With(session))
	}
	return command
}

// checkKinds catches a mistyped operation, unless the command may have no node in reach.
func (s *sending) checkKinds(ctx context.Context, name string, kinds []string) error {
	if s.printsSigned {
		return nil
	}
	ledger, err := s.p.describedLedger(ctx, name, (*client.Ledger).DescribeUnverified)
	for i := 0; err == nil && i < len(kinds); i++ {
		_, err = ledger.description.Operation(kinds[i])
	}
	return err
}

func (p *program) parseBudget(ctx context.Context, ledger, text string) (budget app.Budget, err error) {
	if asset, amount, isNamed := strings.Cut(text, "="); isNamed {
		text = amount
		budget.Asset, err = p.asset(ctx, asset)
	} else {
		budget.Asset, err = p.currencyOf(ctx, ledger)
	}
	if err != nil {
		return budget, err
	}
	err = number{&budget.Amount, 1}.Set(text)
	return budget, err
}

func (p *program) accountRevokeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "revoke",
		Short:   "End a session of the --from account",
		Example: "  harbor account revoke --key phone --ledger tessel --from alice",
	}
	s, ledger := p.sending(command), ledgerFlag(command)
	name := requiredFlag(command, "key", "the session key's `name` or address")
	command.RunE = func(command *cobra.Command, _ []string) error {
		key, err := p.Home.Account(*name)
		if err != nil {
			return err
		}
		return s.send(command.Context(), *ledger, fmt.Sprintf("%s no longer has a session of %s", *name, s.from), app.Revoke.With(app.Revocation{Key: key}))
	}
	return command
}
