package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"harbor/api"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/crosschain/provider"
)

// glanceWithin is how long a ledger of another name gets to say whether it holds a transaction.
const glanceWithin = 3 * time.Second

// A standing is where a transaction stands on the ledger that was asked, and which others could not be checked.
type standing struct {
	*client.Transaction
	unchecked []chain.LedgerID
}

// transaction finds out where a transaction stands. An id does not name its ledger, so a slip of --ledger,
// or a successor under the same name, must not make a saved payment look as if it never was.
func (p *program) transaction(ctx context.Context, ledger *client.Ledger, id chain.TxID, wait time.Duration) (found standing, err error) {
	if p.Node != "" {
		found.Transaction, err = ledger.Transaction(ctx, id, wait)
		return found, err
	}
	// The search below says more of a namesake than a ledger that was opened by name would.
	if ledger, err = p.ledger(ctx, byID(ledger.Domain().Ledger)); err != nil {
		return found, err
	}
	found.Transaction, err = ledger.Transaction(ctx, id, wait)
	if err != nil || found.Receipt != nil || found.Status == api.StatusPending {
		return found, err
	}
	search := elsewhere{p: p, id: id, asked: ledger, isOpen: found.Status == api.StatusUnknown && found.Retired == nil}
	found.unchecked, err = search.run(ctx)
	return found, err
}

func (s standing) caveat() string {
	return fmt.Sprintf("the ledgers with the ids %v could not be checked, so if it was signed for one of them, it may be saved there", s.unchecked)
}

// An elsewhere is a search of the other ledgers for a transaction.
type elsewhere struct {
	p     *program
	id    chain.TxID
	asked *client.Ledger
	// isOpen means that the status invites no new signature. Only namesakes are searched then, and silence is no failure.
	isOpen bool
	// predecessors are those of the ledger that was asked, as far back as the transaction's time.
	predecessors []chain.LedgerID
}

// run fails if another ledger holds the transaction, or if a namesake or a predecessor may. Any other silent ledger
// is only listed, or one dead ledger would keep every expiry from being known.
func (e elsewhere) run(ctx context.Context) (unchecked []chain.LedgerID, _ error) {
	if e.isOpen {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, glanceWithin)
		defer cancel()
	}
	c, err := e.p.Connect()
	if err != nil {
		return nil, err
	}
	records, err := e.p.ledgerRecords(ctx)
	if err == nil && !e.isOpen {
		e.predecessors, err = e.findPredecessors(ctx, records)
	}
	if err != nil && !e.isOpen {
		return nil, fmt.Errorf("the transaction is not on %v, but the other ledgers cannot be checked without the provider: %w; "+
			"do not sign it afresh unless it was signed for ledger %d", e.asked, err, e.asked.Domain().Ledger)
	}
	var launched chain.Time
	if i := slices.IndexFunc(records, func(r provider.Ledger) bool { return r.ID == e.asked.Domain().Ledger }); i >= 0 {
		launched = records[i].LaunchTime
	}
	records = slices.DeleteFunc(records, func(r provider.Ledger) bool { return !e.couldBeOn(r) })
	found, failures := make([]*client.Transaction, len(records)), make([]error, len(records))
	var lookUps sync.WaitGroup
	for i, r := range records {
		lookUps.Go(func() { found[i], failures[i] = e.lookOn(ctx, c.Open(r.Name, r.ID, r.Slot)) })
	}
	lookUps.Wait()

	var doubt error
	for i, r := range records {
		shared, isAnswered := e.sharedWith(r.ID, r.Name), failures[i] == nil
		switch {
		case isAnswered && found[i].Receipt != nil:
			return nil, e.savedOn(r, found[i].Undone)
		case shared != "" && e.id.Expiry() < launched && r.ID < e.asked.Domain().Ledger:
			doubt = fmt.Errorf("the transaction is older than %v, when ledger %d had %s; ask with --ledger %[2]d, and do not sign it afresh yet", e.asked, r.ID, shared)
		case e.isOpen, isAnswered && (found[i].Status == api.StatusExpired || found[i].Status == client.StatusVoid):
		case shared != "":
			doubt = cmp.Or(doubt, fmt.Errorf("the transaction is not on %v, but ledger %d has had %s too, and cannot rule it out; "+
				"ask with --ledger %[2]d, and do not sign it afresh yet", e.asked, r.ID, shared))
		default:
			unchecked = append(unchecked, r.ID)
		}
	}
	return unchecked, doubt
}

func (e elsewhere) findPredecessors(ctx context.Context, records []provider.Ledger) (found []chain.LedgerID, _ error) {
	for id := e.asked.Domain().Ledger; slices.ContainsFunc(records, func(r provider.Ledger) bool {
		return r.ID < id && r.State == provider.StateRetired && e.couldBeOn(r)
	}); {
		lineage, err := e.p.lineage(ctx, byID(id))
		if err != nil || lineage.Predecessor == nil {
			return found, err
		}
		id = lineage.Predecessor.ID
		found = append(found, id)
	}
	return found, nil
}

// sharedWith says what makes another ledger pass for the one that was asked, if anything does.
func (e elsewhere) sharedWith(id chain.LedgerID, name string) string {
	switch {
	case name == e.asked.Name():
		return "that name"
	case slices.Contains(e.predecessors, id):
		return "its currency"
	}
	return ""
}

// couldBeOn reports whether another ledger is to be searched. A retired one's deadline is when it ended.
func (e elsewhere) couldBeOn(r provider.Ledger) bool {
	switch {
	case r.ID == e.asked.Domain().Ledger, r.State == provider.StateLaunching, e.isOpen && r.Name != e.asked.Name():
		return false
	case r.State == provider.StateRetired && r.Deadline.Time < client.ValidFrom(e.id):
		return false
	}
	return r.LaunchTime <= e.id.Expiry()
}

// lookOn takes only proof from a namesake or a predecessor, since the user made no slip if the transaction is there.
func (e elsewhere) lookOn(ctx context.Context, other *client.Ledger) (*client.Transaction, error) {
	if e.sharedWith(other.Domain().Ledger, other.Name()) != "" {
		return other.Transaction(ctx, e.id, 0)
	}
	ctx, cancel := context.WithTimeout(ctx, glanceWithin)
	defer cancel()
	return other.Glance(ctx, e.id)
}

func (e elsewhere) savedOn(r provider.Ledger, undone *client.Undone) error {
	if undone != nil {
		return fmt.Errorf("the transaction is not on %v, but on a retired ledger, and %w; see it with --ledger %d", e.asked, undone, r.ID)
	}
	if r.State == provider.StateRetired {
		return fmt.Errorf("the transaction is saved on the retired ledger %s (id %d), not on %v; ask with --ledger %[2]d, and do not sign it afresh", r.Name, r.ID, e.asked)
	}
	return fmt.Errorf("the transaction is saved on %s, not on %s; ask with --ledger %[1]s, and do not sign it afresh", r.Name, e.asked.Name())
}
