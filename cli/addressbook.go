package cli

import (
	"harbor/apps/lending"
	"harbor/chain"
	"harbor/internal/crosschain/provider"
)

// An addressBook holds the names by which a person knows some accounts.
type addressBook map[chain.Address]string

// addressBook names this home's keys and accounts, and the built-in pools. A key that cannot be read goes unnamed.
func (p *program) addressBook() addressBook {
	book := addressBook{
		{}: "-", provider.StakePool: "(stake pool)", provider.DepositPool: "(launch deposits)", lending.Pool: "(lending pool)",
		chain.Abroad: "(other ledgers)", chain.CreditPool: "(fee credit)",
	}
	names, _ := p.Home.KeyNames()
	for _, name := range append(p.Home.AccountNames(), names...) {
		if account, err := p.Home.Account(name); err == nil {
			book[account] = name
		}
	}
	return book
}

func (b addressBook) name(account chain.Address) string {
	if name, known := b[account]; known {
		return name
	}
	return account.String()
}
