package verify

import (
	"encoding/json"
	"errors"
	"fmt"

	"harbor/api/harborv1"
	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/consumer"
	"harbor/internal/ledger"
	"harbor/internal/storage/state"
)

// ErrOutdated means that a ledger runs another version of its application than this program has.
var ErrOutdated = errors.New("this program's application is out of date")

// An outcome is what a query gave over a proof. Its failure is proven, as its answer is.
type outcome[Value any] struct {
	Answer[Value]
	failure error
	// leaseEnd is 0 if the proof does not show it.
	leaseEnd chain.Time
	// leastWait is from there to the soonest retirement.
	leastWait chain.Duration
}

// runOverProof runs a query over the part of a block's state that a node's proof shows.
func runOverProof[Value any](
	header *chain.Header, response *harborv1.QueryResponse, query app.AnyQuery, held []*app.Application, run func(*app.View) (Value, error),
) (o outcome[Value], _ error) {
	partial, err := state.OpenProof(header.State, response.Proof)
	if err != nil {
		return o, fmt.Errorf("it sent a false proof: %w", err)
	}
	rules := app.RulesOf(partial)
	if partial.Err() != nil {
		return o, errors.New("its proof lacks the version of the rules")
	}
	o.Height, o.Time = header.Height, header.Time
	// Only under earlier rules may the node be of release 0.3.0, which leaves the lease out. A first state has none.
	if header.Ledger != chain.ProviderID && header.Height > 0 && (rules >= chain.ProvenRules || response.LeaseEndMs != 0) {
		if o.leaseEnd, o.leastWait = consumer.LeaseEndOf(partial, rules), consumer.LeastWaitOf(partial, rules); partial.Err() != nil {
			return o, errors.New("its proof lacks the ledger's lease")
		}
	}
	isCurrent := header.Ledger == chain.ProviderID || app.IsCommon(query)
	if !isCurrent {
		terms := consumer.TermsOf(partial, rules)
		if partial.Err() != nil {
			return o, errors.New("its proof lacks the version of the application")
		}
		own, isKnown := versionOf(query, terms.Application, held)
		if isKnown && terms.Version > own {
			o.failure = fmt.Errorf("%w: the ledger runs version %d of %s, and this program has %d; get a newer one from its builder",
				ErrOutdated, terms.Version, terms.Application, own)
			return o, nil
		}
		module := ledger.ModuleOf(partial, rules)
		if partial.Err() != nil {
			return o, errors.New("its proof lacks the hash of the ledger's module")
		}
		inModule, isInModule := query.(interface{ Module() chain.Hash })
		if isInModule && inModule.Module() != module {
			o.failure = fmt.Errorf("%w: the ledger has just moved to version %d of %s; ask again", ErrOutdated, terms.Version, terms.Application)
			return o, nil
		}
		// Anyone may give a module the name and the version of a native application.
		isCurrent = isInModule || module == chain.Hash{} && (isKnown || terms.Version == 1)
	}
	o.Value, o.failure = run(app.NewView(partial, app.Namespace, app.Moment{Domain: header.Domain, Height: o.Height - app.QuickBlocksOf(partial), Time: o.Time, Rules: rules}))
	if err := partial.Err(); err != nil {
		return o, fmt.Errorf("its proof lacks what query %s reads, so it lies or runs another version: %w", query.Name(), err)
	}
	if !isCurrent && !o.agreesWith(response) {
		return o, fmt.Errorf("its own answer to query %s is another, so it lies or %w", query.Name(), ErrOutdated)
	}
	return o, nil
}

// versionOf returns the version of the named application that a query is from.
func versionOf(query app.AnyQuery, name string, held []*app.Application) (version uint32, isKnown bool) {
	for _, application := range held {
		if application.Name == name && application.Query(query.Name()) == query {
			return application.Version, true
		}
	}
	return 0, false
}

func (o *outcome[Value]) agreesWith(response *harborv1.QueryResponse) bool {
	if o.failure != nil {
		return app.FailureCode(o.failure) == response.Failure
	}
	text, err := json.Marshal(o.Value)
	return err == nil && string(text) == response.AnswerJson
}
