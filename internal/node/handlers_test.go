package node

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"runtime/pprof"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/api/harborv1"
	"harbor/app"
	"harbor/chain"
	"harbor/codec"
	"harbor/internal/node/server"
)

const patience, poll = time.Minute, 20 * time.Millisecond

// A faulty node runs an application whose one operation is "refund".
type faulty struct {
	*Node
	t       *testing.T
	refund  chain.Operation
	logPath string
}

func startFaulty(t *testing.T, refund, everyBlock func(*app.Context) error, queries ...app.AnyQuery) *faulty {
	operation := app.NewOperation("refund", func(c *app.Context, _ struct{}) error { return refund(c) })
	log, err := os.Create(filepath.Join(t.TempDir(), "log"))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, log.Close()) })
	n := startAlone(t, func(config *Config) {
		config.Application = &app.Application{Name: "payments", Version: 1, Operations: []app.AnyOperation{operation}, EveryBlock: everyBlock, Queries: queries}
		config.Log, config.Genesis.Rules = slog.New(slog.NewTextHandler(log, nil)), chain.NewestRules
	})
	require.Eventually(t, func() bool { return n.Service().Status().Height > 0 }, patience, poll)
	return &faulty{n, t, operation.With(struct{}{}), log.Name()}
}

func (f *faulty) signRefund(salt uint32) []byte {
	tx, err := chain.SignTx(f.config.Genesis.Network, aloneKey, chain.TxBody{
		Ledger: 1, Guard: chain.Guard{Expiry: chain.TimeOf(time.Now().Add(patience)), Salt: salt}, Operations: []chain.Operation{f.refund},
	})
	require.NoError(f.t, err)
	return tx.Raw
}

func (f *faulty) log() string {
	text, _ := os.ReadFile(f.logPath)
	return string(text)
}

func (f *faulty) metric(name string) (value float64) {
	families, _ := f.metrics.registry.Gather()
	for _, family := range families {
		if family.GetName() == name {
			value = family.Metric[0].GetCounter().GetValue() + family.Metric[0].GetGauge().GetValue()
		}
	}
	return value
}

func TestPanicsAreAllCountedAndOneIsLoggedWithItsStack(t *testing.T) {
	f := startFaulty(t, func(*app.Context) error { panic("no such bid") }, nil)
	for salt := range uint32(20) {
		require.Nil(t, f.Service().Submit([][]byte{f.signRefund(salt)}, false, nil)[0].Err)
	}
	require.Eventually(t, func() bool { return f.metric("harbor_handler_panics_total") >= 20 }, patience, poll)
	require.Regexp(t, `operation \\"refund.*no such bid.*handlers_test.go:`, f.log())
	require.Equal(t, 1, strings.Count(f.log(), "no such bid"))
}

func TestAnEveryBlockThatRunsOutOfWorkLeavesATrace(t *testing.T) {
	f := startFaulty(t, nil, func(c *app.Context) error { c.Spend(app.QueryWork + 1); return nil })
	require.Eventually(t, func() bool { return f.Service().Status().Height > 10 }, patience, poll)
	require.GreaterOrEqual(t, f.metric("harbor_every_block_failures_total"), 10.0)
	require.Equal(t, 1, strings.Count(f.log(), "in=EveryBlock code=too_much_work"))
	record, err := f.Service().Blocks().Record(1)
	require.NoError(t, err)
	own, err := codec.Decode[chain.Result](record.Results[0])
	require.NoError(t, err)
	require.Equal(t, "too_much_work", own.Failure)
}

func TestAHandlerThatDoesNotReturnIsNamed(t *testing.T) {
	release := make(chan struct{})
	f := startFaulty(t, func(*app.Context) error { <-release; return nil }, nil)
	go f.Service().Submit([][]byte{f.signRefund(0)}, false, nil)
	require.Eventually(t, func() bool { return f.handlers.stuck() != nil }, patience, poll)

	status := f.Service().Status()
	require.True(t, status.Stalled)
	require.Contains(t, status.Problem, `the handler of operation "refund" has not returned`)
	require.Regexp(t, `has not returned.*handlers_test.go:`, f.log())
	require.Equal(t, 1.0, f.metric("harbor_handler_stuck"))

	close(release)
	require.Eventually(t, func() bool {
		now := f.Service().Status()
		return now.Problem == "" && now.Height > status.Height
	}, patience, poll)
}

func TestQueriesThatDoNotReturnLeaveOtherReadsTheirWorkers(t *testing.T) {
	release := make(chan struct{})
	var calls atomic.Int64
	f := startFaulty(t, nil, nil, app.NewQuery("bids", func(v *app.View, _ struct{}) (uint64, error) {
		calls.Add(1)
		<-release
		return v.Balance(chain.Address{}), nil
	}))
	api := server.New(f.Service(), server.Options{})
	ask := func(name string) int {
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		request := httptest.NewRequestWithContext(ctx, http.MethodPost, harborv1.LedgerServiceQueryProcedure, strings.NewReader(`{"name": "`+name+`"}`))
		request.Header.Set("Content-Type", "application/json")
		response := httptest.NewRecorder()
		api.ServeHTTP(response, request)
		return response.Code
	}
	codes := make(chan int, 6)
	for range cap(codes) {
		go func() { codes <- ask("bids") }()
	}
	require.Eventually(t, func() bool { return calls.Load() >= 2 }, patience, poll)
	require.Equal(t, http.StatusOK, ask("supply"))
	require.Empty(t, codes, "the node's own read waited for a worker to give up")
	for range cap(codes) {
		require.Equal(t, http.StatusServiceUnavailable, <-codes)
	}
	require.EqualValues(t, 2, calls.Load(), "only one call for each worker is left running")

	close(release)
	require.Eventually(t, func() bool { return ask("bids") == http.StatusOK && f.Service().Status().Problem == "" }, patience, poll)
}

// isAnsweredBeside reports whether a quick query is answered while calls of slow ones run, and more of them wait.
// Only a query that has been timed before can have the spare worker.
func isAnsweredBeside(t *testing.T, isTimed bool, running ...string) bool {
	began, release := make(chan struct{}, 2*len(running)), make(chan struct{})
	hold := func(*app.View, struct{}) (bool, error) { began <- struct{}{}; <-release; return true, nil }
	f := startFaulty(t, nil, nil, app.NewQuery("bids", hold), app.NewQuery("asks", hold),
		app.NewQuery("lots", func(*app.View, struct{}) (bool, error) { return true, nil }))
	api := server.New(f.Service(), server.Options{})
	ask := func(ctx context.Context, name string) int {
		request := httptest.NewRequestWithContext(ctx, http.MethodPost, harborv1.LedgerServiceQueryProcedure, strings.NewReader(`{"name": "`+name+`"}`))
		request.Header.Set("Content-Type", "application/json")
		response := httptest.NewRecorder()
		api.ServeHTTP(response, request)
		return response.Code
	}
	if asked := time.Now(); isTimed {
		require.Equal(t, http.StatusOK, ask(t.Context(), "lots"))
		// However long that took on this machine, the query counts as quick after ten times as long.
		time.Sleep(10 * time.Since(asked))
	}
	var slow sync.WaitGroup
	var hasEnded atomic.Bool
	defer slow.Wait()
	defer close(release)
	call := func(name string) { slow.Go(func() { ask(t.Context(), name); hasEnded.Store(true) }) }
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	for _, name := range running {
		call(name)
		<-began
	}
	for _, name := range running {
		call(name)
	}
	require.Eventually(t, func() bool { return callsAtWorkers() == 2*len(running) || hasEnded.Load() }, patience, poll)
	return ask(ctx, "lots") == http.StatusOK && ctx.Err() == nil && !hasEnded.Load()
}

// callsAtWorkers counts the calls of isAnsweredBeside that hold a worker or wait for one. Only their stacks show the latter.
func callsAtWorkers() (calls int) {
	var stacks strings.Builder
	_ = pprof.Lookup("goroutine").WriteTo(&stacks, 2)
	for stack := range strings.SplitSeq(stacks.String(), "\n\n") {
		if strings.Contains(stack, " [select") && strings.Contains(stack, "budget.(*Queue).Do(") && strings.Contains(stack, "isAnsweredBeside") {
			calls++
		}
	}
	return calls
}

func TestASlowQueryDoesNotHoldUpAnotherOfTheApplication(t *testing.T) {
	require.True(t, isAnsweredBeside(t, false, "bids", "bids"))
}

func TestTwoSlowQueriesDoNotHoldUpAThird(t *testing.T) {
	require.True(t, isAnsweredBeside(t, true, "bids", "bids", "asks"))
}

func TestAQueryThatIsSlowButReadsOnIsNotCalledStuck(t *testing.T) {
	asked, turns, read := make(chan struct{}), make(chan struct{}), make(chan struct{})
	f := startFaulty(t, nil, nil, app.NewQuery("bids", func(v *app.View, _ struct{}) (bool, error) {
		defer close(read)
		close(asked)
		for range turns {
			v.Balance(chain.Address{})
			read <- struct{}{}
		}
		return true, nil
	}))
	defer close(turns)
	request := httptest.NewRequest(http.MethodPost, harborv1.LedgerServiceQueryProcedure, strings.NewReader(`{"name": "bids"}`))
	request.Header.Set("Content-Type", "application/json")
	go server.New(f.Service(), server.Options{}).ServeHTTP(httptest.NewRecorder(), request)
	<-asked
	watch := handlerWatch{log: slog.New(slog.DiscardHandler)}
	for range stuckLooks {
		turns <- struct{}{}
		<-read
		watch.look(f.Service().Rules().Watch.Running())
	}
	require.NoError(t, watch.stuckQuery())
}

func TestAQueryThatDoesNotReturnIsNamedAndStopsNoBlock(t *testing.T) {
	release := make(chan struct{})
	f := startFaulty(t, nil, nil, app.NewQuery("bids", func(*app.View, struct{}) (bool, error) { <-release; return true, nil }))
	request := httptest.NewRequest(http.MethodPost, harborv1.LedgerServiceQueryProcedure, strings.NewReader(`{"name": "bids", "request_json": "{}"}`))
	request.Header.Set("Content-Type", "application/json")
	go server.New(f.Service(), server.Options{}).ServeHTTP(httptest.NewRecorder(), request)
	require.Eventually(t, func() bool { return f.handlers.stuckQuery() != nil }, patience, poll)

	status := f.Service().Status()
	require.Contains(t, status.Problem, `query "bids" has not returned`)
	require.Regexp(t, `has not returned.*handlers_test.go:`, f.log())
	require.Equal(t, 1.0, f.metric("harbor_handler_stuck"))
	require.Eventually(t, func() bool { return f.Service().Status().Height > status.Height }, patience, poll)

	close(release)
	require.Eventually(t, func() bool { return f.Service().Status().Problem == "" }, patience, poll)
}
