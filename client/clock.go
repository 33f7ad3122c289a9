package client

import (
	"fmt"
	"time"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/chain"
)

// explainRefusal names this machine's clock where that is why an expiry was refused. The newest block of a
// node that takes transactions is recent, so its time stands for the validators' clocks.
func explainRefusal(r *harborv1.Refusal, newestBlock chain.Time, now time.Time) *Refusal {
	var side string
	lead := now.Sub(newestBlock.Std())
	switch {
	case r.Code == api.RefusedExpired && lead < -time.Second:
		side = "behind"
	case r.Code == api.RefusedExpiryTooFar && lead > 2*time.Second:
		side = "ahead of"
	default:
		return &Refusal{r.Code, r.Detail}
	}
	return &Refusal{r.Code, fmt.Sprintf("this machine's clock is about %v %s the ledger's, so set it (%s)", lead.Abs().Round(time.Second), side, r.Detail)}
}

// orTheClock ends an error that says that something is too old, which it only is by this machine's clock.
func orTheClock(err error) error {
	return fmt.Errorf("%w, unless this machine's clock is ahead (it says %v)", err, chain.TimeOf(time.Now()))
}
