// Package readers asks a ledger's nodes what a service's users ask all day: balances with their proofs, the status of
// transactions, and the node's own. The crowd verifies no answer, so that on one machine it is the nodes that are measured,
// and each of its callers stays with one node, dead or alive. Beside it, a few users read through package client.
package readers

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"connectrpc.com/connect"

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

// The causes of a failure that no node gave.
const (
	Unreachable = "unreachable"
	BrokenOff   = "broken_off"
)

// A Report is what the readers of one ledger got.
type Report struct {
	Ledger string `json:"ledger"`
	// Answered and Failed are reads a second.
	Answered int `json:"answered"`
	Failed   int `json:"failed"`
	// Failures divides Failed by cause: Unreachable, BrokenOff, or the code with which a node refused.
	Failures map[string]int `json:"failures"`
	// These are from each call until its answer.
	P50Ms uint64 `json:"p50_ms"`
	P99Ms uint64 `json:"p99_ms"`
	Users Users  `json:"users"`
}

// Run reads from all of a target's nodes alike, at its rate, for a span.
func Run(ctx context.Context, target load.Target, span time.Duration) Report {
	var running sync.WaitGroup
	report := Report{Ledger: target.Ledger.Name(), Failures: map[string]int{}}
	running.Go(func() { report.Users = runUsers(ctx, target, span) })
	all := runCrowd(ctx, target, span)
	running.Wait()
	perSecond := func(count int) int { return int(math.Ceil(float64(count) / span.Seconds())) }
	for cause, count := range all.failures {
		report.Failures[cause] = perSecond(count)
		report.Failed += perSecond(count)
	}
	answered, _ := all.waits.Count()
	report.Answered, report.P50Ms, report.P99Ms = perSecond(int(answered)), all.waits.Quantile(0.5), all.waits.Quantile(0.99)
	return report
}

// runCrowd returns what all callers got together.
func runCrowd(ctx context.Context, target load.Target, span time.Duration) caller {
	ctx, cancel := context.WithCancel(ctx)
	// A deadline would be sent with each call, and cost the node a timer.
	defer time.AfterFunc(span, cancel).Stop()
	nodes := target.Ledger.Nodes()
	callers := make([]caller, callersEach*len(nodes))
	gap := time.Duration(float64(len(callers)) / target.Rate * float64(time.Second))
	var running sync.WaitGroup
	for n, url := range nodes {
		// Every call takes a lock of its transport, and with one for all nodes that would set the pace.
		http := api.NewHTTPClient()
		defer http.CloseIdleConnections()
		node := api.Dial(http, url)
		for i := n * callersEach; i < (n+1)*callersEach; i++ {
			callers[i] = caller{node: node, accounts: target.Accounts, failures: map[string]int{}}
			running.Go(func() { callers[i].readEvery(ctx, gap) })
		}
	}
	running.Wait()
	all := caller{failures: map[string]int{}}
	for i := range callers {
		all.waits.Merge(&callers[i].waits)
		for cause, count := range callers[i].failures {
			all.failures[cause] += count
		}
	}
	return all
}

func causeOf(err error) string {
	if dial, is := errors.AsType[*net.OpError](err); is && dial.Op == "dial" {
		return Unreachable
	}
	if connect.IsWireError(err) {
		return connect.CodeOf(err).String()
	}
	return BrokenOff
}

// A caller makes one read at a time.
type caller struct {
	node     harborv1.LedgerServiceClient
	accounts *load.Accounts
	waits    figures.Histogram
	failures map[string]int
}

func (c *caller) readEvery(ctx context.Context, gap time.Duration) {
	for due := time.Now().Add(rand.N(gap + 1)); ctx.Err() == nil && sleep.For(ctx, time.Until(due)); due = due.Add(gap) {
		began := time.Now()
		if err := c.read(ctx); err == nil {
			c.waits.Add(uint64(time.Since(began).Milliseconds()))
		} else if ctx.Err() == nil {
			c.failures[causeOf(err)]++
		}
	}
}

func (c *caller) read(ctx context.Context) (err error) {
	switch draw := rand.N(10); {
	case draw < 5:
		account := anyAccount(c.accounts)
		_, err = c.node.Query(ctx, &harborv1.QueryRequest{Name: app.Balance.Name(), RequestJson: fmt.Sprintf(`{"account":"%v"}`, account), Prove: true})
	case draw < 9:
		_, err = c.node.GetTransaction(ctx, &harborv1.GetTransactionRequest{Id: unsavedID()})
	default:
		_, err = c.node.GetStatus(ctx, &harborv1.GetStatusRequest{})
	}
	return err
}

func anyAccount(accounts *load.Accounts) chain.Address {
	return accounts.At(rand.N(min(accounts.Len(), mostAccounts))).Address
}

// unsavedID is like that of a transaction which is still on its way: an expiry in 6 bytes, and then 26 of a digest.
func unsavedID() string {
	return fmt.Sprintf("%012x%052x", uint64(chain.TimeOf(time.Now().Add(time.Minute))), rand.Uint64())
}
