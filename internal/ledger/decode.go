package ledger

import (
	"fmt"

	"harbor/app"
	"harbor/chain"
)

// A decodedTx is a transaction with the steps of its operations, or why they are not valid.
type decodedTx struct {
	*chain.Tx
	steps []app.Step
	err   error
	// mandates are set as it runs.
	mandates *mandates
	// tape is nil unless the application is a module.
	tape app.Tape
}

// A decoder makes steps that are valid until its next reset.
type decoder struct {
	// memory holds on to the operations of application, and so to all of a module.
	memory      app.Steps
	application *app.Application
	steps       []app.Step
}

func (d *decoder) reset() {
	d.memory.Reset()
	d.steps = d.steps[:0]
}

// decode reads a transaction as the block after head would.
func (d *decoder) decode(application *app.Application, head *Head, tx *chain.Tx, calls *watched) decodedTx {
	if d.application != application {
		d.application, d.memory = application, app.Steps{}
	}
	terms, first := &head.Terms, len(d.steps)
	for i := range tx.Operations {
		operation := &tx.Operations[i]
		handler := application.Operation(operation.Kind)
		if handler == nil || handler.FirstVersion() > terms.Version {
			err := fmt.Errorf("%w: version %d of %s has no operation %q", ErrOperation, terms.Version, terms.Application, operation.Kind)
			return decodedTx{Tx: tx, err: err}
		}
		calls.begin(partCheck, &operation.Kind)
		step, err := d.memory.Decode(handler, operation.Body)
		if err == nil {
			err = step.CheckUnder(head.Rules)
		}
		if calls.report(err); err != nil {
			return decodedTx{Tx: tx, err: fmt.Errorf("%w: %s: %w", ErrOperation, operation.Kind, err)}
		}
		if needed := step.FirstRules(); needed > head.Rules {
			err := fmt.Errorf("%w: %s needs version %d of Harbor's rules, to which the ledger moves once a quorum of its validators has upgraded",
				ErrOperation, operation.Kind, needed)
			return decodedTx{Tx: tx, err: err}
		}
		d.steps = append(d.steps, step)
		if err := app.CheckDecoding(d.steps[first:]); err != nil {
			return decodedTx{Tx: tx, err: fmt.Errorf("%w: %w", ErrOperation, err)}
		}
	}
	return decodedTx{Tx: tx, steps: d.steps[first:]}
}
