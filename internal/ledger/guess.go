package ledger

import (
	"bytes"
	"iter"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/sandbox/rewrite"
)

// A module's own code takes nine tenths of its block's time. So a window of transactions is first checked and guessed on
// several cores, each on the state from before the window. Then they run in order, as on one core, and their tapes spare
// them the module's code wherever the guess was right. No result depends on a window, on a guess or on the number of cores.

const (
	// More guessers would mostly wait for the run in order, and each needs an instance of the module.
	mostGuessers = 4
	// A guesser is worth starting for txsPerGuesser.
	txsPerGuesser, txsPerWindow = 8, 256
	// mostWorkAhead bounds the checks of a window, and its guesses. They are lost if the block fills.
	mostWorkAhead = 64_000
	// Wrong guesses may add one part in workPerWaste to the work of blocks, which spares a validator with few cores.
	workPerWaste = 8
	// diskReadWork is what a guess's read counts for where it may go to the disk.
	diskReadWork = 40
)

// A moduleWindow is the memory that guessAhead uses again and again.
type moduleWindow struct {
	application *app.Application
	decoders    [mostGuessers]decoder
	txs         [txsPerWindow]guessedTx
	// waste is the work of wrong guesses that blocks have not yet made up for.
	waste uint64
}

type guessedTx struct {
	decodedTx
	// checkWork is that of its checks, and cost that of its guess, if it has one.
	checkWork, cost uint64
}

// guessAhead is lookAhead for a module. It also reprices each transaction, once that has been yielded.
func (x *execution) guessAhead(txs []*chain.Tx) iter.Seq[decodedTx] {
	return func(yield func(decodedTx) bool) {
		w := x.moduleWindow()
		for len(txs) > 0 && !x.checksNoMore() {
			window := x.checkSome(w, txs[:min(len(txs), txsPerWindow)])
			for i := range window {
				x.collectHints(window[i].decodedTx)
			}
			x.store().Prefetch(x.hints.Take())
			x.guessSome(w, window)
			for i := range window {
				if x.checksNoMore() {
					w.waste += window[i].cost
					continue
				}
				if txs = txs[1:]; !x.runGuessed(w, &window[i], yield) {
					return
				}
			}
		}
		if len(txs) > 0 {
			yield(decodedTx{Tx: txs[0], err: errBlockFull})
		}
	}
}

func (x *execution) moduleWindow() *moduleWindow {
	// The window holds on to all of a module.
	if application := x.rules.Application; x.ahead.ofModule == nil || x.ahead.ofModule.application != application {
		x.ahead.ofModule = &moduleWindow{application: application}
		for i := range x.ahead.ofModule.txs {
			x.ahead.ofModule.txs[i].tape = application.NewTape()
		}
	}
	return x.ahead.ofModule
}

// checkSome decodes at least the first of txs.
func (x *execution) checkSome(w *moduleWindow, txs []*chain.Tx) []guessedTx {
	for i := range w.decoders {
		w.decoders[i].reset()
	}
	count := shareOut(len(txs), mostWorkAhead, func(guesser, i int) uint64 {
		d := &w.decoders[guesser]
		earlier := len(d.steps)
		tx := x.decodeTx(d, &watched{watch: x.rules.Watch}, txs[i])
		tx.tape = w.txs[i].tape
		tx.tape.Record()
		w.txs[i] = guessedTx{decodedTx: tx, checkWork: checkWorkOf(d.steps[earlier:], tx.err)}
		return w.txs[i].checkWork
	})
	return w.txs[:count]
}

func (x *execution) guessSome(w *moduleWindow, window []guessedTx) {
	if guessersFor(len(window)) == 1 || w.waste >= mostWorkAhead {
		return
	}
	var guessers [mostGuessers]*guesser
	var reading sync.Mutex
	shareOut(len(window), mostWorkAhead-w.waste, func(number, i int) uint64 {
		if guessers[number] == nil {
			guessers[number] = x.newGuesser(&reading)
		}
		window[i].cost = guessers[number].guess(window[i].decodedTx)
		return window[i].cost
	})
}

func (x *execution) runGuessed(w *moduleWindow, tx *guessedTx, yield func(decodedTx) bool) (goesOn bool) {
	txs, before := x.used.Txs, x.used.Work
	tx.tape.Play()
	goesOn = yield(tx.decodedTx)
	if x.used.Txs == txs {
		x.module.refused += tx.checkWork
	} else if x.head.Rules >= chain.WideRules {
		x.used.Work = before + repriced(&x.module.warm, tx.decodedTx, x.used.Work-before)
	}
	w.waste -= min((x.used.Work-before)/workPerWaste, w.waste)
	if tx.tape.Missed() {
		w.waste += tx.cost
	}
	return goesOn
}

func guessersFor(txs int) int {
	return max(min(txs/txsPerGuesser, mostGuessers, runtime.GOMAXPROCS(0)), 1)
}

// shareOut does the first jobs, until their work has reached a budget, and returns how many. A job's panic is its own.
func shareOut(jobs int, budget uint64, do func(guesser, job int) (work uint64)) int {
	var next atomic.Int64
	var spent atomic.Uint64
	var panics [mostGuessers]any
	serve := func(guesser int) {
		defer func() { panics[guesser] = recover() }()
		for spent.Load() < budget {
			job := int(next.Add(1) - 1)
			if job >= jobs {
				return
			}
			spent.Add(do(guesser, job))
		}
	}
	var others sync.WaitGroup
	for guesser := 1; guesser < guessersFor(jobs); guesser++ {
		others.Go(func() { serve(guesser) })
	}
	serve(0)
	others.Wait()
	for _, cause := range panics {
		if cause != nil {
			panic(cause)
		}
	}
	return min(int(next.Load()), jobs)
}

// A guesser runs transactions on one goroutine, and keeps none of their changes.
type guesser struct {
	x       *execution
	reads   *sharedReads
	changes *overlay
	run     *app.Run
	context *app.Context
	warm    rewrite.Warm
}

func (x *execution) newGuesser(reading *sync.Mutex) *guesser {
	g := &guesser{x: x, reads: &sharedReads{mutex: reading, state: x.draft}}
	g.changes = newOverlay(g.reads)
	g.run = app.NewRun(g.changes).Serve(x.rules.Application)
	g.context = g.run.Context(app.Namespace, x.app.Moment)
	return g
}

// guess fills a transaction's tape, and returns the work of that.
func (g *guesser) guess(tx decodedTx) (cost uint64) {
	if tx.err != nil || slices.ContainsFunc(tx.steps, isHarborsOwn) {
		return 0
	}
	g.changes.clear()
	g.run.TakeEvents()
	g.reads.count = 0
	c := *g.context
	if g.run.PayFee(&c, tx.FeePayer(), g.x.feeAccount(), g.x.head.Terms.Fee) != nil {
		return 0
	}
	c.Sender = tx.Sender
	app.UseTape(&c, tx.tape)
	g.run.WithRemovalBudget(func() {
		// The tape has a failure too.
		cost, _ = g.run.Try(app.TxWork, func() error {
			app.ChargeDecoding(&c, tx.steps)
			for _, step := range tx.steps {
				if err := step.Apply(&c); err != nil {
					return err
				}
			}
			return nil
		})
	})
	cost = repriced(&g.warm, tx, cost)
	if g.x.tree.IsOnDisk() {
		cost += diskReadWork * g.reads.count
	}
	return cost
}

func isHarborsOwn(step app.Step) bool {
	_, isModules := step.(app.ModuleCheck)
	return !isModules
}

// sharedReads is one guesser's way to a draft, which even a read may change.
type sharedReads struct {
	mutex *sync.Mutex
	state app.Reader
	count uint64
}

func (r *sharedReads) Get(key []byte) (value []byte, found bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.count++
	value, found = r.state.Get(key)
	return bytes.Clone(value), found
}

func (r *sharedReads) Seek(prefix, from []byte) (key, value []byte, found bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.count++
	key, value, found = r.state.Seek(prefix, from)
	return bytes.Clone(key), bytes.Clone(value), found
}
