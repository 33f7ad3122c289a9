// Package execute runs blocks, and saves those that are final, on one worker beside the engine. It is the
// only writer of the ledger's state, and has at most one block under way.
package execute

import (
	"errors"
	"fmt"
	"time"

	"harbor/chain"
	"harbor/internal/engine/job"
	"harbor/internal/engine/trace"
	"harbor/internal/ledger"
	"harbor/internal/storage/blockstore"
)

var errNoOpening = errors.New("the block has no opening")

// Config is what a pipeline works with.
type Config struct {
	Blocks *blockstore.Store
	// Stepping runs the steps of a round's block, and Background the rest.
	Stepping, Background job.Runner
	Uptime               func() time.Duration
	Work                 *trace.Work
	// Fail takes an error of the disk that no caller waits for.
	Fail func(error)
}

// A Pipeline does one job at a time: first a block that is final, then the round's block, then trials.
type Pipeline struct {
	config Config
	worker *worker
	busy   bool
	isHeld func() bool
	// tidy is the block log's work after the save that ends a segment.
	save, tidy *task
	trials     []task
}

type task struct{ work, done func() }

// The worker is what only jobs may touch.
type worker struct {
	machine  *ledger.Machine
	blocks   *blockstore.Store
	work     *trace.Work
	building *ledger.Building
	executed *ledger.Executed
	// draft is of whichever of those two is set.
	draft *blockstore.Draft
	// early rests on executed.
	early      *ledger.Executed
	earlyDraft *blockstore.Draft
}

// New returns a pipeline, which needs a machine before any work.
func New(config Config) *Pipeline { return &Pipeline{config: config} }

// Use replaces the ledger's state. No block may be waiting to be saved.
func (p *Pipeline) Use(machine *ledger.Machine) {
	p.worker = &worker{machine: machine, blocks: p.config.Blocks, work: p.config.Work}
}

// Discard drops the block that is being run, so that the state can go to another pipeline. No job may be under way.
func (p *Pipeline) Discard() { p.worker.discard() }

// HoldWhile has the pipeline start no job as long as isHeld says so.
func (p *Pipeline) HoldWhile(isHeld func() bool) { p.isHeld = isHeld }

// Advance starts the next job, if the worker is free. run is the current round's block, or nil.
func (p *Pipeline) Advance(run *Run) {
	if p.busy || p.isHeld != nil && p.isHeld() {
		return
	}
	var next *task
	runner := p.config.Background
	switch {
	case p.tidy != nil:
		next, p.tidy = p.tidy, nil
	case p.save != nil:
		next, p.save = p.save, nil
	case run != nil:
		if next = p.stepOf(run); next != nil {
			runner = p.config.Stepping
		}
	}
	if next == nil && len(p.trials) > 0 {
		next, p.trials = &p.trials[0], p.trials[1:]
	}
	if next != nil {
		p.busy = true
		runner(next.work, func() {
			p.busy = false
			next.done()
		})
	}
}

func (p *Pipeline) stepOf(run *Run) *task {
	s, found := run.next()
	if !found {
		return nil
	}
	var o outcome
	w := p.worker
	run.Working = true
	return &task{func() { o = w.do(s) }, func() {
		run.Working, run.SteppedAt = false, p.config.Uptime()
		if p.failOn(o.diskErr); !run.IsOver() {
			run.Result, run.Draft, run.Err = o.result, o.draft, o.err
		}
		run.TxsRun += len(s.txs)
	}}
}

func (p *Pipeline) failOn(err error) {
	if err != nil {
		p.config.Fail(err)
	}
}

// begin starts the block of a run's first step.
func (w *worker) begin(s step) (err error) {
	if s.offer == nil {
		return errNoOpening
	}
	w.discard()
	// A leader that deals ahead does not know the parent's time.
	s.offer.Time = max(s.offer.Time, w.machine.Head().Time+1)
	if w.building, err = w.machine.Begin(*s.offer, s.expected); err != nil {
		return err
	}
	w.draft = blockstore.NewDraft(w.machine.Head().Domain, s.offer.Time)
	return nil
}

// An outcome is what a step leaves. Its result and draft are set by the last.
type outcome struct {
	result       *ledger.Executed
	draft        *blockstore.Draft
	err, diskErr error
}

func (w *worker) do(s step) outcome {
	if s.begins {
		if err := w.begin(s); err != nil {
			return outcome{err: err}
		}
	}
	w.work.TxsRun.Add(uint64(len(s.txs)))
	w.building.Add(s.txs)
	if s.finishes {
		return w.finish()
	}
	// The log gets its share as the block goes on, so that the vote waits only for that of the last step.
	height := w.machine.Head().Height + 1
	if s.settles {
		w.draft.Add(w.building.SoFar())
		w.building.Settle()
		return outcome{diskErr: w.blocks.WriteAhead(height, w.draft)}
	}
	// More is waiting, so this step is packed while the next runs.
	err := w.blocks.WriteAhead(height, w.draft)
	w.draft.Add(w.building.SoFar())
	return outcome{diskErr: err}
}

func (w *worker) finish() (o outcome) {
	w.draft.Add(w.building.SoFar())
	w.executed, o.err = w.building.Finish()
	if w.building = nil; o.err != nil {
		return o
	}
	w.draft.Finish(w.executed.Block, w.executed.Body.Txs, w.executed.Results)
	return outcome{result: w.executed, draft: w.draft}
}

func (w *worker) discard() {
	switch {
	case w.building != nil:
		w.building.Discard()
	case w.executed != nil:
		w.executed.Discard()
	default:
		return
	}
	w.building, w.executed, w.draft, w.early, w.earlyDraft = nil, nil, nil, nil, nil
	w.work.RunsDiscarded.Add(1)
}

// Save runs a final block unless it is the one last run, flushes it, and makes it the ledger's head.
// From this call on, no run of its height may be advanced. The final blocks of sequel share the flush, and are not run yet.
func (p *Pipeline) Save(block *chain.Block, commit *chain.Certificate, sequel []*blockstore.Record, done func(*ledger.Executed, error)) {
	var executed *ledger.Executed
	var err error
	w := p.worker
	p.readAhead(&block.Header)
	p.save = &task{func() { executed, err = w.save(block, commit, sequel) }, func() {
		if err == nil && w.blocks.EndsSegment(block.Header.Height) {
			var untidy error
			p.tidy = &task{func() { untidy = w.blocks.Tidy() }, func() { p.failOn(untidy) }}
		}
		done(executed, err)
	}}
}

func (w *worker) save(block *chain.Block, commit *chain.Certificate, sequel []*blockstore.Record) (_ *ledger.Executed, err error) {
	executed, header := w.executed, &block.Header
	if executed != nil && executed.Hash == commit.Block {
		w.executed = nil
		w.work.RunsUsed.Add(1)
	} else {
		w.discard()
		w.work.TxsParsed.Add(uint64(header.TxCount))
		w.work.TxsRun.Add(uint64(header.TxCount))
		if executed, err = w.runFinal(block); err != nil {
			return nil, fmt.Errorf("this node disagrees with certified block %d, so its program differs from the quorum's; "+
				"install the version that they run: %w", header.Height, err)
		}
	}
	err = w.blocks.Save(&blockstore.Record{
		CertifiedHeader: chain.CertifiedHeader{Header: *header, Certificate: *commit},
		Body:            block.Body, Results: executed.Results, Signers: w.machine.Head().NextSigners,
	}, w.draft, sequel...)
	if w.draft = nil; err != nil {
		return nil, fmt.Errorf("saving block %d: %w", header.Height, err)
	}
	w.machine.Commit(executed)
	w.executed, w.draft, w.early, w.earlyDraft = w.early, w.earlyDraft, nil, nil
	return executed, nil
}

// runFinal packs a block as it runs, unless the log has it.
func (w *worker) runFinal(block *chain.Block) (*ledger.Executed, error) {
	if header := &block.Header; header.Height > w.blocks.Last() && header.TxCount > stepTxs {
		draft := blockstore.NewDraft(header.Domain, header.Time)
		if executed, err := w.machine.ExecuteShowing(block, draft.Add); err == nil {
			draft.Finish(executed.Block, executed.Body.Txs, executed.Results)
			w.draft = draft
			return executed, nil
		}
	}
	return w.machine.Execute(block)
}

// readAhead has the log unpack the block after a large one while that is replayed. The log keeps it, and finds any damage again.
func (p *Pipeline) readAhead(replayed *chain.Header) {
	if blocks, next := p.config.Blocks, replayed.Height+1; replayed.TxCount > stepTxs && next <= blocks.Last() {
		p.config.Background(func() { _, _ = blocks.Results(next) }, func() {})
	}
}

// mostTrials bounds the deliveries that wait to be tried.
const mostTrials = 256

// ErrBusy means that too many deliveries wait to be tried.
var ErrBusy = errors.New("too many packets and pieces of evidence wait to be checked; send it again shortly")

// Try finds the error that a block at about the time of clock would meet in applying a delivery.
func (p *Pipeline) Try(delivery *chain.Delivery, clock chain.Time, done func(error)) {
	p.trial(func(m *ledger.Machine) error { return m.TryDelivery(delivery, clock) }, done)
}

// Vet is Try for a delivery that has just come. If that is valid, done gets it without its padding.
func (p *Pipeline) Vet(delivery *chain.Delivery, clock chain.Time, done func(*chain.Delivery, error)) {
	p.trial(func(m *ledger.Machine) (err error) {
		if err = m.TryDelivery(delivery, clock); err == nil {
			delivery = m.Trim(delivery)
		}
		return err
	}, func(err error) { done(delivery, err) })
}

func (p *Pipeline) trial(try func(*ledger.Machine) error, done func(error)) {
	if len(p.trials) >= mostTrials {
		done(ErrBusy)
		return
	}
	var err error
	w := p.worker
	p.trials = append(p.trials, task{func() { err = try(w.machine) }, func() { done(err) }})
}
