package network

import (
	"context"
	"slices"

	"harbor/client"
	"harbor/client/staking"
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
