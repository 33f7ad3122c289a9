// Package standing proves what has become of a ledger: whether it runs, where it ended, who took it over, and
// which ledger a name means.
//
// Either of two witnesses can say that a consumer has not been retired. The provider can, in a block that follows
// a nonce. So can the consumer, with such a block within its lease, since every lease ends well before a
// retirement. Both are asked at once, so a consumer stays usable while the provider is down.
//
// When neither answers, the result is ErrUnknown. Clocks only time retries, and bound how long a proof is kept.
package standing

import (
	"errors"
	"fmt"

	"harbor/client/internal/verify"
	"harbor/internal/crosschain/provider"
	"harbor/light"
)

// ErrUnknown means that nothing was proven. It is never a "no".
var ErrUnknown = errors.New("the ledger's standing is unknown")

// A Standing says how far a ledger had got when a nonce was drawn.
type Standing struct {
	light.Standing
	// Deprecated: Unproven is always false.
	Unproven bool `json:"unproven,omitempty"`
}

// A Fate is what the provider's records say of a ledger. It is zero if the ledger itself has proven that it runs.
type Fate struct{ provider.Lineage }

// IsRetired reports whether the provider has retired the ledger.
func (f *Fate) IsRetired() bool { return f.State == provider.StateRetired }

// Last returns the last block that counts, if the provider names one.
func (f *Fate) Last() (height uint64, isNamed bool) {
	switch s := f.Successor; {
	case f.End != nil:
		return f.End.Height, true
	case s != nil:
		return s.Height, s.Height > 0 || s.NoBlocks
	}
	return 0, false
}

// IsLaterThan reports whether the ledger has been retired, has ended, or has got a successor or a namesake since another fate.
func (f *Fate) IsLaterThan(other *Fate) bool {
	return f.stage() > other.stage() || len(f.Namesakes) > len(other.Namesakes) && f.stage() == other.stage()
}

// stage only ever rises in a ledger's life.
func (f *Fate) stage() int {
	switch {
	case f.Successor != nil:
		return 3
	case f.End != nil:
		return 2
	case f.IsRetired():
		return 1
	}
	return 0
}

// NameHolder returns the later ledger that has this one's name now, if there is one.
func (f *Fate) NameHolder() (_ provider.Relative, hasPassed bool) {
	if len(f.Namesakes) == 0 || f.Namesakes[0].ID < f.ID {
		return provider.Relative{}, false
	}
	return f.Namesakes[0], true
}

// errStopped means that a ledger's validators did answer, but not with a block within the lease.
var errStopped = errors.New("it has halted or ended")

// needsProvider returns the error for a question about a ledger that neither witness has answered.
func needsProvider(ledger *verify.Ledger, question string, own, silence error) error {
	return &unknown{fmt.Errorf("%v has not proven that it runs (%s), and only the provider can say whether %s: %w", ledger, own.Error(), question, silence), own}
}

// An unknown is ErrUnknown with its cause.
type unknown struct {
	cause error
	// own is why the ledger did not vouch for itself.
	own error
}

func (u *unknown) Error() string { return u.cause.Error() }

func (u *unknown) Unwrap() []error { return []error{ErrUnknown, u.cause} }

// IsStopped reports whether an error is about a ledger that is in reach, but that only the provider could vouch for.
func IsStopped(err error) bool {
	u, isUnknown := errors.AsType[*unknown](err)
	return isUnknown && errors.Is(u.own, errStopped)
}
