package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"harbor/api/harborv1"
	"harbor/app"
	"harbor/chain"
)

// An Answer is a query's value, and the block whose state gave it.
type Answer[T any] struct {
	Value  T
	Height uint64
	Time   chain.Time
}

// Query runs a query on the newest state. A node sends a proof of what the query reads, and the
// query runs here, over that proof. So its own errors, such as app.ErrNotFound, are proven too.
func Query[Request, Value any](ctx context.Context, l *Ledger, query *app.Query[Request, Value], request Request) (Answer[Value], error) {
	text, err := json.Marshal(request)
	if err != nil {
		return Answer[Value]{}, err
	}
	return prove(ctx, l, query, text, func(view *app.View) (Value, error) { return query.Answer(view, request) })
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
	return prove(ctx, l, query, request, func(view *app.View) (json.RawMessage, error) {
		return query.AnswerJSON(view, request)
	})
}

// QueryUnverified takes a node's word for the answer. It is for a caller that lacks the
// application's code, without which there is nothing to run over a proof.
func (l *Ledger) QueryUnverified(ctx context.Context, name string, request []byte) (Answer[json.RawMessage], error) {
	message := &harborv1.QueryRequest{Name: name, RequestJson: string(request), MinHeight: l.Seen()}
	response, err := ask(ctx, l, 0, func(ctx context.Context, n *node) (*harborv1.QueryResponse, error) {
		// Without a header, nothing else would show that the port has passed to another ledger.
		if _, err := l.askStatus(ctx, n); err != nil {
			return nil, err
		}
		response, err := n.service().Query(ctx, message)
		if err == nil && (response.Height < message.MinHeight || response.Failure == "" && !json.Valid([]byte(response.AnswerJson))) {
			return nil, errors.New("it sent an old or malformed answer")
		}
		return response, err
	})
	if err != nil {
		return Answer[json.RawMessage]{}, err
	}
	if response.Failure != "" {
		return Answer[json.RawMessage]{}, fmt.Errorf("%.400s (%.32s)", response.Detail, response.Failure)
	}
	return Answer[json.RawMessage]{json.RawMessage(response.AnswerJson), response.Height, chain.Time(response.TimeMs)}, nil
}

func prove[Value any](ctx context.Context, l *Ledger, query app.AnyQuery, request []byte, run func(*app.View) (Value, error)) (Answer[Value], error) {
	message := &harborv1.QueryRequest{Name: query.Name(), RequestJson: string(request), MinHeight: l.Seen(), Prove: true}
	known := l.seen.newest.Load()
	if known != nil {
		message.KnownHeight = known.Header.Height
	}
	best, err := askFresh(ctx, l, 0, func(ctx context.Context, n *node) (o outcome[Value], _ error) {
		response, err := n.service().Query(ctx, message)
		if err != nil {
			return o, err
		}
		verified := known
		if response.Block != nil || known == nil {
			if verified, err = l.believe(ctx, n, response.Block); err != nil {
				return o, err
			}
		}
		header := &verified.Header
		if header.Height < message.MinHeight {
			return o, fmt.Errorf("it answered from height %d, and %d has been seen", header.Height, message.MinHeight)
		}
		return runOverProof(header, response, query, l.client.options.Applications, run)
	}, func(o outcome[Value]) (uint64, bool) { return o.Height, l.client.isRecent(o.Time) })
	if err != nil {
		return Answer[Value]{}, err
	}
	return best.Answer, best.failure
}
