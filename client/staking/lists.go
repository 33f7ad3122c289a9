package staking

import (
	"context"

	"harbor/client"
)

// Ledgers returns every ledger that the provider knows, itself first.
func Ledgers(ctx context.Context, provider *client.Ledger) (all []Ledger, _ error) {
	err := client.QueryPages(ctx, provider, LedgersQuery, LedgersRequest{}, func(page client.Answer[LedgerList]) *LedgersRequest {
		all = append(all, page.Value.Ledgers...)
		return page.Value.Next
	})
	if err != nil {
		return nil, err
	}
	return all, nil
}

// Validators returns every validator that has registered, in order of name.
func Validators(ctx context.Context, provider *client.Ledger) (all []Validator, _ error) {
	err := client.QueryPages(ctx, provider, ValidatorsQuery, ValidatorsRequest{}, func(page client.Answer[ValidatorList]) *ValidatorsRequest {
		all = append(all, page.Value.Validators...)
		return page.Value.Next
	})
	if err != nil {
		return nil, err
	}
	return all, nil
}

// Penalties returns every penalty, newest first.
func Penalties(ctx context.Context, provider *client.Ledger) (all []Penalty, _ error) {
	err := client.QueryPages(ctx, provider, PenaltiesQuery, PenaltiesRequest{}, func(page client.Answer[PenaltyList]) *PenaltiesRequest {
		all = append(all, page.Value.Penalties...)
		return page.Value.Next
	})
	if err != nil {
		return nil, err
	}
	return all, nil
}
