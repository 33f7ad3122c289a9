package apptest

import (
	"bytes"
	"encoding/json"

	"harbor/app"
	"harbor/internal/storage/state"
)

// Ask is TryAsk for a query that has to succeed.
func Ask[Request, Answer any](l *Ledger, query *app.Query[Request, Answer], request Request) Answer {
	l.t.Helper()
	answer, err := TryAsk(l, query, request)
	if err != nil {
		l.t.Fatalf("query %s failed: %v", query.Name(), err)
	}
	return answer
}

// TryAsk runs a query twice: as a node does, from JSON over the whole state, and as a client does,
// over the node's proof alone. It fails the test if the two differ.
func TryAsk[Request, Answer any](l *Ledger, query *app.Query[Request, Answer], request Request) (Answer, error) {
	l.t.Helper()
	listed := l.application.Query(query.Name())
	if listed == nil || l.fuel == nil && listed != app.AnyQuery(query) {
		l.t.Fatalf("query %s is not among the application's Queries", query.Name())
	}
	moment := l.moment
	moment.Version = 0
	version := l.tree.Pin()
	defer version.Release()

	recorder := version.Record()
	served, servedErr := listed.AnswerJSON(app.NewView(recorder, app.Namespace, moment), l.toJSON(request))
	if l.fuel != nil && servedErr != nil {
		// The native function has no fuel to run out of, and might never return.
		return *new(Answer), servedErr
	}
	proven, err := state.OpenProof(version.Root(), recorder.Proof())
	if err != nil {
		l.t.Fatalf("the proof of query %s cannot be read: %v", query.Name(), err)
	}
	answer, err := query.Answer(app.NewView(proven, app.Namespace, moment), request)
	switch {
	case proven.Err() != nil:
		l.t.Fatalf("query %s read other state on a client than on a node: its request loses something in JSON, or %s", query.Name(), advice)
	case app.FailureCode(err) != app.FailureCode(servedErr):
		l.t.Fatalf("query %s ended in %v on a node and in %v on a client: %s", query.Name(), servedErr, err, advice)
	case err == nil && !bytes.Equal(served, l.toJSON(answer)):
		l.t.Fatalf("query %s answered %s on a node and %s on a client: %s", query.Name(), served, l.toJSON(answer), advice)
	}
	return answer, err
}

func (l *Ledger) toJSON(value any) []byte {
	l.t.Helper()
	text, err := json.Marshal(value)
	if err != nil {
		l.t.Fatalf("a query's request and answer must have a JSON form: %v", err)
	}
	return text
}
