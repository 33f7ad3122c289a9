package server

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"harbor/api/harborv1"
	"harbor/app"
	"harbor/chain"
	"harbor/internal/ledger"
	"harbor/internal/node/queryprocess"
	"harbor/internal/storage/state"
)

var errSaved = errors.New("the transaction is already saved")

// Simulate has the workers, the limits and the price of one of an application's queries.
func (s *service) Simulate(ctx context.Context, request *harborv1.SimulateRequest) (*harborv1.SimulateResponse, error) {
	tx, err := chain.ParseTx(s.node.Genesis().Network, request.Transaction)
	if err != nil {
		return nil, invalid("transaction", err)
	}
	const name = queryprocess.PreviewName
	var response *harborv1.SimulateResponse
	var failure error
	var height uint64
	err = s.withState(ctx, max(request.MinHeight, 1), s.workersOf(name), func(head *ledger.Head, version *state.Version) error {
		// This is no refusal, which would invite its sender to sign another.
		if found, _ := locate(s.node, tx.ID); found.height > 0 {
			failure = fmt.Errorf("%w, in block %d; look up %v for its result", errSaved, found.height, tx.ID)
			return nil
		}
		height = head.Height
		rules, setting := s.node.Rules().After(head), head.Setting(chain.TimeOf(time.Now()))
		return s.runaways.run(name, version, func(lent app.Reader) {
			failure = rules.Watch.Query(name, lent, func(watched app.Reader) (err error) {
				response, err = s.queries.Preview(rules, watched, setting, request.Transaction)
				return err
			})
		})
	})
	switch {
	case err != nil:
		return nil, err
	case errors.Is(failure, queryprocess.ErrCrashed):
		return nil, refuse(connect.CodeFailedPrecondition,
			"the application crashes on this transaction, as a recursion without end does; do not send it, and tell the application's builder")
	case errors.Is(failure, errSaved), errors.Is(failure, queryprocess.ErrTooSlow):
		return nil, connect.NewError(connect.CodeFailedPrecondition, failure)
	case failure != nil:
		return nil, connect.NewError(connect.CodeUnavailable, failure)
	}
	response.Height = height
	return response, nil
}
