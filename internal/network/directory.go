package network

import (
	"context"
	"os"
	"slices"

	"harbor/chain"
	"harbor/client"
	"harbor/client/staking"
	"harbor/internal/home"
)

// PublishedURLs returns the provider APIs of the validators in the set, proven. With names, it
// returns only those validators'.
func PublishedURLs(ctx context.Context, from *client.Ledger, names ...string) ([]string, error) {
	validators, err := staking.Validators(ctx, from)
	if err != nil {
		return nil, err
	}
	var apis []string
	for _, validator := range validators {
		if validator.InSet && (len(names) == 0 || slices.Contains(names, validator.Name)) {
			apis = append(apis, validator.API)
		}
	}
	return apiURLs(apis), nil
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
