package readers

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"harbor/app"
	"harbor/client"
	"harbor/internal/lab/figures"
	"harbor/internal/lab/load"
	"harbor/internal/sleep"
)

// Each user starts at a random node, so with userCount some are almost surely at one that fails.
const userCount, userGap = 20, 250 * time.Millisecond

// Users is what those got who read balances through package client, which verifies and goes on to other nodes.
type Users struct {
	// Answered and Failed count the reads of the whole run.
	Answered uint64 `json:"answered"`
	Failed   uint64 `json:"failed"`
	P99Ms    uint64 `json:"p99_ms"`
	MaxMs    uint64 `json:"max_ms"`
}

// runUsers lets the last reads finish, so that one which hangs counts as failed.
func runUsers(ctx context.Context, target load.Target, span time.Duration) (users Users) {
	var mutex sync.Mutex
	var waits figures.Histogram
	var running sync.WaitGroup
	end := time.Now().Add(span)
	for range userCount {
		own := target.Ledger.At(target.Ledger.Nodes()...)
		running.Go(func() {
			for pause := rand.N(userGap); sleep.For(ctx, pause) && time.Now().Before(end); pause = userGap {
				began := time.Now()
				_, err := client.Query(ctx, own, app.Balance, app.BalanceRequest{Account: anyAccount(target.Accounts)})
				mutex.Lock()
				if err == nil {
					waits.Add(uint64(time.Since(began).Milliseconds()))
				} else {
					users.Failed++
				}
				mutex.Unlock()
			}
		})
	}
	running.Wait()
	users.Answered, _ = waits.Count()
	users.P99Ms, users.MaxMs = waits.Quantile(0.99), waits.Quantile(1)
	return users
}
