package network

import (
	"context"

	"harbor/client"
)

// PublishedURLs returns the provider APIs of the validators in the set, proven. With names, it
// returns only those validators'.
func PublishedURLs(ctx context.Context, from *client.Ledger, names ...string) ([]string, error) {
	return client.PublishedURLs(ctx, from, names...)
}
