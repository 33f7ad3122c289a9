package server

import (
	"context"
	"time"

	"connectrpc.com/connect"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/chain"
	"harbor/internal/engine"
	"harbor/internal/node/queryprocess"
)

// argumentsLimit is how long a read waits for a builder's marshalers. It then answers without the remaining
// arguments, before any client has given up.
const argumentsLimit = time.Second

// mostArgumentsBytes is for all arguments of one answer, which may grow to twice that as they are escaped.
const mostArgumentsBytes = 16 << 20

// An argumentsBudget is what one answer may spend on showing arguments.
type argumentsBudget struct {
	deadline  time.Time
	usedBytes int
}

// take returns what show gives, unless that does not fit.
func (b *argumentsBudget) take(show func() []byte) []byte {
	if b.usedBytes >= mostArgumentsBytes {
		return nil
	}
	text := show()
	if b.usedBytes += len(text); b.usedBytes > mostArgumentsBytes {
		return nil
	}
	return text
}

func (s *service) GetTransaction(ctx context.Context, request *harborv1.GetTransactionRequest) (*harborv1.GetTransactionResponse, error) {
	id, err := api.ParseTxID(request.Id)
	if err != nil {
		return nil, invalid("id", err)
	}
	wait, err := checkWait(request.WaitMs)
	if err != nil {
		return nil, err
	}
	if wait > 0 {
		w := newWatcher(ctx)
		defer s.watchers.drop(w)
		if _, err := s.admit(ctx, w, &harborv1.WatchRequest{Ids: []string{request.Id}}); err != nil {
			return nil, err
		}
		s.collect(ctx, w, wait)
	}
	response := new(harborv1.GetTransactionResponse)
	return response, s.show(ctx, argumentsLimit, func(deadline time.Time) error {
		// The pool is read first. A transaction reaches the store before it leaves the pool, so one on
		// its way between them is never called unknown.
		pending := s.node.Pending(id)
		found, final := locate(s.node, id)
		switch {
		case found.height > 0:
			return s.describeSaved(found, deadline, response)
		case final:
			response.Status = found.status
		case pending:
			response.Status = api.StatusPending
		case !s.node.CaughtUp():
			return connect.NewError(connect.CodeUnavailable, engine.ErrCatchingUp)
		default:
			response.Status = api.StatusUnknown
		}
		return nil
	})
}

func (s *service) describeSaved(saved outcome, deadline time.Time, response *harborv1.GetTransactionResponse) error {
	block, err := s.proofs.block(saved.height)
	if err != nil {
		return s.storeError(saved.height, err)
	}
	if response.Result, err = block.prove(saved.index); err != nil {
		return err
	}
	record, body, err := s.block(saved.height)
	if err != nil {
		return err
	}
	response.Status, response.Block = api.SavedStatus(response.Result.Result.Failure), block.header
	response.Transaction, err = s.decodeTx(body.Txs[saved.index], record.Header.Time, &argumentsBudget{deadline: deadline})
	return err
}

func (s *service) decodeTx(raw []byte, savedAt chain.Time, budget *argumentsBudget) (*harborv1.Transaction, error) {
	tx, err := chain.ParseTx(s.node.Genesis().Network, raw)
	if err != nil {
		return nil, err
	}
	head, _ := s.node.Head()
	return api.Transaction(tx, func(operation chain.Operation) []byte {
		// Each call of a module ends, but a block may need thousands.
		if s.runsModule() && time.Now().After(budget.deadline) || !head.Tenure.Reads(operation.Kind, savedAt, s.node.Genesis().Module) {
			return nil
		}
		return budget.take(func() []byte {
			return s.marshalers.Arguments(s.node.Rules().After(head).Application, operation, budget.deadline)
		})
	}), nil
}

// show runs a read that calls the application's marshalers. Their time runs from now, so that reads which
// wait behind one that loops do not each add as much again.
func (s *service) show(ctx context.Context, limit time.Duration, read func(deadline time.Time) error) error {
	deadline, slots := time.Now().Add(limit), s.workers
	if s.runsModule() || queryprocess.IsBuilders(s.application()) {
		slots = s.marshalerWorkers
	}
	return slots.read(ctx, func() error { return read(deadline) })
}
