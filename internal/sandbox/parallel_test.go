package sandbox

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"harbor/app"
	"harbor/apps/items"
	"harbor/chain"
	"harbor/internal/ledger"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/sandbox/vm"
)

// withCores sets on how many goroutines a ledger may call a module, however many cores the test has.
func withCores(t *testing.T, cores int) {
	before := runtime.GOMAXPROCS(cores)
	t.Cleanup(func() { runtime.GOMAXPROCS(before) })
}

// offerOf returns what the newest block of a ledger was offered, with other transactions.
func offerOf(l *ledgertest.Ledger, txs []*chain.Tx) ledger.Offer {
	last := l.Last()
	offer := ledger.OfferOf(last.Header.Time, last.Header.Leader, last.Body.Attendance, last.Body.Deliveries)
	offer.Txs = txs
	return offer
}

// Three senders share four items, ten notes and one pool of loans, so most guesses rest on a state that has changed.
func TestBlocksThatAreGuessedOnSeveralCoresEqualThoseRunInOrder(t *testing.T) {
	withCores(t, 4)
	var calls atomic.Int64
	guessed := compiled(t).Observed(func(Usage) { calls.Add(1) })
	var callsInOrder, callsGuessed int64
	rapid.Check(t, func(draws *rapid.T) {
		r := traffic{rand.New(rand.NewPCG(rapid.Uint64().Draw(draws, "seed"), 0))}
		n, l := found(t, guessed)
		_, follower := found(t, guessed)
		for range 2 {
			var txs []*chain.Tx
			for range rapid.IntRange(16, 60).Draw(draws, "transactions") {
				operations := []chain.Operation{r.operation(), r.operation(), r.operation()}[:pick(r, 1, 1, 2, 3)]
				if r.IntN(40) == 0 {
					operations[0] = slip(pick(r, "loop", "recursion", "loop-in-hint", "loop-in-check"))
				}
				txs = append(txs, l.Send(pick(r, r.sender(), r.sender(), r.sender(), "nobody"), operations...).Tx)
			}
			n.Step()
			// It fills the kept checks, so that both runs below make only the other calls.
			certified, err := follower.Machine().Execute(&chain.Block{Header: l.Last().Header, Body: l.Last().Body.Encode()})
			require.NoError(draws, err)
			txs = append(txs, txs[:3]...)

			run := func(atOnce int, count *int64) *ledger.Executed {
				calls.Store(0)
				building, err := follower.Machine().Begin(offerOf(l, nil), len(txs))
				require.NoError(draws, err)
				for some := range slices.Chunk(txs, atOnce) {
					building.Add(some)
				}
				executed, err := building.Finish()
				require.NoError(draws, err)
				executed.Discard()
				*count += calls.Load()
				return executed
			}
			want, got := run(1, &callsInOrder), run(len(txs), &callsGuessed)
			require.Equal(draws, want.Results, got.Results)
			require.Equal(draws, want.Block.Header, got.Block.Header)
			require.Equal(draws, want.Work(), got.Work())
			require.Equal(draws, l.Last().Header, got.Block.Header)
			require.Equal(draws, certified.Work(), got.Work(), "what a block leaves out changes no refund")
			follower.Machine().Commit(certified)
		}
	})
	require.Greater(t, callsGuessed, callsInOrder*3/2, "most transactions were guessed")
}

// The ledger guesses on a recent state. This guesses on one that has nothing to do with the real one, and on the real one itself.
func TestATapeGivesWhatTheModuleWouldHoweverWrongItsGuess(t *testing.T) {
	a, r := compiled(t).Application, newTraffic()
	n := busyNetwork(t, a)
	type outcome struct {
		failure    string
		work       uint64
		events     []chain.Event
		footprints [][]byte
	}
	tape, missed := new(vm.Tape), map[bool]int{}
	for range 600 {
		sender, budget := ledgertest.Address(r.sender()), pick[uint64](r, app.TxWork, app.TxWork, 100+r.Uint64N(400))
		var steps []app.Step
		for range pick(r, 1, 2, 3) {
			operation := r.operation()
			if step, err := a.Operation(operation.Kind).Decode(operation.Body); err == nil {
				steps = append(steps, step)
			}
		}
		runOn := func(l *ledgertest.Ledger) (o outcome) {
			head, state := l.Machine().PinHead()
			defer state.Release()
			run := app.NewRun(&changedState{Reader: state, changes: map[string][]byte{}}).Serve(a)
			c := run.Context(app.Namespace, head.Moment())
			c.Sender, c.Ledger = sender, 1
			app.UseTape(c, tape)
			work, err := run.Try(budget, func() (err error) {
				for i := 0; i < len(steps) && err == nil; i++ {
					err = steps[i].Apply(c)
				}
				return err
			})
			for footprint := range tape.Footprints() {
				o.footprints = append(o.footprints, slices.Clone(footprint))
			}
			return outcome{app.FailureCode(err), work, run.Events(), o.footprints}
		}
		tape.Record()
		tape.Play()
		want := runOn(n.Consumers[0])
		tape.Record()
		runOn(pick(r, n.Consumers...))
		tape.Play()
		require.Equal(t, want, runOn(n.Consumers[0]))
		missed[tape.Missed()]++
	}
	require.Greater(t, min(missed[true], missed[false]), 50)
}

// A changedState keeps changes apart from a state. Its searches do not see them.
type changedState struct {
	app.Reader
	changes map[string][]byte
}

func (s *changedState) Get(key []byte) ([]byte, bool) {
	if value, isChanged := s.changes[string(key)]; isChanged {
		return value, value != nil
	}
	return s.Reader.Get(key)
}

func (s *changedState) Set(key, value, old []byte) ([]byte, bool) {
	held, existed := s.Get(key)
	s.changes[string(key)] = slices.Clone(value)
	return append(old, held...), existed
}

func (s *changedState) Delete(key, old []byte) ([]byte, bool) { return s.Set(key, nil, old) }

func TestWrongGuessesAddLittleWork(t *testing.T) {
	withCores(t, 4)
	var calls atomic.Int64
	n, l := found(t, compiled(t).Observed(func(call Usage) {
		if call.Part == "operation sell" {
			calls.Add(1)
		}
	}))
	l.Send("alice", items.Mint.With(items.Minting{Item: 1}))
	n.Step()
	const turns, each = 5, 1000
	for price := range uint64(turns * each) {
		// Each reads the price that the last has set.
		if l.Send("alice", items.Sell.With(items.Offer{Item: 1, Price: price + 1})); price%each == each-1 {
			n.Step()
			require.Len(t, l.Last().Body.Txs, each)
		}
	}
	require.Greater(t, calls.Load(), int64(turns*each))
	require.Less(t, calls.Load(), int64(turns*each*3/2), "to guess every one would take twice as many")
}

func TestABlockGetsBackWhatItsCallsPaidForWarmMemory(t *testing.T) {
	saved := map[uint32]int{}
	for _, rules := range []uint32{chain.GuardedRules, chain.WideRules} {
		n := ledgertest.New(t, ledgertest.Config{Rules: rules, Consumers: []string{"one"}, Application: compiled(t).Application})
		n.Step()
		l := n.Consumer("one")
		for id := range items.ID(4000) {
			l.Send("alice", items.Mint.With(items.Minting{Item: id + 1}))
		}
		n.Step()
		saved[rules] = len(l.Last().Body.Txs)
		l.Replay(func(uint64) bool { return true })
	}
	require.Greater(t, saved[chain.WideRules], saved[chain.GuardedRules]*3/2)
}

func TestALeaderCannotKeepValidatorsCheckingWhatNoBlockHolds(t *testing.T) {
	var calls atomic.Int64
	n, l := found(t, compiled(t).Observed(func(Usage) { calls.Add(1) }))
	for range 2000 {
		l.Send("alice", slip("loop-in-check"))
	}
	calls.Store(0)
	n.Step()
	require.Empty(t, l.Last().Body.Txs)
	// Each check takes 500 units of the turn's 300,000, and a window is checked ahead.
	require.Less(t, calls.Load(), int64(800))
}

// After an upgrade, pools may hold many operations that the new module refuses at once.
func TestCheapRefusalsKeepNoTransactionOut(t *testing.T) {
	n, l := found(t, compiled(t).Application)
	for range 1000 {
		l.Send("alice", chain.Operation{Kind: "mint", Body: []byte{0xff}})
	}
	sent := l.Send("alice", items.Mint.With(items.Minting{Item: 1}))
	n.Step()
	require.NotZero(t, sent.Height)
}
