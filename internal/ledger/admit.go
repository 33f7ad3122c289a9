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
		_, err := m.check(view, tx, earliest, latest, nil)
		return err
	}, version.Release
}

// check appends a transaction's decoded operations to steps, if a block may hold it.
func (m *Machine) check(view *app.View, tx *chain.Tx, earliest, latest chain.Time, steps []app.Step) ([]app.Step, error) {
	terms := &m.head.Terms
	switch expiry := tx.Guard.Expiry; {
	case tx.Ledger != m.head.Domain.Ledger:
		return nil, fmt.Errorf("%w: it names ledger %d, and this is ledger %d", ErrWrongLedger, tx.Ledger, m.head.Domain.Ledger)
	case expiry < earliest:
		return nil, fmt.Errorf("%w: its expiry was %v", ErrExpired, expiry)
	case expiry > latest.Add(chain.MaxTxLifetime):
		return nil, fmt.Errorf("%w: %v is more than %v from now; check the sender's clock", ErrExpiryTooFar, expiry, chain.MaxTxLifetime)
	case tx.MaxFee < terms.Fee:
		return nil, fmt.Errorf("%w: the ledger charges %d and the transaction allows %d", ErrFeeTooLow, terms.Fee, tx.MaxFee)
	}
	for _, operation := range tx.Operations {
		handler := m.rules.Application.Operation(operation.Kind)
		if handler == nil || handler.FirstVersion() > terms.Version {
			return nil, fmt.Errorf("%w: version %d of %s has no operation %q", ErrOperation, terms.Version, terms.Application, operation.Kind)
		}
		step, err := handler.Decode(operation.Body)
		if err != nil {
			return nil, fmt.Errorf("%w: %s: %w", ErrOperation, operation.Kind, err)
		}
		steps = append(steps, step)
	}
	switch {
	case !view.HasAccount(tx.Sender):
		return nil, fmt.Errorf("%w: %v has never held funds on this ledger", ErrUnknownSender, tx.Sender)
	case terms.Fee > 0 && view.Balance(tx.Sender) < terms.Fee:
		return nil, fmt.Errorf("%w: %v holds less than %d", ErrFeeTooLow, tx.Sender, terms.Fee)
	}
	return steps, nil
}
