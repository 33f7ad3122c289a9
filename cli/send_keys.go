package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/pflag"

	"harbor/chain"
	"harbor/client"
)

// parties are the flags that say who signs for the sender, and who pays the fee.
type parties struct {
	signWith, payerSignsWith []string
	payer                    string
}

func (f *parties) define(flags *pflag.FlagSet) {
	flags.StringSliceVar(&f.signWith, "sign-with", nil, "a `key` that signs for the --from account; repeat it for several (default that account's own)")
	flags.StringVar(&f.payer, "payer", "", "the `account` that pays the fee in place of the sender")
	flags.StringSliceVar(&f.payerSignsWith, "payer-signs-with", nil, "a `key` that signs for the payer (default that account's own)")
}

// A signedSender is an account with the keys that sign for it here.
type signedSender struct {
	account chain.Address
	keys    []client.Signer
}

// Address returns the account.
func (s signedSender) Address() chain.Address { return s.account }

// key returns the sender, and opens its keys.
func (s *sending) key() (sender signedSender, err error) {
	if s.from == "" {
		return sender, errors.New("--from is missing; name the key that signs, one of `harbor keys list`")
	}
	if sender.keys, err = s.keysOf(s.from, s.signWith, "--sign-with"); err == nil {
		sender.account, err = s.p.Home.Account(s.from)
	}
	return sender, err
}

// keysOf opens the keys that a flag names, or else an account's own.
func (s *sending) keysOf(account string, names []string, flag string) ([]client.Signer, error) {
	if len(names) > 0 {
		return s.p.signers(names, s.dryRun)
	}
	address, _ := s.p.Home.Account(account) // A bad name is reported below.
	if _, isShared := address.Home(); isShared {
		return nil, fmt.Errorf("%s is a shared account, and has no key of its own; name its keys with %s", account, flag)
	}
	return s.p.signers([]string{account}, s.dryRun)
}

// nameParties puts the sender and the payer in the draft. The sender's first key is left to sign it.
func (s *sending) nameParties(sender signedSender) (err error) {
	// A file for which keys were named may be passed on for more signatures.
	if sender.account != chain.AddressOf(sender.keys[0].AccountKey()) || s.printsSigned && len(s.signWith) > 0 {
		s.draft.Account = sender.account
	}
	if s.draft.Cosigners = sender.keys[1:]; s.payer == "" {
		if len(s.payerSignsWith) > 0 {
			return errors.New("--payer-signs-with needs --payer")
		}
		return nil
	}
	if s.draft.Payer, err = s.p.Home.Account(s.payer); err != nil {
		return err
	}
	// A payer whose key is elsewhere signs the file later.
	if _, missing := s.p.Home.KeyName(s.draft.Payer); missing == nil || !s.printsSigned || len(s.payerSignsWith) > 0 {
		s.draft.PayerSigners, err = s.keysOf(s.payer, s.payerSignsWith, "--payer-signs-with")
	}
	return err
}

// signers takes the names or the addresses of some of the home's keys.
func (p *program) signers(names []string, stayLocked bool) (keys []client.Signer, _ error) {
	for _, name := range names {
		if address, err := chain.ParseAddress(name); err == nil {
			if name, err = p.Home.KeyName(address); err != nil {
				return nil, fmt.Errorf("no key in %s signs for %v; add it with `harbor keys import`", p.Home, address)
			}
		}
		file, err := p.Home.KeyFile(name)
		var key client.Signer = lockedKey(file.Public)
		if err == nil && !stayLocked {
			key, err = p.Unlock(name, file)
		}
		if err != nil {
			return nil, err
		}
		keys = append(keys, key)
	}
	return keys, nil
}

// A lockedKey stands for a key in a dry run, which asks for no passphrase.
type lockedKey chain.PublicKey

func (k lockedKey) AccountKey() chain.AccountKey { return k[:] }

func (lockedKey) Seal(context.Context, chain.Hash) (chain.Seal, error) {
	return chain.Seal{}, errors.New("a dry run signs nothing")
}
