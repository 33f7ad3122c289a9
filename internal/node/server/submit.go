package server

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/chain"
	"harbor/internal/engine"
)

const (
	// These bound the receipts and expiries of one message, when memory is short and when it is not.
	minMessageOutcomes, maxMessageOutcomes = 64, 4096
	// portionBytes is about what a receipt costs at its most, decoded and encoded.
	portionBytes = 3 << 10
	// pipelineIdleAfter is how long a pipeline may go without a request. It outlasts any transaction.
	pipelineIdleAfter = 5 * time.Minute
	extendEvery       = time.Second
)

var tooManyWatched = fmt.Sprintf("a call awaits at most %d transactions beside those that it brought, and fewer while this node is short of memory; wait for some, or ask another node",
	maxWatchedByCall)

func (s *service) Submit(ctx context.Context, request *harborv1.SubmitRequest) (*harborv1.Progress, error) {
	wait, err := checkWait(request.WaitMs)
	if err != nil {
		return nil, err
	}
	transactions := request.Transactions
	for i, text := range request.TransactionsHex {
		raw, err := hex.DecodeString(text)
		if err != nil {
			return nil, invalid(fmt.Sprintf("transactions_hex[%d]", i), err)
		}
		transactions = append(transactions, raw)
	}
	var w *watcher
	if wait > 0 {
		w = newWatcher(ctx)
		defer s.watchers.drop(w)
	}
	c := callOf(ctx)
	if err := c.promiseAnswer(min(len(transactions), api.MaxBatch)); err != nil {
		return nil, err
	}
	progress, err := s.admit(ctx, w, &harborv1.WatchRequest{Transactions: transactions})
	if err != nil {
		return nil, err
	}
	// Beside the ids that were promised, that is only the text of refusals.
	if _, err := c.holdAnswer(&harborv1.Progress{Refusals: progress.Refusals}); err != nil {
		cutDetails(progress.Refusals)
	}
	if w == nil {
		return progress, nil
	}
	news := s.collect(ctx, w, wait)
	s.giveWay()
	return progress, s.addReceipts(ctx, progress, news)
}

// giveWay returns once the goroutines that were ready to run have had a thread. A block wakes all calls that wait for it,
// and without this a vote or a new transaction would stand behind the answers of thousands.
func (s *service) giveWay() {
	s.answering <- struct{}{}
	runtime.Gosched()
	<-s.answering
}

// promiseAnswer pays beforehand for an answer about so many transactions, so that no lack of memory keeps a caller from
// hearing that they were taken.
func (c *call) promiseAnswer(transactions int) error {
	copies, _ := c.answerPrices()
	if err := c.hold(transactions * acceptanceBytes * copies); err != nil {
		return err
	}
	answered, isThere := c.caller.Owe()
	if !isThere {
		return errNoMemory()
	}
	c.answered = answered
	return nil
}

func cutDetails(refusals []*harborv1.Refusal) {
	for _, refusal := range refusals {
		refusal.Detail = ""
	}
}

// addReceipts leaves them out if there is no memory for them. The answer is then that of a wait which has run out.
func (s *service) addReceipts(ctx context.Context, progress *harborv1.Progress, news []outcome) error {
	_, err := s.report(ctx, progress, news)
	if err == nil {
		_, err = callOf(ctx).holdAnswer(&harborv1.Progress{Receipts: progress.Receipts})
	}
	if connect.CodeOf(err) == connect.CodeResourceExhausted {
		progress.Receipts = nil
		return nil
	}
	return err
}

// collect returns a watcher's outcomes once it has all, or those that it has after a wait.
func (s *service) collect(ctx context.Context, w *watcher, wait time.Duration) (all []outcome) {
	late := time.NewTimer(wait)
	defer late.Stop()
	for {
		news, done := s.watchers.take(w, maxMessageOutcomes)
		if all = append(all, news...); done {
			return all
		}
		select {
		case <-w.wake:
		case <-late.C:
			return all
		case <-w.call.caller.Gone():
			return all
		case <-ctx.Done():
			return all
		}
	}
}

func (s *service) Watch(ctx context.Context, request *harborv1.WatchRequest, stream *connect.ServerStream[harborv1.Progress]) error {
	w := newWatcher(ctx)
	defer s.watchers.drop(w)
	progress, err := s.admit(ctx, w, request)
	if err != nil {
		return err
	}
	out := newFeed(w, stream.Send)
	defer out.stop()
	if err := out.answer(request, progress); err != nil {
		return err
	}
	noMore := make(chan struct{})
	close(noMore)
	return s.sendNews(ctx, w, out, noMore)
}

func (s *service) Pipeline(ctx context.Context, stream *connect.BidiStream[harborv1.WatchRequest, harborv1.Progress]) error {
	w := newWatcher(ctx)
	defer s.watchers.drop(w)
	out := newFeed(w, stream.Send)
	defer out.stop()
	// Receipts have their own goroutine, so that none waits behind a batch of signatures.
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var reporting sync.WaitGroup
	noMore := make(chan struct{})
	reporting.Go(func() {
		cancel(cmp.Or(s.sendNews(ctx, w, out, noMore), io.EOF))
		// The client must not have to send again to learn that no more news will come.
		w.call.stopReading()
	})
	if err := s.answerRequests(ctx, w, stream.Receive, out); !errors.Is(err, io.EOF) {
		cancel(err)
	}
	close(noMore)
	reporting.Wait()
	if err := context.Cause(ctx); !errors.Is(err, io.EOF) {
		return err
	}
	return nil
}

func (s *service) answerRequests(ctx context.Context, w *watcher, receive func() (*harborv1.WatchRequest, error), out *feed) error {
	for extended := (time.Time{}); ctx.Err() == nil; {
		// Each change of a deadline wakes the connection's goroutine.
		if now := time.Now(); now.Sub(extended) > extendEvery {
			extended = now
			callOf(ctx).readWithin(pipelineIdleAfter + extendEvery)
		}
		request, err := receive()
		if err != nil {
			return err
		}
		progress, err := s.admit(ctx, w, request)
		if err != nil {
			return err
		}
		if err := out.answer(request, progress); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// sendNews sends a watcher's outcomes and the node's signs of life, until noMore has closed and it awaits none.
func (s *service) sendNews(ctx context.Context, w *watcher, out *feed, noMore <-chan struct{}) error {
	for {
		changed := s.node.Changed()
		news, done, err := s.portion(ctx, w)
		if err != nil {
			return err
		}
		if len(news) > 0 || out.owesWord(s.watchers.condition(), !done) {
			if err := s.sendPortion(ctx, w, out, news, len(news)*portionBytes); err != nil {
				return err
			}
		}
		if done && noMore == nil {
			return nil
		}
		select {
		case <-w.wake:
		case <-changed:
		case <-noMore:
			noMore = nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// sendPortion sends outcomes in one message, or by halves if that is more than gRPC's own clients read.
// It gives back the memory that was reserved for them once they are proven, and so paid for.
func (s *service) sendPortion(ctx context.Context, w *watcher, out *feed, news []outcome, reserved int) error {
	progress := new(harborv1.Progress)
	paid, err := s.report(ctx, progress, news)
	w.call.release(reserved)
	fits := len(news) < 2 || proto.Size(progress) <= api.UsualResponseBytes
	if err == nil && fits {
		err = out.send(progress)
	}
	if w.call.release(paid); err != nil || fits {
		return err
	}
	if err := s.sendPortion(ctx, w, out, news[:len(news)/2], 0); err != nil {
		return err
	}
	return s.sendPortion(ctx, w, out, news[len(news)/2:], 0)
}

// portion takes the outcomes for one message, and pays portionBytes for each until they are proven.
// Messages shrink as memory runs short, so that a large block's receipts slow down and do not fail.
// One call portions at a time, since a block wakes all, and each would see the same memory free.
func (s *service) portion(ctx context.Context, w *watcher) (news []outcome, done bool, _ error) {
	err := s.portioning.do(ctx, func() error {
		count := (w.call.memory.Free() - memoryBudget/2) / 8 / portionBytes
		if news, done = s.watchers.take(w, min(max(count, minMessageOutcomes), maxMessageOutcomes)); len(news) == 0 {
			return nil
		}
		return w.call.hold(len(news) * portionBytes)
	})
	return news, done, err
}

// admit hands a request's transactions to the node and, unless w is nil, watches them and its ids.
func (s *service) admit(ctx context.Context, w *watcher, request *harborv1.WatchRequest) (*harborv1.Progress, error) {
	count := len(request.Transactions) + len(request.Ids)
	if count > api.MaxBatch {
		return nil, refuse(connect.CodeInvalidArgument, "the request has %d transactions and ids, over the limit of %d", count, api.MaxBatch)
	}
	named := make([]chain.TxID, len(request.Ids))
	for i, text := range request.Ids {
		if err := named[i].UnmarshalText([]byte(text)); err != nil {
			return nil, invalid(fmt.Sprintf("ids[%d]", i), err)
		}
	}
	if err := callOf(ctx).hold(count * admissionBytes); err != nil {
		return nil, err
	}
	defer callOf(ctx).release(count * admissionBytes)
	var admissions []engine.Admission
	before, _ := s.node.Head()
	switch hasRoom := w == nil || s.watchers.makeRoom(w, count); {
	case !hasRoom && len(named) > 0:
		return nil, refuse(connect.CodeResourceExhausted, "%s", tooManyWatched)
	case !hasRoom:
		admissions = slices.Repeat([]engine.Admission{{Err: &engine.Refusal{Code: engine.RefusedPoolFull, Detail: tooManyWatched}}}, count)
	case len(request.Transactions) > 0:
		var err error
		if admissions, err = s.handIn(ctx, request); err != nil {
			return nil, err
		}
	}
	callOf(ctx).settleUp(count, admissions)
	if callOf(ctx).answered != nil {
		callOf(ctx).sitIfPooled(ctx, admissions)
	}
	if request.Compact {
		callOf(ctx).compact.Store(true)
	}
	progress := answerOf(admissions, callOf(ctx).compact.Load())
	if w != nil {
		if err := s.watchers.watch(ctx, w, admissions, named, before.Height); err != nil {
			return nil, err
		}
	}
	_, err := s.report(ctx, progress, nil)
	return progress, err
}

func (s *service) handIn(ctx context.Context, request *harborv1.WatchRequest) (admissions []engine.Admission, _ error) {
	c := callOf(ctx)
	submit := func() error {
		admissions = s.node.Submit(request.Transactions, request.Backlog, c.settleLater())
		return nil
	}
	var err error
	if c.hasTicket && len(request.Transactions) == 1 {
		err = submit()
	} else {
		err = s.entry.DoSized(ctx, c.caller, max(len(request.Transactions), leastEntering), submit)
	}
	return admissions, err
}

func answerOf(admissions []engine.Admission, compact bool) *harborv1.Progress {
	progress := &harborv1.Progress{AnswersRequest: true}
	// An overload refuses thousands for one cause.
	var refusals []harborv1.Refusal
	var cause *engine.Refusal
	var detail string
	for index, admission := range admissions {
		if admission.Err == nil {
			if !compact {
				progress.Accepted = append(progress.Accepted, admission.ID.String())
			}
			continue
		}
		if refusals == nil {
			refusals, progress.Refusals = make([]harborv1.Refusal, len(admissions)-index), make([]*harborv1.Refusal, 0, len(admissions)-index)
		}
		if admission.Err != cause {
			cause, detail = admission.Err, validText(admission.Err.Detail)
		}
		refusal := &refusals[len(progress.Refusals)]
		refusal.Index, refusal.Code, refusal.Detail, refusal.RetryAfterMs = uint32(index), cause.Code, detail, uint32(cause.RetryAfter.Milliseconds())
		if admission.ID != (chain.TxID{}) {
			refusal.Id = admission.ID.String()
		}
		progress.Refusals = append(progress.Refusals, refusal)
	}
	return progress
}
