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

// A clockLead is how far this machine's clock is ahead of a ledger's, which matters for an expiry that another clock chose.
// Only a ledger that grows shows it: an old newest block is just as likely that of one that has stopped.
type clockLead struct {
	newest chain.Time
	by     time.Duration
}

// observe takes the time of the newest proven block, just after a node was asked for it.
func (c *clockLead) observe(newest chain.Time, now time.Time) {
	// The limit bounds what a node can gain by doling out old blocks.
	if by := now.Sub(newest.Std()); c.newest != 0 && newest > c.newest && by <= chain.MaxTxLifetime.Std() {
		c.by = max(by, 0)
	}
	c.newest = newest
}

// since returns how long ago a time was by the ledger's clock.
func (c *clockLead) since(t chain.Time, now time.Time) time.Duration {
	return now.Add(-c.by).Sub(t.Std())
}

func (c *clockLead) hasLapsed(id chain.TxID, now time.Time) bool {
	return c.since(id.Expiry(), now) > 0
}
