package supervisor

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

// A tipFinder asks the provider, for a consumer's node, for the newest header that it has read of the ledger.
type tipFinder struct {
	home   home.Home
	ledger chain.LedgerID

	mu     sync.Mutex
	tip    light.Link
	asking bool
	// askAt is later for each question, since a node that nothing proves a block to goes on wanting the tip.
	askAt time.Time
	pause time.Duration
}

// newest answers at once, with a zero link until one is proven.
func (f *tipFinder) newest() light.Link {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.asking && !time.Now().Before(f.askAt) {
		f.asking = true
		go f.ask()
	}
	return f.tip
}

func (f *tipFinder) ask() {
	var answer client.Answer[provider.Tip]
	err := askProvider(f.home, func(ctx context.Context, c *client.Client) (err error) {
		answer, err = client.Query(ctx, c.Provider(), provider.TipQuery, provider.LedgerRequest{ID: f.ledger})
		return err
	})
	f.mu.Lock()
	defer f.mu.Unlock()
	f.pause = min(f.pause+inquireEvery, liableFor)
	if f.asking, f.askAt = false, time.Now().Add(f.pause); err == nil && answer.Value.Height > f.tip.Height {
		f.tip = light.Link(answer.Value)
	}
}
