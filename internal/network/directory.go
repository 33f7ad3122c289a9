package network

import (
	"context"
	"os"
	"slices"

	"harbor/chain"
	"harbor/client"
	"harbor/internal/home"
	"harbor/internal/provider"
)

// Ledgers returns every ledger that the provider knows, proven.
func Ledgers(ctx context.Context, from *client.Ledger) (all []provider.Ledger, _ error) {
	for request := new(provider.LedgersRequest); request != nil; {
		page, err := client.Query(ctx, from, provider.LedgersQuery, *request)
		if err != nil {
			return nil, err
		}
		all, request = append(all, page.Value.Ledgers...), page.Value.Next
	}
	return all, nil
}

// PublishedURLs returns the provider APIs of the validators in the set, proven. With names, it
// returns only those validators'.
func PublishedURLs(ctx context.Context, from *client.Ledger, names ...string) ([]string, error) {
	var apis []string
	for request := new(provider.ValidatorsRequest); request != nil; {
		page, err := client.Query(ctx, from, provider.ValidatorsQuery, *request)
		if err != nil {
			return nil, err
		}
		for _, validator := range page.Value.Validators {
			if validator.InSet && (len(names) == 0 || slices.Contains(names, validator.Name)) {
				apis = append(apis, validator.API)
			}
		}
		request = page.Value.Next
	}
	return URLs(apis), nil
}

// FetchState gets a first state into a home from any of the provider's nodes, unless it is there.
func FetchState(ctx context.Context, h home.Home, from *client.Ledger, root chain.Hash) error {
	if h.HasState(root) {
		return nil
	}
	if err := os.MkdirAll(h.States(), 0o700); err != nil {
		return err
	}
	return from.GetFirstState(ctx, root, h.StatePath(root))
}
