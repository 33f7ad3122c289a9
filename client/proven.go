package client

import (
	"fmt"
	"reflect"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/storage/state"
)

// An outcome is what a query gave over a proof. Its failure is proven, as its answer is.
type outcome[Value any] struct {
	Answer[Value]
	failure error
}

// runOverProof runs a query over the part of a block's state that a proof shows.
//
// A proof need not show which of Harbor's rules the ledger is on, and one from release 0.1.0 does
// not. Its answer is then believed only if every version gives the same.
func runOverProof[Value any](header *chain.Header, proof []byte, name string, run func(*app.View) (Value, error)) (o outcome[Value], _ error) {
	partial, err := state.OpenProof(header.State, proof)
	if err != nil {
		return o, fmt.Errorf("it sent a false proof: %w", err)
	}
	oldest := app.RulesOf(partial)
	newest := oldest
	if partial.Err() != nil {
		newest = chain.NewestRules
		// The same bytes have just opened, and a fresh view of them has no error yet.
		partial, _ = state.OpenProof(header.State, proof)
	}
	o.Height, o.Time = header.Height, header.Time
	for rules := oldest; rules <= newest; rules++ {
		value, failure := run(app.NewView(partial, app.Namespace, app.Moment{Domain: header.Domain, Height: o.Height, Time: o.Time, Rules: rules}))
		if err := partial.Err(); err != nil {
			return o, fmt.Errorf("its proof lacks what query %s reads, so it lies or runs another version: %w", name, err)
		}
		if rules > oldest && (!reflect.DeepEqual(value, o.Value) || app.FailureCode(failure) != app.FailureCode(o.failure)) {
			return o, fmt.Errorf("its proof lacks the version of the rules, on which query %s depends, so it lies or runs an older program", name)
		}
		o.Value, o.failure = value, failure
	}
	return o, nil
}
