package inquiry

import (
	"context"
	"sync"
	"time"

	"harbor/chain"
	"harbor/client"
	"harbor/client/staking"
	"harbor/internal/crosschain/provider"
	"harbor/internal/host/home"
	"harbor/light"
)

// Tip asks for the newest header that the provider has read of a ledger, or that its closers vouch for. That is a zero link until one is proven.
func Tip(h home.Home, ledger chain.LedgerID) func() light.Link {
	return keepAsking(h, liableFor, func(ctx context.Context, c *client.Client, tip *light.Link) error {
		return updateTip(ctx, c, ledger, tip)
	})
}

func updateTip(ctx context.Context, c *client.Client, ledger chain.LedgerID, tip *light.Link) error {
	answer, err := client.Query(ctx, c.Provider(), provider.TipQuery, provider.LedgerRequest{ID: ledger})
	if err != nil {
		return err
	}
	if answer.Value.Height > tip.Height {
		*tip = light.Link(answer.Value)
	}
	ending, err := client.Query(ctx, c.Provider(), provider.EndingQuery, provider.LedgerRequest{ID: ledger})
	if end := ending.Value.End; err == nil && end != nil {
		// A vote may have given up what closers vouched for.
		if end.Hash != (chain.Hash{}) && end.Height > 0 {
			*tip = light.Link{Height: end.Height, Hash: end.Hash}
		}
		return nil
	}
	if err != nil || len(ending.Value.Closers) == 0 {
		return err
	}
	validators, err := staking.Validators(ctx, c.Provider())
	if closed := vouchedBy(ending.Value.Closers, validators); err == nil && closed.Height > tip.Height {
		*tip = closed
	}
	return err
}

// vouchedBy returns the newest block that over a third of the present stake has closed, with its present keys. An honest
// validator then holds it as final, so it stands even if its own signers have been paid.
func vouchedBy(closers []provider.Closer, validators []staking.Validator) (newest light.Link) {
	var all uint64
	powerOf, behind := map[chain.PublicKey]uint64{}, map[light.Link]uint64{}
	for _, v := range validators {
		if v.InSet {
			powerOf[v.Key], all = v.Stake, all+v.Stake
		}
	}
	for _, closer := range closers {
		block := light.Link{Height: closer.Height, Hash: closer.Hash}
		if behind[block] += powerOf[closer.Key]; behind[block] > all/3 && block.Height > newest.Height {
			newest = block
		}
	}
	return newest
}

// End asks for the provider's record of a ledger's last block, which is nil until one is proven. It waits briefly for the first
// answer, since a node must not fetch a block that a vote has given up.
func End(h home.Home, ledger chain.LedgerID) func() *provider.End {
	read := func(ctx context.Context, c *client.Client, end **provider.End) error {
		answer, err := client.Query(ctx, c.Provider(), provider.LineageQuery, provider.LedgerRequest{ID: ledger})
		if err == nil && answer.Value.End != nil {
			*end = answer.Value.End
		}
		return err
	}
	var first *provider.End
	// After a failure it is asked again.
	_ = Ask(h, func(ctx context.Context, c *client.Client) error {
		ctx, cancel := context.WithTimeout(ctx, 2*inquireEvery)
		defer cancel()
		return read(ctx, c, &first)
	})
	if first != nil {
		return func() *provider.End { return first }
	}
	return keepAsking(h, client.DefaultPatience, read)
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
