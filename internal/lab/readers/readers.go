// Package readers asks a ledger's nodes what a service's users ask all day: balances with their proofs, the status of
// transactions, and the node's own. It verifies no answer, so that on one machine it is the nodes that are measured.
package readers

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/app"
	"harbor/chain"
	"harbor/internal/lab/figures"
	"harbor/internal/lab/load"
	"harbor/internal/sleep"
)

const (
	// callersEach is how many calls may be open at one node. A read that finds them all in use is made late.
	callersEach = 1000
	// mostAccounts keeps down the cost of deriving their keys.
	mostAccounts = 10_000
)

// A Report is what the readers of one ledger got.
type Report struct {
	Ledger string `json:"ledger"`
	// Answered and Failed are reads a second.
	Answered int `json:"answered"`
	Failed   int `json:"failed"`
	// These are from each call until its answer.
	P50Ms uint64 `json:"p50_ms"`
	P99Ms uint64 `json:"p99_ms"`
}

// Run reads from all of a target's nodes alike, at its rate, for a span.
func Run(ctx context.Context, target load.Target, span time.Duration) Report {
	ctx, cancel := context.WithCancel(ctx)
	// A deadline would be sent with each call, and cost the node a timer.
	defer time.AfterFunc(span, cancel).Stop()
	http, nodes := api.NewHTTPClient(), target.Ledger.Nodes()
	defer http.CloseIdleConnections()
	callers := make([]caller, callersEach*len(nodes))
	gap := time.Duration(float64(len(callers)) / target.Rate * float64(time.Second))
	var running sync.WaitGroup
	for i := range callers {
		callers[i] = caller{node: api.Dial(http, nodes[i%len(nodes)]), accounts: target.Accounts}
		running.Go(func() { callers[i].readEvery(ctx, gap) })
	}
	running.Wait()
	var all caller
	for i := range callers {
		all.waits.Merge(&callers[i].waits)
		all.failed += callers[i].failed
	}
	answered, _ := all.waits.Count()
	return Report{
		Ledger: target.Ledger.Name(), Answered: int(float64(answered) / span.Seconds()), Failed: int(float64(all.failed) / span.Seconds()),
		P50Ms: all.waits.Quantile(0.5), P99Ms: all.waits.Quantile(0.99),
	}
}

// A caller makes one read at a time.
type caller struct {
	node     harborv1.LedgerServiceClient
	accounts *load.Accounts
	waits    figures.Histogram
	failed   int
}

func (c *caller) readEvery(ctx context.Context, gap time.Duration) {
	for due := time.Now().Add(rand.N(gap + 1)); ctx.Err() == nil && sleep.For(ctx, time.Until(due)); due = due.Add(gap) {
		began := time.Now()
		if err := c.read(ctx); err == nil {
			c.waits.Add(uint64(time.Since(began).Milliseconds()))
		} else if ctx.Err() == nil {
			c.failed++
		}
	}
}

func (c *caller) read(ctx context.Context) (err error) {
	switch draw := rand.N(10); {
	case draw < 5:
		account := c.accounts.At(rand.N(min(c.accounts.Len(), mostAccounts))).Address
		_, err = c.node.Query(ctx, &harborv1.QueryRequest{Name: app.Balance.Name(), RequestJson: fmt.Sprintf(`{"account":"%v"}`, account), Prove: true})
	case draw < 9:
		_, err = c.node.GetTransaction(ctx, &harborv1.GetTransactionRequest{Id: unsavedID()})
	default:
		_, err = c.node.GetStatus(ctx, &harborv1.GetStatusRequest{})
	}
	return err
}

// unsavedID is like that of a transaction which is still on its way: an expiry in 6 bytes, and then 26 of a digest.
func unsavedID() string {
	return fmt.Sprintf("%012x%052x", uint64(chain.TimeOf(time.Now().Add(time.Minute))), rand.Uint64())
}
