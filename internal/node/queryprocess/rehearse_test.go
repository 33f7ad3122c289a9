package queryprocess

import (
	"bytes"
	"encoding/gob"
	"errors"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/ledger"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/storage/state"
)

// A trap recurses without end in the piece of code that it names.
type trap string

func (t trap) spring(piece trap) uint64 {
	if t == piece {
		panic(level(0))
	}
	return 0
}

func (t trap) Check() error { t.spring("check"); return nil }

func work() {
	for before := processorTime(); processorTime()-before < rehearsalTime*3/2; {
		runtime.Gosched()
	}
}

var (
	// setUps are what a handler does first. Only "slow" does it each time.
	setUps = map[trap]func(){
		"builds a table": sync.OnceFunc(work),
		"waits":          sync.OnceFunc(func() { time.Sleep(previewLimit + time.Second) }),
		"slow":           work,
	}
	walk = app.NewOperation("walk", func(c *app.Context, t trap) error {
		for t == "loop" {
			runtime.Gosched()
		}
		if setUp := setUps[t]; setUp != nil {
			setUp()
		}
		score, _ := scores.Get(c, 0)
		scores.Set(c, 0, score+t.spring("handler"))
		return nil
	}).Touching(func(_ *app.Hints, t trap) { t.spring("hints") }).Spending(func(_ *app.View, t trap) uint64 { return t.spring("spending") })
	maze = &app.Application{Name: "maze", Version: 1, Operations: []app.AnyOperation{walk}}
)

func walkInto(t testing.TB, sender string, into trap) (app.Reader, ledger.Setting, *chain.Tx) {
	draft := state.New().Draft()
	require.NoError(t, app.Fund(draft, ledgertest.Address(sender), 100))
	setting := ledger.Setting{Moment: moment, Terms: chain.Terms{Version: 1, Fee: 1}, LeaseEnd: chain.EndOfTime}
	tx, err := chain.SignTx(moment.Network, ledgertest.Key(sender), chain.TxBody{
		Ledger: moment.Ledger, MaxFee: 1, Guard: chain.Guard{Expiry: moment.Time.Add(chain.Minute)}, Operations: []chain.Operation{walk.With(into)},
	})
	require.NoError(t, err)
	return draft, setting, tx
}

func rehearsal(t testing.TB, p *Pool, into trap) func() error {
	return rehearsalFor(t, p, "alice", into)
}

func rehearsalFor(t testing.TB, p *Pool, sender string, into trap) func() error {
	draft, setting, tx := walkInto(t, sender, into)
	return func() (err error) {
		// A busy machine may give no verdict. Asking about a child in overtime is no further trial.
		for began, trials := time.Now(), 0; trials < 30 && time.Since(began) < 3*time.Minute; time.Sleep(20 * time.Millisecond) {
			if err = p.Rehearse(maze, draft, setting, tx); err == nil || err == ledger.ErrRunaway { //nolint:errorlint // It is returned bare.
				break
			} else if !errors.Is(err, ledger.ErrStillInOvertime) {
				trials++
			}
		}
		return err
	}
}

func TestARehearsalFindsARunawayInEachPieceOfAnOperation(t *testing.T) {
	f := newFixture(t)
	for _, piece := range []trap{"check", "hints", "spending", "handler", "loop"} {
		require.ErrorIs(t, rehearsal(t, f.Pool, piece)(), ledger.ErrRunaway, piece)
		require.NoError(t, rehearsal(t, f.Pool, "none")(), piece)
	}
}

func TestARunawayIsRefusedOnceItsSendersWaitIsOver(t *testing.T) {
	looping := &straggler{tx: chain.TxID{1}, isToBlame: true, began: time.Now().Add(-sendersWait - time.Millisecond)}
	pool := NewPool(nil)
	pool.overtime.stragglers = []*straggler{looping}
	require.ErrorIs(t, pool.overtime.verdictOn(looping.tx), ledger.ErrRunaway)
}

func TestATransactionThatCrashedItsChildIsRefusedAgainWithoutATrial(t *testing.T) {
	f := newFixture(t)
	crash := rehearsal(t, f.Pool, "check")
	require.ErrorIs(t, crash(), ledger.ErrRunaway)
	require.NoError(t, rehearsal(t, f.Pool, "none")())
	require.ErrorIs(t, crash(), ledger.ErrRunaway)
	require.Len(t, f.stage, 1)
}

func TestAHandlerMaySetItselfUpOnFirstUseButNotBeSlowEachTime(t *testing.T) {
	for setUp, want := range map[trap]error{"builds a table": nil, "waits": nil, "slow": ledger.ErrRunaway} {
		t.Run(string(setUp), func(t *testing.T) {
			t.Parallel()
			f := newFixture(t)
			f.overtime.sendersWait = setUpTime
			require.ErrorIs(t, rehearsal(t, f.Pool, setUp)(), want)
		})
	}
}

func TestARehearsalThatEndsBeforeItsWatcherLooksIsJudgedAllTheSame(t *testing.T) {
	var steps bytes.Buffer
	var used atomic.Int64
	stop := (&call{MayOverrun: true}).watch(&node{to: gob.NewEncoder(&steps)}, func() time.Duration { return time.Duration(used.Load()) })
	used.Store(int64(rehearsalTime))
	stop()
	var s step
	require.NoError(t, gob.NewDecoder(&steps).Decode(&s))
	require.NotEmpty(t, s.OverrunAt)
	require.Zero(t, steps.Len())
}

func TestASetUpThatOutlastsItsSendersWaitServesLaterTries(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.overtime.sendersWait = 0
	try := rehearsal(t, f.Pool, "waits")
	require.Eventually(t, func() bool { return try() == nil }, 3*time.Minute, 100*time.Millisecond)
}

func TestRunawaysLeaveRoomForTheSetUpThatTheyUndo(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.overtime.sendersWait = 0
	for _, sender := range []string{"bob", "carol"} {
		require.ErrorIs(t, rehearsalFor(t, f.Pool, sender, "loop")(), ledger.ErrRunaway)
	}
	// The runaways stay late, however long the set-up takes here.
	f.overtime.mutex.Lock()
	f.overtime.sendersWait = setUpTime
	for _, s := range f.overtime.stragglers {
		s.began = s.began.Add(-setUpTime)
	}
	f.overtime.mutex.Unlock()
	require.NoError(t, rehearsal(t, f.Pool, "builds a table")())
}

func TestAChildThatGetsNoProcessorBlamesNoTransaction(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.overtime.sendersWait = 0
	child, err := start()
	require.NoError(t, err)
	require.NoError(t, child.command.Process.Signal(syscall.SIGSTOP))
	f.stage <- child
	draft, setting, tx := walkInto(t, "alice", "none")
	for range 2 {
		require.NotErrorIs(t, f.Rehearse(maze, draft, setting, tx), ledger.ErrRunaway)
	}
	_ = child.command.Process.Signal(syscall.SIGCONT) // A node that was itself held up has ended it.
	require.NoError(t, rehearsal(t, f.Pool, "none")())
}

func TestASetUpThatOutlastsAPreviewServesLaterOnes(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	draft, setting, tx := walkInto(t, "alice", "waits")
	require.Eventually(t, func() bool {
		f.previewsOvertime.mutex.Lock()
		isSettingUp := len(f.previewsOvertime.stragglers) > 0
		f.previewsOvertime.mutex.Unlock()
		if isSettingUp {
			return false
		}
		response, err := f.Preview(ledger.Rules{Application: maze}, draft, setting, tx.Raw)
		return err == nil && response.Refusal == ""
	}, 3*time.Minute, 100*time.Millisecond)
}

func TestOneSendersLoopingPreviewsLeaveRoomForAnothersSetUp(t *testing.T) {
	o := &newFixture(t).previewsOvertime
	o.sendersWait = -1
	// overrun reports whether a preview gets a place. A child that has no call is as silent as one that loops or sets itself up.
	overrun := func(sender string) bool {
		_, setting, tx := walkInto(t, sender, "none")
		child, err := start()
		require.NoError(t, err)
		s := previewOverrunIn(child, call{Request: tx.Raw, Setting: setting})
		o.begin(s)
		o.mutex.Lock()
		defer o.mutex.Unlock()
		return slices.Contains(o.stragglers, s)
	}
	require.True(t, overrun("bob"))
	require.True(t, overrun("bob"))
	require.True(t, overrun("alice"))
	require.False(t, overrun("alice"), "her next try has undone her set-up")
}

func BenchmarkARehearsal(b *testing.B) {
	run := rehearsal(b, newFixture(b).Pool, "none")
	for b.Loop() {
		require.NoError(b, run())
	}
}
