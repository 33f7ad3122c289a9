package ledger

import (
	"cmp"
	"errors"

	"harbor/app"
	"harbor/chain"
)

// ErrPastLease means that no block of that time may hold a transaction.
var ErrPastLease = errors.New("the ledger's lease has run out")

// A Setting is what a preview needs beside the state: the next block's moment, and the terms that it runs under.
// Unlike a Head, it can be sent to another process.
type Setting struct {
	Moment   app.Moment
	Terms    chain.Terms
	Room     Room
	LeaseEnd chain.Time
}

// Setting describes the block after the head, at about the time of clock.
func (h *Head) Setting(clock chain.Time) Setting {
	next := app.Moment{Domain: h.Domain, Height: h.NextTurn(), Time: max(clock, h.Time+1), Version: h.Terms.Version, Rules: h.Rules}
	return Setting{next, h.Terms, h.Room, h.LeaseEnd}
}

func (s Setting) head() *Head {
	head := &Head{Domain: s.Moment.Domain, Rules: s.Moment.Rules, Room: s.Room}
	head.Terms, head.LeaseEnd = s.Terms, s.LeaseEnd
	return head
}

// A Forecast is what a transaction would do.
type Forecast struct {
	chain.Result
	// Message is the failure's text, which no block records.
	Message string
	// Fee is the lowest MaxFee with which it runs, and is charged unless it is waived. Work leaves out the signatures.
	Fee, Work uint64
}

// Preview runs a transaction as the first of the next block, and changes nothing. It checks no signature, and takes it
// that any predecessor has succeeded. An error is why no block could hold the transaction. rules need a Role only on the provider.
func Preview(rules Rules, state app.Reader, s Setting, tx *chain.Tx) (*Forecast, error) {
	var earlier error
	if hasSavedNamesake(state, s.Moment, tx) {
		earlier = app.ErrAlreadyDone
	}
	return preview(rules, state, s, tx, earlier)
}

// preview is Preview for a transaction that may have failed already.
func preview(rules Rules, state app.Reader, s Setting, tx *chain.Tx, earlier error) (*Forecast, error) {
	head := s.head()
	x := &execution{Machine: &Machine{rules: rules, head: head}, head: head, rules: rules, room: s.Room}
	store := newOverlay(state)
	x.own = app.NewRun(store).Context(namespace, s.Moment)
	namespace := ConsumerNamespace
	if rules.Role != nil {
		namespace = rules.Role.Namespace()
	}
	x.run = app.NewRun(store).Serve(rules.Application)
	x.app, x.role = x.run.Context(app.Namespace, s.Moment), &Block{Context: x.run.Context(namespace, s.Moment)}
	if !x.withinLease() {
		return nil, ErrPastLease
	}
	// One that is signed for later is shown as if its time had come.
	if err := head.checkEnvelope(tx, s.Moment.Time, tx.Guard.Expiry); err != nil {
		return nil, err
	}
	// Under the first rules the fee goes to the leader, who is not known yet.
	x.untouched, x.leader.Operator = *x.app, chain.FeePool
	failure, refusal := x.perform(new(decoder).decode(rules.Application, head, tx, &x.watched), earlier)
	if refusal != nil {
		// A gate looks at the keys before the operations.
		_, unauthorized := x.authority().judge(tx)
		return nil, cmp.Or(unauthorized, refusal)
	}
	forecast := &Forecast{Result: x.resultOf(tx, failure), Fee: max(x.charged, head.FeeOf(tx)), Work: x.used.Work - tx.SealWorkAfter(head.Rules, 0)}
	if failure != nil {
		forecast.Message = failure.Error()
	}
	return forecast, nil
}
