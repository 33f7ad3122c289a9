package api

// The states of a ledger.
const (
	StateLaunching = "launching"
	// StateRunning means that the ledger takes transactions.
	StateRunning = "running"
	// StateHalted means that the lease has run out, and StateStalled that blocks have stopped for
	// another reason.
	StateHalted   = "halted"
	StateStalled  = "stalled"
	StateRetiring = "retiring"
	StateRetired  = "retired"
)

// The statuses of a transaction. The first three are final.
const (
	StatusSucceeded = "succeeded"
	StatusFailed    = "failed"
	StatusExpired   = "expired"
	StatusPending   = "pending"
	StatusUnknown   = "unknown"
)

// SavedStatus returns the status of a saved transaction whose result has that failure code.
func SavedStatus(failure string) string {
	if failure == "" {
		return StatusSucceeded
	}
	return StatusFailed
}

// The codes of refusal after which another node, or a later try, may succeed.
const (
	RefusedTooLate    = "expires_too_soon"
	RefusedPoolFull   = "pool_full"
	RefusedHalted     = "halted"
	RefusedCatchingUp = "catching_up"
)

// The codes of refusal for an expiry that is past, or too far ahead.
const (
	RefusedExpired      = "expired"
	RefusedExpiryTooFar = "expiry_too_far"
)

// RefusedUnauthorized is the code of refusal for a transaction whose keys cannot act for its sender or its payer.
const RefusedUnauthorized = "not_authorized"

// RefusedOperation is the code of refusal for an operation that is unknown, or could never succeed.
const RefusedOperation = "invalid_operation"

// RefusedAfter is the code of refusal for a transaction whose predecessor can no longer be saved.
const RefusedAfter = "after_failed"
