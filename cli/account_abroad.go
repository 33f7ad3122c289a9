package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"harbor/app"
	"harbor/chain"
	"harbor/client/transfers"
	"harbor/internal/host/console"
)

// keysAtHome returns a shared account's keys on the ledger where it was created, or on that one's successor.
func (p *program) keysAtHome(ctx context.Context, name string) (account chain.Address, keys answered[app.KeysReport], err error) {
	if account, err = p.Home.Account(name); err != nil {
		return account, keys, err
	}
	home, isShared := account.Home()
	if !isShared {
		return account, keys, fmt.Errorf("%s is a key's own account, which is open on every ledger already", name)
	}
	line, err := p.lineOf(ctx, byID(home))
	if err == nil {
		keys, err = p.keysOn(ctx, byID(line.Heir), account)
	}
	return account, keys, err
}

func (p *program) accountInviteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "invite",
		Short: "Take the shared --from account to another ledger",
		Long: `Take a shared account to another ledger. The account sends itself a transfer from the ledger where it was
created, which names its keys. Within ten minutes, run "harbor account open". Until then nobody else can pay it there,
and its keys cannot be changed.`,
		Example: "  harbor account invite --to-ledger provider --from treasury --sign-with alice --sign-with bob",
	}
	s, asset, remittance := p.sending(command), assetFlag(command), app.Remittance{Amount: 1}
	destination := requiredFlag(command, "to-ledger", "the `name` or id of the other ledger")
	command.Flags().Var(number{&remittance.Amount, 1}, "amount", "how much to take along")
	console.Require(command, "from")
	command.RunE = func(command *cobra.Command, _ []string) error {
		ctx := command.Context()
		account, keys, err := p.keysAtHome(ctx, s.from)
		if err != nil {
			return err
		}
		remittance.To, remittance.Memo = account, keys.Value.Invitation()
		if err := s.address(ctx, &remittance, byID(keys.LedgerID), *destination, *asset); err != nil {
			return err
		}
		line, err := p.lineOf(ctx, byID(remittance.Ledger))
		if err != nil {
			return err
		}
		// The home knows a successor only by the first id of its line.
		remittance.Ledger = line.Currency
		there, err := p.keysOn(ctx, byID(line.Heir), account)
		if err == nil && there.Value.Threshold > 0 {
			err = fmt.Errorf("%s is open on %s already, under %d of %s, and an invitation would not change that; use `harbor account change` there",
				s.from, there.Ledger, there.Value.Threshold, joinNames(there.Value.Keys, p.addressBook().name))
		}
		if err != nil {
			return err
		}
		receipt, err := s.submit(ctx, byID(keys.LedgerID), app.SendTransfer.With(remittance))
		if receipt == nil {
			return err
		}
		if err := p.awaitDelivery(ctx, receipt); err != nil {
			return err
		}
		return p.printReceipt(receipt, fmt.Sprintf("Invited %s to %s. Now run `harbor account open %[1]s --ledger %[2]s --from KEY`", s.from, *destination))
	}
	return command
}

func (p *program) accountOpenCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "open ACCOUNT",
		Short: "Give a shared account its keys on a ledger to which it was invited",
		Long: `Give a shared account its keys on a ledger to which it was invited. Any account may send this, since the
invitation has fixed the keys. One unit of the invitation goes back to the account at home.`,
		Example: "  harbor account open treasury --ledger provider --from alice",
		Args:    console.Arguments("ACCOUNT"),
	}
	s, ledger := p.sending(command), ledgerFlag(command)
	command.RunE = func(command *cobra.Command, args []string) error {
		account, keys, err := p.keysAtHome(command.Context(), args[0])
		if err != nil {
			return err
		}
		opening := app.Opening{Account: account, Keychain: keys.Value.Keychain}
		receipt, err := s.submit(command.Context(), *ledger, app.OpenInvited.With(opening))
		if receipt == nil || err != nil {
			return err
		}
		summary := fmt.Sprintf("Opened %s on %s", args[0], *ledger)
		if len(transfers.SentBy(receipt)) == 0 {
			summary += fmt.Sprintf(". The invitation's unit cannot leave, as in a freeze or a pause, so %s will not hear of that. It holds the account's keys"+
				" for 11 minutes from the invitation, or until the account sends itself a transfer from here to there", keys.Ledger)
		} else if p.awaitDelivery(command.Context(), receipt) != nil {
			summary += fmt.Sprintf(". %s may not have heard of that yet, and holds the account's keys until it has", keys.Ledger)
		}
		return p.printReceipt(receipt, summary)
	}
	return command
}
