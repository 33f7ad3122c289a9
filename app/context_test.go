package app_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"harbor/app"
	"harbor/chain"
)

var texts = app.NewMap[uint8, string]("texts")

func TestAFailedTryLeavesNoTraceHoweverDeeplyItIsNested(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f, events := newFixture(), 0
		var nest func(depth int)
		nest = func(depth int) {
			root, eventsBefore, fails := f.store.Root(), events, rapid.Bool().Draw(t, "fails")
			steps := rapid.SliceOfN(rapid.Uint8Max(11), 0, 6).Draw(t, "steps")
			var inner []func()
			for _, step := range steps {
				switch key := step / 3; step % 3 {
				case 0:
					inner = append(inner, func() { texts.Set(f.Context, key, strings.Repeat("x", depth*int(key))) })
				case 1:
					inner = append(inner, func() { texts.Delete(f.Context, key); f.Emit(chain.Event{Kind: "gone"}); events++ })
				case 2:
					if depth < 3 {
						inner = append(inner, func() { nest(depth + 1) })
					}
				}
			}
			_, err := f.run.Try(app.TxWork, func() error {
				for _, do := range inner {
					do()
				}
				if fails {
					return app.ErrNotAllowed
				}
				return nil
			})
			if !fails {
				require.NoError(t, err)
				return
			}
			require.ErrorIs(t, err, app.ErrNotAllowed)
			require.Equal(t, root, f.store.Root())
			events = eventsBefore
		}
		for range 4 {
			nest(0)
		}
		require.Len(t, f.run.TakeEvents(), events)
		require.Empty(t, f.run.TakeEvents())
	})
}

func TestAPanicFailsOnlyItsOwnTransaction(t *testing.T) {
	for name, cause := range map[string]any{"text": "oops", "error": errors.New("oops"), "nothing": nil, "nil failure": (*app.Failure)(nil)} {
		t.Run(name, func(t *testing.T) {
			f := newFixture()
			require.NoError(t, f.try(func() { texts.Set(f.Context, 1, "kept") }))
			err := f.try(func() { texts.Set(f.Context, 1, "lost"); panic(cause) })
			require.NotEmpty(t, app.FailureCode(err))
			require.NotEmpty(t, err.Error())
			kept, _ := texts.Get(f, 1)
			require.Equal(t, "kept", kept)
		})
	}
}

func TestWorkIsCountedByAccessAndBySize(t *testing.T) {
	f := newFixture()
	work, err := f.run.Try(app.TxWork, func() error {
		texts.Has(f, 1)                                    // 1
		texts.Set(f.Context, 1, strings.Repeat("x", 1024)) // 1 + 4
		texts.Get(f, 1)                                    // 1 + 4
		f.Emit(chain.Event{Kind: "noted"})                 // 1
		return nil
	})
	require.NoError(t, err)
	require.EqualValues(t, 12, work)
}

func TestAnEndlessLoopOverStateRunsOutOfWork(t *testing.T) {
	f := newFixture()
	before := f.store.Root()
	work, err := f.run.Try(100, func() error {
		for {
			texts.Set(f.Context, 1, "again")
		}
	})
	require.ErrorIs(t, err, app.ErrTooMuchWork)
	require.EqualValues(t, 100, work)
	require.Equal(t, before, f.store.Root())
	require.NoError(t, f.try(func() { texts.Has(f, 1) }), "the next transaction has its own budget")
}

func TestAnInnerTryCannotOutspendTheOuterOne(t *testing.T) {
	f := newFixture()
	work, err := f.run.Try(10, func() error {
		_, err := f.run.Try(1000, func() error {
			for range 11 {
				texts.Has(f, 1)
			}
			return nil
		})
		return err
	})
	require.ErrorIs(t, err, app.ErrTooMuchWork)
	require.EqualValues(t, 10, work)
}

func TestAnEventThatCouldMisleadOrNotBeEncodedFailsItsTransaction(t *testing.T) {
	for _, event := range []chain.Event{
		{Kind: chain.EventTransfer, To: bob, Amount: 5},
		{Kind: chain.EventFee},
		{Kind: chain.EventBurn},
		{},
		{Kind: strings.Repeat("k", 33)},
		{Kind: "k", Subject: strings.Repeat("s", 129)},
		{Kind: "k", Subject: "\xff"},
		{Kind: "k", Amount: chain.MaxAmount + 1},
	} {
		f := newFixture()
		require.ErrorIs(t, f.try(func() { f.Emit(event) }), app.ErrPanic, "%+v", event)
		require.Empty(t, f.run.TakeEvents())
	}
}

func TestAReceiptShowsAFailuresCodeAndNeverItsWording(t *testing.T) {
	soldOut := app.NewFailure("sold_out")
	wrapped := fmt.Errorf("buying: %w", soldOut.Because("only %d left", 2))
	require.ErrorIs(t, wrapped, soldOut)
	require.NotErrorIs(t, wrapped, app.ErrFailed)
	require.Equal(t, "sold_out", app.FailureCode(wrapped))
	require.EqualError(t, soldOut, "sold out")
	require.Equal(t, "failed", app.FailureCode(errors.New("anything")))
	require.Equal(t, "failed", app.FailureCode(&app.Failure{}))
	require.Empty(t, app.FailureCode(nil))
	require.Panics(t, func() { _ = app.NewFailure("Sold out") })
}

func TestAHandlerThatReplacesItsViewCanWriteNothing(t *testing.T) {
	f := newFixture()
	before := f.store.Root()
	for _, view := range []*app.View{
		app.NewUnmeteredView(nil, "c/", app.Moment{}),
		&app.NewRun(nil).Context("c/", app.Moment{}).View,
	} {
		require.ErrorIs(t, f.try(func() { f.View = *view; texts.Set(f.Context, 1, "another's namespace") }), app.ErrPanic)
	}
	require.Equal(t, before, f.store.Root())
}

func TestAHandlerThatRecoversFromTheMeterStillFails(t *testing.T) {
	f := newFundedFixture(t, 100)
	err := f.try(func() {
		defer func() { _ = recover() }()
		// That leaves enough to take the funds, and too little to hand them over.
		f.Spend(app.TxWork - 2)
		_ = f.Transfer(alice, bob, 40)
	})
	require.Equal(t, uint64(100), f.Balance(alice)+f.Balance(bob))
	require.ErrorIs(t, err, app.ErrTooMuchWork)
	require.NoError(t, f.try(func() { f.Spend(app.TxWork) }))
}
