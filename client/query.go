package client

import (
	"context"
	"encoding/json"

	"harbor/app"
	"harbor/client/internal/verify"
)

// ErrOutdated means that a ledger runs another version of its application than this program has. The program's
// own query would read only part of the state, and could give a false answer over a true proof.
var ErrOutdated = verify.ErrOutdated

// An Answer is a query's Value, with the Height and Time of the block whose state gave it.
type Answer[T any] = verify.Answer[T]

// Query runs a query on the newest state. A node sends a proof of what the query reads, and the
// query runs here, over that proof. So its own errors, such as app.ErrNotFound, are proven too.
// A consumer that has been halted for half a maturity_period may have ended at an earlier block.
// If the provider does not say, the error is ErrUnknownStanding.
func Query[Request, Value any](ctx context.Context, l *Ledger, query *app.Query[Request, Value], request Request) (Answer[Value], error) {
	if err := l.ready(ctx); err != nil {
		return Answer[Value]{}, err
	}
	return fromKeptBlock(ctx, l, func() (Answer[Value], error) { return verify.Query(ctx, l.verifier, query, request) })
}

// QueryPages follows a paged query from a first request to its end. Take is given each page, and
// returns the request for the next, or nil. A later page may be from a later block.
func QueryPages[Request, Page any](ctx context.Context, l *Ledger, query *app.Query[Request, Page], first Request, take func(Answer[Page]) *Request) error {
	for request := &first; request != nil; {
		page, err := Query(ctx, l, query, *request)
		if err != nil {
			return err
		}
		request = take(page)
	}
	return nil
}

// QueryJSON is Query for a caller that finds the query by name, with app.Application.Query.
func (l *Ledger) QueryJSON(ctx context.Context, query app.AnyQuery, request []byte) (Answer[json.RawMessage], error) {
	if err := l.ready(ctx); err != nil {
		return Answer[json.RawMessage]{}, err
	}
	return fromKeptBlock(ctx, l, func() (Answer[json.RawMessage], error) { return l.verifier.QueryJSON(ctx, query, request) })
}

// QueryUnverified takes a node's word for the answer. It is for a caller that lacks the
// application's code, without which there is nothing to run over a proof.
func (l *Ledger) QueryUnverified(ctx context.Context, name string, request []byte) (Answer[json.RawMessage], error) {
	if err := l.ready(ctx); err != nil {
		return Answer[json.RawMessage]{}, err
	}
	return fromKeptBlock(ctx, l, func() (Answer[json.RawMessage], error) { return l.verifier.QueryUnverified(ctx, name, request) })
}
