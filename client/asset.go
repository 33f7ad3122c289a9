package client

import (
	"context"
	"errors"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
)

// Asset returns the currency of a ledger, given its name or its id in decimal, whatever Options.Node says.
// A name means what it does to Ledger. Only a proof decides, now or as the profile remembers it: an id
// may be a successor's, whose currency has another.
func (c *Client) Asset(ctx context.Context, nameOrID string) (chain.Asset, error) {
	asset, inDoubt, err := c.assetOf(ctx, nameOrID)
	if inDoubt == nil {
		return asset, err
	}
	err = inDoubt.liftDoubt(ctx)
	if passed, ok := errors.AsType[*namePassed](err); ok {
		return passed.to.everywhere().Currency(ctx)
	} else if err != nil {
		return 0, err
	}
	return asset, nil
}

// assetOf also returns the ledger, if nothing shows that the name is still its own.
func (c *Client) assetOf(ctx context.Context, nameOrID string) (_ chain.Asset, inDoubt *Ledger, _ error) {
	request, err := provider.ParseLedger(nameOrID)
	if err != nil || request.Matches(chain.ProviderName, chain.ProviderID) {
		return chain.ProviderID, nil, err
	}
	var issuer *Ledger
	if request.Name != "" {
		if issuer, err = c.ledgerNamed(ctx, request.Name); err != nil {
			return 0, nil, err
		}
		if request.ID = issuer.domain.Ledger; issuer.inDoubt != nil {
			inDoubt = issuer
		}
	}
	for _, known := range c.Profile().Ledgers {
		// A currency has the id of its line's first ledger.
		if known.Currency != 0 && (known.ID == request.ID || known.Currency == request.ID) {
			return known.Currency, inDoubt, nil
		}
	}
	if issuer == nil {
		if issuer, err = c.LedgerByID(ctx, request.ID); err != nil {
			return 0, nil, err
		}
	}
	asset, err := issuer.everywhere().currency(ctx)
	if err != nil {
		return 0, nil, err
	}
	return asset, inDoubt, nil
}
