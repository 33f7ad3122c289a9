package inquiry

import (
	"context"
	"sync"
	"time"

	"harbor/chain"
	"harbor/client"
	"harbor/internal/crosschain/provider"
	"harbor/internal/host/home"
	"harbor/light"
)

// Tip asks for the newest header that the provider has read of a ledger. That is a zero link until one is proven.
func Tip(h home.Home, ledger chain.LedgerID) func() light.Link {
	return keepAsking(h, liableFor, func(ctx context.Context, c *client.Client, tip *light.Link) error {
		answer, err := client.Query(ctx, c.Provider(), provider.TipQuery, provider.LedgerRequest{ID: ledger})
		if err == nil && answer.Value.Height > tip.Height {
			*tip = light.Link(answer.Value)
		}
		return err
	})
}

// Retired asks whether the provider has retired a ledger.
func Retired(h home.Home, ledger chain.LedgerID) func() bool {
	// A closing waits for the answer, so the pause does not grow.
	return keepAsking(h, inquireEvery, func(ctx context.Context, c *client.Client, isRetired *bool) error {
		if *isRetired || ledger == chain.ProviderID {
			return nil
		}
		answer, err := client.Query(ctx, c.Provider(), provider.LedgerDetailQuery, provider.LedgerRequest{ID: ledger})
		*isRetired = err == nil && answer.Value.State == provider.StateRetired
		return err
	})
}

// keepAsking returns a function that gives the value as last updated. Each pause between questions is longer than
// the last, since a caller that no answer helps goes on asking.
func keepAsking[T any](h home.Home, longestPause time.Duration, update func(context.Context, *client.Client, *T) error) func() T {
	var (
		mu     sync.Mutex
		known  T
		asking bool
		askAt  time.Time
		pause  time.Duration
	)
	ask := func(next T) {
		_ = Ask(h, func(ctx context.Context, c *client.Client) error { return update(ctx, c, &next) }) // It is asked again.
		mu.Lock()
		defer mu.Unlock()
		pause = min(pause+inquireEvery, longestPause)
		known, asking, askAt = next, false, time.Now().Add(pause)
	}
	return func() T {
		mu.Lock()
		defer mu.Unlock()
		if !asking && !time.Now().Before(askAt) {
			asking = true
			go ask(known)
		}
		return known
	}
}
