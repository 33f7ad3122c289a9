package engine

import (
	"errors"
	"fmt"
	"time"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/engine/mempool"
	"harbor/internal/engine/verify"
	"harbor/internal/ledger"
)

// An Admission is a node's answer to a transaction. Without Err, it is pooled or already saved.
type Admission struct {
	ID  chain.TxID
	Err *Refusal
	// Copy means that the node had it already.
	Copy bool
	// Pooled means that this call put it in the pool, where it waits only for a block.
	Pooled bool
}

// A Refusal says why a node did not take a transaction.
type Refusal struct {
	// Code is stable, for programs. Detail is for people.
	Code   string
	Detail string
	// RetryAfter, if not 0, is when the node expects to have room.
	RetryAfter time.Duration
}

// The codes of a Refusal. After the last four, another node or a later try may succeed.
const (
	RefusedMalformed     = "malformed"
	RefusedSignature     = "bad_signature"
	RefusedLedger        = "wrong_ledger"
	RefusedExpired       = "expired"
	RefusedExpiryTooFar  = "expiry_too_far"
	RefusedUnknownSender = "unknown_sender"
	RefusedUnauthorized  = "not_authorized"
	RefusedFee           = "fee_too_low"
	RefusedOperation     = "invalid_operation"
	RefusedAfter         = "after_failed"
	RefusedTooLate       = "expires_too_soon"
	RefusedPoolFull      = "pool_full"
	RefusedHalted        = "halted"
	RefusedCatchingUp    = "catching_up"
)

func refuse(code, format string, arguments ...any) *Refusal {
	return &Refusal{Code: code, Detail: fmt.Sprintf(format, arguments...)}
}

func (r *Refusal) Error() string { return r.Detail }

var refusalCodes = []struct {
	cause error
	code  string
}{
	{verify.ErrSignature, RefusedSignature}, {mempool.ErrOrphan, RefusedAfter},
	{mempool.ErrNoRoom, RefusedPoolFull}, {mempool.ErrPledged, RefusedPoolFull}, {verify.ErrTooLate, RefusedTooLate},
	{ledger.ErrWrongLedger, RefusedLedger}, {ledger.ErrExpired, RefusedExpired},
	{ledger.ErrExpiryTooFar, RefusedExpiryTooFar}, {ledger.ErrFeeTooLow, RefusedFee},
	{ledger.ErrUnknownSender, RefusedUnknownSender}, {ledger.ErrOperation, RefusedOperation},
	{ledger.ErrPastLease, RefusedHalted}, {ledger.ErrUnauthorized, RefusedUnauthorized}, {ledger.ErrUnrehearsed, RefusedPoolFull},
	// After this code, clients of every release send again by themselves.
	{ledger.ErrOvertime, RefusedTooLate},
}

// RefusalCode returns the code for the reason why no block can hold a transaction.
func RefusalCode(err error) string { return refusalOf(err, 0).Code }

// refusalOf takes how long it is until the node expects to have room.
func refusalOf(err error, untilRoom time.Duration) *Refusal {
	if refusal, is := errors.AsType[*Refusal](err); is || err == nil {
		return refusal
	}
	if _, is := errors.AsType[app.SandboxFault](err); is {
		// Most likely this node lacks memory, and another would take the transaction.
		return &Refusal{Code: RefusedPoolFull, Detail: err.Error(), RetryAfter: untilRoom}
	}
	for _, known := range refusalCodes {
		if errors.Is(err, known.cause) {
			refusal := &Refusal{Code: known.code, Detail: err.Error()}
			if known.code == RefusedPoolFull || known.code == RefusedTooLate {
				refusal.RetryAfter = untilRoom
			}
			return refusal
		}
	}
	return &Refusal{Code: RefusedMalformed, Detail: err.Error()}
}
