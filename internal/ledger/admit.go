package ledger

import (
	"errors"
	"fmt"

	"harbor/app"
	"harbor/chain"
)

// The reasons for which no block may hold a transaction. The last two may pass with time.
var (
	ErrWrongLedger   = errors.New("the transaction is for another ledger")
	ErrExpired       = errors.New("the transaction has expired")
	ErrFeeTooLow     = errors.New("the fee cannot be paid")
	ErrOperation     = errors.New("an operation is not valid")
	ErrUnknownSender = errors.New("the sender is unknown")
	ErrExpiryTooFar  = errors.New("the transaction expires too far ahead")
	errRepeated      = errors.New("the transaction is already saved")
	errAfterMissing  = errors.New("the transaction that must come first is not saved")
)

// Admit returns a function that tells whether a transaction could go in a block at some time from
// earliest to latest, on the head's state. It checks no signature, and must not outlive done.
func (m *Machine) Admit(earliest, latest chain.Time) (admit func(*chain.Tx) error, done func()) {
	version := m.tree.Pin()
	view := app.NewUnmeteredView(version, app.Namespace, m.head.Moment())
	return func(tx *chain.Tx) error {
		return m.check(view, m.decode(tx, nil), earliest, latest)
	}, version.Release
}

// A decodedTx is a transaction with the steps of its operations, or why they are not valid.
type decodedTx struct {
	*chain.Tx
	steps []app.Step
	err   error
}

// decode puts the steps in room, if they fit.
func (m *Machine) decode(tx *chain.Tx, room []app.Step) decodedTx {
	terms, steps := &m.head.Terms, room[:0]
	for i, operation := range tx.Operations {
		handler := m.rules.Application.Operation(operation.Kind)
		if handler == nil || handler.FirstVersion() > terms.Version {
			err := fmt.Errorf("%w: version %d of %s has no operation %q", ErrOperation, terms.Version, terms.Application, operation.Kind)
			return decodedTx{Tx: tx, err: err}
		}
		call := m.rules.Watch.begin(partCheck, &tx.Operations[i].Kind)
		step, err := handler.Decode(operation.Body)
		if call.end(err); err != nil {
			return decodedTx{Tx: tx, err: fmt.Errorf("%w: %s: %w", ErrOperation, operation.Kind, err)}
		}
		if needed := step.FirstRules(); needed > m.head.Rules {
			err := fmt.Errorf("%w: %s needs version %d of Harbor's rules, to which the ledger moves once a quorum of its validators has upgraded",
				ErrOperation, operation.Kind, needed)
			return decodedTx{Tx: tx, err: err}
		}
		steps = append(steps, step)
	}
	return decodedTx{Tx: tx, steps: steps}
}

// check tells whether a block may hold a transaction.
func (m *Machine) check(view *app.View, tx decodedTx, earliest, latest chain.Time) error {
	terms := &m.head.Terms
	switch expiry := tx.Guard.Expiry; {
	case tx.Ledger != m.head.Domain.Ledger:
		return fmt.Errorf("%w: it names ledger %d, and this is ledger %d", ErrWrongLedger, tx.Ledger, m.head.Domain.Ledger)
	case expiry < earliest:
		return fmt.Errorf("%w: its expiry was %v", ErrExpired, expiry)
	case expiry > latest.Add(chain.MaxTxLifetime):
		return fmt.Errorf("%w: %v is more than %v from now; check the sender's clock", ErrExpiryTooFar, expiry, chain.MaxTxLifetime)
	case tx.MaxFee < terms.Fee:
		return fmt.Errorf("%w: the ledger charges %d and the transaction allows %d", ErrFeeTooLow, terms.Fee, tx.MaxFee)
	case tx.err != nil:
		return tx.err
	case !view.HasAccount(tx.Sender):
		return fmt.Errorf("%w: %v has never held funds on this ledger", ErrUnknownSender, tx.Sender)
	case terms.Fee > 0 && view.Balance(tx.Sender) < terms.Fee:
		return fmt.Errorf("%w: %v holds less than %d", ErrFeeTooLow, tx.Sender, terms.Fee)
	}
	return nil
}
