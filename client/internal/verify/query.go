package verify

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"harbor/api/harborv1"
	"harbor/app"
	"harbor/chain"
	"harbor/client/internal/nodes"
	"harbor/internal/storage/state"
)

// An Answer is a query's value, and the block whose state gave it.
type Answer[T any] struct {
	Value  T
	Height uint64
	Time   chain.Time

	isLeased, precedesRetirement bool
}

// IsLeased reports whether an answer came before the end of its block's lease. No vote can have undone the block by then.
func IsLeased[T any](answer Answer[T]) bool { return answer.isLeased }

// PrecedesRetirement reports whether an answer came too soon after its block's lease for the ledger to have been retired.
func PrecedesRetirement[T any](answer Answer[T]) bool { return answer.precedesRetirement }

// date leaves half of the least wait for a retirement as slack for slow clocks.
func (a *Answer[T]) date(l *Ledger, response *harborv1.QueryResponse, leaseEnd chain.Time, leastWait chain.Duration) {
	a.isLeased = l.isLeased(response, a.Time, leaseEnd)
	a.precedesRetirement = leaseEnd != 0 && l.isLeased(response, a.Time, leaseEnd.Add(leastWait/2))
}

// isLeased goes by the latest of all the clocks at hand, so that one which is slow, or one node that lies, hides no end.
func (l *Ledger) isLeased(response *harborv1.QueryResponse, at, leaseEnd chain.Time) bool {
	if leaseEnd == 0 {
		// A node of release 0.3.0 shows no lease.
		return l.network.SeemsRecent(at)
	}
	now := max(at, chain.Time(response.NodeTimeMs), chain.TimeOf(l.network.Now()))
	if seen := l.network.Provider.LastSeen(); seen != nil {
		now = max(now, seen.Header.Time)
	}
	return now <= leaseEnd
}

// QueryUnverified takes a node's word for an answer.
func (l *Ledger) QueryUnverified(ctx context.Context, name string, request []byte) (Answer[json.RawMessage], error) {
	message := &harborv1.QueryRequest{Name: name, RequestJson: string(request), MinHeight: l.stateFloor()}
	response, err := nodes.Ask(ctx, l.Pool, 0, func(ctx context.Context, n *nodes.Node) (*harborv1.QueryResponse, error) {
		// Without a header, nothing else would show that the port has passed to another ledger.
		if _, err := l.Pool.Status(ctx, n); err != nil {
			return nil, err
		}
		response, err := n.Service().Query(ctx, message)
		if err == nil && (response.Height < message.MinHeight || response.Failure == "" && !json.Valid([]byte(response.AnswerJson))) {
			return nil, errors.New("it sent an old or malformed answer")
		}
		return response, cmp.Or(err, l.CheckCounts(response.GetHeight()))
	})
	if err != nil {
		return Answer[json.RawMessage]{}, err
	}
	answer := Answer[json.RawMessage]{Height: response.Height, Time: chain.Time(response.TimeMs)}
	answer.date(l, response, chain.Time(response.LeaseEndMs), chain.Duration(response.LeastWaitMs))
	if response.Failure != "" {
		return answer, fmt.Errorf("%.400s (%.32s)", response.Detail, response.Failure)
	}
	answer.Value = json.RawMessage(response.AnswerJson)
	return answer, nil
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

// QueryJSON is Query for a caller that finds the query by name, with app.Application.Query.
func (l *Ledger) QueryJSON(ctx context.Context, query app.AnyQuery, request []byte) (Answer[json.RawMessage], error) {
	return prove(ctx, l, query, request, func(view *app.View) (json.RawMessage, error) {
		return query.AnswerJSON(view, request)
	})
}

func prove[Value any](ctx context.Context, l *Ledger, query app.AnyQuery, request []byte, run func(*app.View) (Value, error)) (Answer[Value], error) {
	floor := l.stateFloor()
	best, err := nodes.AskFresh(ctx, l.Pool, 0, func(ctx context.Context, n *nodes.Node) (o outcome[Value], _ error) {
		header, response, err := l.askProof(ctx, n, query, request, floor)
		if err == nil {
			err = l.CheckCounts(header.Header.Height)
		}
		if err != nil {
			return o, err
		}
		o, err = runOverProof(&header.Header, response, query, l.network.Applications, run)
		o.date(l, response, o.leaseEnd, o.leastWait)
		return o, err
	}, func(o outcome[Value]) (uint64, bool) { return o.Height, l.network.SeemsRecent(o.Time) })
	if err != nil {
		return Answer[Value]{}, err
	}
	return best.Answer, best.failure
}

// askProof returns a node's answer to a query, and the verified header, not below floor, under which its proof must hold.
func (l *Ledger) askProof(ctx context.Context, n *nodes.Node, query app.AnyQuery, request []byte, floor uint64) (*Header, *harborv1.QueryResponse, error) {
	message := &harborv1.QueryRequest{Name: query.Name(), RequestJson: string(request), MinHeight: floor, Prove: true, CountsTurns: true, TakesUndone: l.takesUndone}
	header := l.LastSeen()
	if header != nil {
		message.KnownHeight = header.Header.Height
	}
	response, err := n.Service().Query(ctx, message)
	if err == nil && (response.Block != nil || header == nil) {
		header, err = l.Believe(ctx, n, response.Block)
	}
	if err != nil {
		return nil, nil, err
	}
	if header.Header.Height < floor {
		return nil, nil, fmt.Errorf("it answered from height %d, and %d has been seen", header.Header.Height, floor)
	}
	return header, response, nil
}

// askBasics returns the part of a node's newest state that has the version of the rules and, on a consumer, the lease.
func (l *Ledger) askBasics(ctx context.Context, n *nodes.Node, floor uint64) (*Header, *state.Partial, error) {
	header, response, err := l.askProof(ctx, n, app.Supply, []byte("{}"), max(floor, l.Seen()))
	if err != nil {
		return nil, nil, err
	}
	partial, err := state.OpenProof(header.Header.State, response.Proof)
	if err != nil {
		return nil, nil, fmt.Errorf("it sent a false proof: %w", err)
	}
	return header, partial, nil
}

// OpeningBalance returns what a proof shows an account to have held in the ledger's first state.
func (l *Ledger) OpeningBalance(genesis *chain.Genesis, account chain.Address, proof []byte) (uint64, error) {
	held, err := runOverProof(&chain.Header{Domain: l.Pool.Domain, State: genesis.FirstState}, &harborv1.QueryResponse{Proof: proof}, app.Balance, nil,
		func(view *app.View) (uint64, error) { return view.Balance(account), nil })
	return held.Value, err
}
