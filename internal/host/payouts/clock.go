package payouts

import (
	"fmt"
	"time"

	"harbor/chain"
	"harbor/client"
)

// CheckClock refuses to sign for an expiry that does not suit the ledger's newest block. Once recorded, a transaction
// holds up its row until it is valid, which takes as long as this machine's clock was ahead.
func CheckClock(status *client.Status, expiry time.Time) error {
	// A sender gives a transaction that long to be taken.
	soon := status.Time.Add(status.Settings.BlockInterval).Add(chain.DurationOf(client.DefaultPatience))
	var doubt string
	switch at := chain.TimeOf(expiry); {
	case at > soon.Add(chain.MaxTxLifetime):
		doubt = "it is ahead, or the ledger has stopped"
	case at <= status.Time:
		doubt = "it is behind"
	default:
		return nil
	}
	return fmt.Errorf("nothing was signed, since the ledger's newest block is of %v and this machine's clock says %v, so %s; check the clock, and see `harbor status`",
		status.Time, chain.TimeOf(time.Now()), doubt)
}
