package apptest_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/app/apptest"
	"harbor/apps/payments"
	"harbor/chain"
)

// stopped is what a recorder panics with, in place of ending the test.
type stopped string

type recorder struct{}

func (recorder) Helper() {}

func (recorder) Fatalf(format string, arguments ...any) {
	panic(stopped(fmt.Sprintf(format, arguments...)))
}

// complaint returns the message with which the kit fails test, or nothing.
func complaint(test func(apptest.T)) (message stopped) {
	defer func() {
		if cause := recover(); cause != nil {
			message = cause.(stopped)
		}
	}()
	test(recorder{})
	return ""
}

var number = app.NewCell[uint64]("number")

// runOnce sends one operation of an application that has no other.
func runOnce(t apptest.T, apply func(*app.Context) error) apptest.Result {
	operation := app.NewOperation("do", func(c *app.Context, _ struct{}) error { return apply(c) })
	application := &app.Application{Name: "sample", Version: 1, Operations: []app.AnyOperation{operation}}
	return apptest.New(t, application, apptest.Funds{"alice": 0}).Send("alice", operation.With(struct{}{}))
}

func payBob(amount uint64) chain.Operation {
	return payments.Pay.With(payments.Payment{To: apptest.Address("bob"), Amount: amount})
}

func TestATransactionsOperationsSucceedOrFailTogether(t *testing.T) {
	l := apptest.New(t, payments.Application, apptest.Funds{"alice": 100})
	l.MustFail(app.ErrInsufficientFunds, "alice", payBob(60), payBob(60))
	l.MustFail(app.ErrInvalid, "alice", payBob(0))
	l.MustFail(app.ErrInvalid, "stranger", payBob(1))
	require.Len(t, l.Must("alice", payBob(60), payBob(15)), 2)
	require.EqualValues(t, 75, l.Balance("bob"))
}

func TestAnUnexpectedResultFailsTheTest(t *testing.T) {
	start := func(t apptest.T) *apptest.Ledger {
		return apptest.New(t, payments.Application, apptest.Funds{"alice": 1})
	}
	require.Contains(t, complaint(func(t apptest.T) { start(t).Must("alice", payBob(2)) }), "insufficient_funds")
	require.Contains(t, complaint(func(t apptest.T) { start(t).MustFail(app.ErrNotFound, "alice", payBob(1)) }), "succeeded")
	require.Contains(t, complaint(func(t apptest.T) { start(t).MustFail(app.ErrNotFound, "alice", payBob(2)) }), "not with")
	require.Contains(t, complaint(func(t apptest.T) { start(t).Must("alice", chain.Operation{Kind: "mint"}) }), "not among")
}

func TestEveryBlockSeesTheClockAndTheVersion(t *testing.T) {
	l := apptest.New(t, &app.Application{Name: "sample", Version: 2, EveryBlock: func(c *app.Context) error {
		c.Emit(chain.Event{Kind: "tick", Amount: uint64(c.Version), Subject: c.Time.String()})
		return nil
	}}, nil)
	l.SetVersion(1)
	require.Equal(t, []chain.Event{{Kind: "tick", Amount: 1, Subject: "2030-01-02T00:00:00.000Z"}}, l.Wait(chain.Day).Events)
	require.Equal(t, apptest.Start.Add(chain.Day), l.Now())
}

func TestNonDeterminismFailsTheTest(t *testing.T) {
	var calls uint64
	large := map[uint64]bool{}
	for i := range uint64(100) {
		large[i] = true
	}
	for name, apply := range map[string]func(*app.Context) error{
		"a global variable": func(c *app.Context) error { calls++; number.Set(c, calls); return nil },
		"randomness":        func(c *app.Context) error { number.Set(c, rand.Uint64()); return nil },
		"a random failure":  func(*app.Context) error { return app.NewFailure(fmt.Sprintf("e%d", rand.Uint32())) },
		"a Go map's order": func(c *app.Context) error {
			for amount := range large {
				c.Emit(chain.Event{Kind: "paid", Amount: amount})
			}
			return nil
		},
	} {
		require.Contains(t, complaint(func(t apptest.T) { runOnce(t, apply) }), "not deterministic", name)
	}
}

// The kit can change the wall clock only for a real *testing.T, so a child process does the failing.
func TestReadingTheWallClockFailsTheTest(t *testing.T) {
	const isChild = "APPTEST_CHILD"
	if os.Getenv(isChild) != "" {
		runOnce(t, func(c *app.Context) error { number.Set(c, uint64(time.Now().Year())); return nil })
		return
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), isChild+"=1")
	output, err := child.CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "not deterministic")
}

func TestTheWordingOfAnErrorMayVary(t *testing.T) {
	result := runOnce(t, func(*app.Context) error { return errors.New(time.Now().String()) })
	require.Equal(t, "failed", app.FailureCode(result.Err))
}

func TestAPanicIsAFailedTransaction(t *testing.T) {
	require.ErrorIs(t, runOnce(t, func(*app.Context) error { panic("oops") }).Err, app.ErrPanic)
}

func TestAQueryThatAClientCouldNotVerifyFailsTheTest(t *testing.T) {
	random := app.NewQuery("random", func(*app.View, struct{}) (uint64, error) { return rand.Uint64(), nil })
	ask := func(queries ...app.AnyQuery) stopped {
		return complaint(func(t apptest.T) {
			apptest.Ask(apptest.New(t, &app.Application{Name: "sample", Version: 1, Queries: queries}, nil), random, struct{}{})
		})
	}
	require.Contains(t, ask(random), "on a client")
	require.Contains(t, ask(), "not among")
}

type logger struct {
	recorder
	lines *[]any
}

func (l logger) Log(line ...any) { *l.lines = append(*l.lines, line...) }

func TestAnEveryBlockThatBreaksIsNeverSilent(t *testing.T) {
	for want, everyBlock := range map[string]func(*app.Context) error{
		`(?s)application_panic.*no refund.*apptest_test.go`: func(*app.Context) error { panic("no refund") },
		`too_much_work`: func(c *app.Context) error { c.Spend(app.QueryWork + 1); return nil },
	} {
		application := *payments.Application
		application.EveryBlock = everyBlock
		require.Regexp(t, "EveryBlock failed in block 1 with "+want, string(complaint(func(t apptest.T) {
			apptest.New(t, &application, apptest.Funds{"alice": 1}).Must("alice", payBob(1))
		})))
		var lines []any
		require.Error(t, apptest.New(logger{lines: &lines}, &application, nil).Wait(chain.Second).Err)
		require.Regexp(t, want, fmt.Sprint(lines...))
	}
}
