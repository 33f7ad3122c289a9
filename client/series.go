package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"harbor/chain"
	"harbor/internal/sleep"
)

// What is under way behind a failure may still be charged its fee. So a series starts with few at once,
// and earns one more with each success.
const firstUnderWay, mostUnderWay = 64, 4096

// lastCheckWithin is how long the question about a takeover may go on once the context of a series has ended.
const lastCheckWithin = 5 * time.Second

// A SeriesError says why a series stopped. Every draft before Index has succeeded.
// If it matches ErrUnchecked, those count only once the draft at Index is known to.
type SeriesError struct {
	Index int
	// Receipt is that of the draft at Index, if it was saved as failed. Otherwise Err is what Ledger.Send
	// would have returned for it, or why it could not be signed.
	Receipt *Receipt
	Err     error
	// Signed has the transactions from Index on that were signed. After a Receipt or ErrExpired, none of them
	// can take effect. After an *Undecided, send these again before you sign their drafts afresh.
	// After an *Undone it is empty, and the drafts from Index on are still to be done on the successor.
	// If the Receipt's failure is already_done, an equal draft with the same Salt has succeeded, and the rest of its series may have too.
	Signed []*chain.Tx
}

func (e *SeriesError) Error() string {
	if e.Receipt != nil && e.Receipt.isAlreadyDone() {
		return fmt.Sprintf("the series stopped at transaction %d, counted from 0, which %s", e.Index, alreadyDoneAdvice)
	}
	if e.Receipt != nil {
		return fmt.Sprintf("the series stopped at transaction %d, counted from 0, which failed (%s)", e.Index, e.Receipt.Failure)
	}
	return fmt.Sprintf("the series stopped at transaction %d, counted from 0: %v", e.Index, e.Err)
}

func (e *SeriesError) Unwrap() error { return e.Err }

// SendSeries signs and sends drafts so that they take effect in order, each only if all before it have
// succeeded. Many go into one block, and each is signed when its turn comes, so a series may be of any
// length. It returns the receipts of those that succeeded, and a *SeriesError unless all did.
// Once ctx has ended, it may take 5 s more to learn whether the receipts still count.
func (l *Ledger) SendSeries(ctx context.Context, key Signer, drafts []Draft) ([]*Receipt, error) {
	for i := 1; i < len(drafts); i++ {
		if drafts[i].After != nil {
			return nil, &SeriesError{Err: fmt.Errorf("draft %d has an After, which only the first of a series may have", i)}
		}
	}
	prices, err := l.PricedStatus(ctx)
	for i := 0; err == nil && i < len(drafts); i++ {
		err = l.checkForms(ctx, prices.Terms.Application, drafts[i].Operations)
	}
	if err != nil {
		return nil, &SeriesError{Err: l.blameRetirement(ctx, err)}
	}
	s := series{sender: l.NewSender(SenderOptions{Persist: true, Unchecked: true}), key: key, prices: prices}
	defer s.sender.Close()
	receipts, stop := s.run(ctx, drafts)
	if len(receipts) > 0 {
		// The process may have been suspended for as long as a takeover takes.
		ctx, cancel := sleep.Outlast(ctx, lastCheckWithin)
		defer cancel()
		err = l.CheckKept(ctx, receipts[len(receipts)-1].Height)
	}
	switch undone, isUndone := errors.AsType[*Undone](err); {
	case isUndone:
		kept := slices.IndexFunc(receipts, func(r *Receipt) bool { return undone.Successor.Lacks(r.Height) })
		undone.Height = receipts[kept].Height
		return receipts[:kept], &SeriesError{Index: kept, Err: undone}
	case err != nil:
		if stop != nil {
			// It is not wrapped, since it speaks of a later draft than Index.
			err = fmt.Errorf("%w; after it, %s", err, stop.Error())
		}
		last := len(receipts) - 1
		return receipts[:last], &SeriesError{Index: last, Err: &Undecided{s.succeeded.ID, err}, Signed: slices.Insert(s.signed, 0, s.succeeded)}
	}
	return receipts, stop
}

func (s *series) run(ctx context.Context, drafts []Draft) ([]*Receipt, error) {
	receipts := make([]*Receipt, 0, len(drafts))
	for len(receipts) < len(drafts) {
		var unsent error
		for next := len(receipts) + len(s.signed); unsent == nil && next < min(len(drafts), len(receipts)+min(firstUnderWay+len(receipts), mostUnderWay)); next++ {
			unsent = s.send(ctx, drafts[next])
		}
		if len(s.signed) == 0 {
			return receipts, &SeriesError{Index: len(receipts), Err: unsent}
		}
		receipt, err := s.awaitFirst(ctx)
		if err != nil || !receipt.Succeeded() {
			return receipts, &SeriesError{len(receipts), receipt, s.sender.ledger.blameRetirement(ctx, err), s.signed}
		}
		s.succeeded = s.signed[0]
		receipts, s.signed, s.outcomes = append(receipts, receipt), s.signed[1:], s.outcomes[1:]
	}
	return receipts, nil
}

// A series is the transactions that are under way, oldest first.
type series struct {
	sender   *Sender
	key      Signer
	prices   *Status
	signed   []*chain.Tx
	outcomes []chan conclusion
	// succeeded is the one before them.
	succeeded *chain.Tx
}

func (s *series) send(ctx context.Context, draft Draft) error {
	if draft.MaxFee == 0 {
		draft.MaxFee = s.prices.MaxFee(draft.Operations)
	}
	// One that is known to have succeeded is not named, since a ledger forgets ids after a while.
	if len(s.signed) > 0 {
		draft.After = &s.signed[len(s.signed)-1].ID
	}
	tx, err := SignWith(ctx, s.sender.ledger.domain, s.key, draft)
	if err != nil {
		return err
	}
	outcome := make(chan conclusion, 1)
	if err := s.sender.Send(tx, AnyNode, func(receipt *Receipt, err error) { outcome <- conclusion{receipt: receipt, err: err} }); err != nil {
		return err
	}
	s.signed, s.outcomes = append(s.signed, tx), append(s.outcomes, outcome)
	return nil
}

func (s *series) awaitFirst(ctx context.Context) (*Receipt, error) {
	select {
	case outcome := <-s.outcomes[0]:
		return outcome.receipt, outcome.err
	case <-ctx.Done():
		return nil, &Undecided{s.signed[0].ID, context.Cause(ctx)}
	}
}
