package cli

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/spf13/cobra"

	"harbor/app"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/host/console"
)

func (p *program) accountCommand() *cobra.Command {
	return console.Group("account", "Share an account among several keys, replace a key, or grant a session",
		p.accountCreateCommand(), p.accountNameCommand(), p.accountShowCommand(), p.accountChangeCommand(),
		p.accountApproveCommand(), p.accountGrantCommand(), p.accountRevokeCommand(), p.accountInviteCommand(), p.accountOpenCommand())
}

// A namedAccount is what `account name` prints, and `account create` with its receipt.
type namedAccount struct {
	Name    string          `json:"name"`
	Address chain.Address   `json:"address"`
	Receipt *client.Receipt `json:"receipt,omitempty"`
}

func (p *program) accounts(names []string) (accounts []chain.Address, _ error) {
	for _, name := range names {
		account, err := p.Home.Account(name)
		if err != nil {
			return nil, err
		}
		accounts = append(accounts, account)
	}
	return accounts, nil
}

// keysOn returns who can act for an account on a ledger.
func (p *program) keysOn(ctx context.Context, ledger string, account chain.Address) (answered[app.KeysReport], error) {
	return ask(ctx, p, ledger, app.AccountKeys, app.BalanceRequest{Account: account})
}

func (p *program) currencyOf(ctx context.Context, name string) (chain.Asset, error) {
	ledger, err := p.ledger(ctx, name)
	if err != nil {
		return 0, err
	}
	return ledger.Currency(ctx)
}

func (p *program) accountCreateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "create NAME",
		Short: "Create a shared account, which a number of its keys control together",
		Long: `Create a shared account, which a number of its keys control together. NAME is what this home will call it.
The account exists on this ledger alone, until "harbor account invite" takes it to another.`,
		Example: "  harbor account create treasury --key alice --key bob --key carol --threshold 2 --ledger quill --from alice",
		Args:    console.Arguments("NAME"),
	}
	s, ledger, request := p.sending(command), ledgerFlag(command), app.NewAccount{Salt: rand.Uint32()}
	keys := command.Flags().StringSlice("key", nil, "one of the account's keys, by its `name` or address")
	command.Flags().Uint8Var(&request.Keychain.Threshold, "threshold", 0, "the `number` of keys that must sign together")
	console.Require(command, "key", "threshold")
	command.RunE = func(command *cobra.Command, args []string) (err error) {
		if request.Keychain.Keys, err = p.accounts(*keys); err != nil {
			return err
		}
		if err := errors.Join(request.Check(), p.Home.CheckNameIsFree(args[0])); err != nil {
			return err
		}
		return s.createAccount(command.Context(), *ledger, args[0], request)
	}
	return command
}

func (s *sending) createAccount(ctx context.Context, ledger, name string, request app.NewAccount) error {
	creator, err := s.key()
	if err != nil {
		return err
	}
	home, err := s.p.currencyOf(ctx, ledger)
	if err != nil {
		return err
	}
	created := namedAccount{Name: name, Address: request.Address(home, creator.account)}
	switch created.Receipt, err = s.submit(ctx, ledger, app.CreateAccount.With(request)); {
	case err != nil || s.dryRun:
		return err
	case created.Receipt == nil:
		fmt.Fprintf(s.p.Err, "Once the account is created, run `harbor account name %s %v`.\n", name, created.Address)
		return nil
	}
	return errors.Join(s.p.Home.NameAccount(name, created.Address), s.p.Printf(created,
		"Created %s, which needs %d of its %d keys. Its address is %v.\nSaved in block %d of %s, and verified. Transaction %v",
		name, request.Keychain.Threshold, len(request.Keychain.Keys), created.Address, created.Receipt.Height, created.Receipt.Ledger, created.Receipt.ID))
}

func (p *program) accountNameCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "name NAME ADDRESS",
		Short:   "Give an address a name in this home",
		Example: "  harbor account name treasury $ADDRESS",
		Args:    console.Arguments("NAME", "ADDRESS"),
		RunE: func(_ *cobra.Command, args []string) error {
			address, err := chain.ParseAddress(args[1])
			if err == nil {
				err = p.Home.NameAccount(args[0], address)
			}
			if err != nil {
				return err
			}
			return p.Printf(namedAccount{Name: args[0], Address: address}, "%s now means %v.", args[0], address)
		},
	}
}

func (p *program) accountChangeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "change",
		Short: "Add, remove or replace the keys of the --from account on one ledger",
		Long: `Add, remove or replace the keys of the --from account on one ledger. Its address stays the same.
This ends its sessions and its open proposals there. On other ledgers its keys stay as they are.`,
		Example: "  harbor account change --remove carol --add dave --ledger quill --from treasury --sign-with alice --sign-with bob",
	}
	s, ledger := p.sending(command), ledgerFlag(command)
	added := command.Flags().StringSlice("add", nil, "a `key` to add, by its name or address")
	removed := command.Flags().StringSlice("remove", nil, "a `key` to remove")
	threshold := command.Flags().Uint8("threshold", 0, "the `number` of keys that must sign together (default as now)")
	command.MarkFlagsOneRequired("add", "remove", "threshold")
	command.RunE = func(command *cobra.Command, _ []string) error {
		ctx := command.Context()
		sender, err := s.key()
		if err != nil {
			return err
		}
		now, err := p.keysOn(ctx, *ledger, sender.account)
		if err != nil {
			return err
		}
		keychain := now.Value.Keychain
		if keychain.Threshold == 0 {
			return fmt.Errorf("%s has not been opened on %s, so it has no keys there; see `harbor account invite`", s.from, now.Ledger)
		}
		if command.Flags().Changed("threshold") {
			keychain.Threshold = *threshold
		}
		if err := p.changeKeys(&keychain, *added, *removed); err != nil {
			return err
		}
		summary := fmt.Sprintf("On %s, %s now needs %d of its %d keys. `harbor account show %[2]s` lists its keys on the other ledgers, which have not changed",
			now.Ledger, s.from, keychain.Threshold, len(keychain.Keys))
		var change []chain.Operation
		if expected := now.Value.Expectation; expected != nil {
			change = append(change, app.ExpectKeys.With(*expected))
		}
		return s.send(ctx, *ledger, summary, append(change, app.SetKeys.With(keychain))...)
	}
	return command
}

func (p *program) changeKeys(keychain *app.Keychain, added, removed []string) error {
	named, err := p.accounts(slices.Concat(removed, added))
	if err != nil {
		return err
	}
	for i, name := range removed {
		at := slices.Index(keychain.Keys, named[i])
		if at < 0 {
			return fmt.Errorf("%s is none of the account's keys on this ledger; see `harbor account show`", name)
		}
		keychain.Keys = slices.Delete(keychain.Keys, at, at+1)
	}
	keychain.Keys = append(keychain.Keys, named[len(removed):]...)
	return keychain.Check()
}
