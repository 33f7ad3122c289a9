package supervisor

import (
	"cmp"
	"context"
	"time"

	"harbor/chain"
	"harbor/client"
	"harbor/client/staking"
	"harbor/internal/crosschain/provider"
	"harbor/internal/host/home"
)

// A retired ledger's node may still fetch blocks from its peers, so its copy is compared with it this often.
const keepEvery = 2 * time.Second

// A retirement is the provider's record of a retired ledger.
type retirement struct {
	staking.Ledger
	End *staking.End `json:"end,omitempty"`
	// Settled means that End is set, or that a successor has launched under rules that recorded none.
	Settled bool `json:"settled,omitempty"`
	// Succeeded means that a successor has launched.
	Succeeded bool `json:"succeeded,omitempty"`
}

// readEnd leaves the record as it is if it fails.
func (r *retirement) readEnd(ctx context.Context, c *client.Client) error {
	if r.Succeeded && r.End != nil {
		return nil
	}
	lineage, err := client.Query(ctx, c.Provider(), staking.LineageQuery, staking.LedgerRequest{ID: r.ID})
	if err == nil {
		r.End, r.Succeeded = cmp.Or(r.End, lineage.Value.End), r.Succeeded || lineage.Value.Successor != nil
		r.Settled = r.Settled || r.End != nil || r.Succeeded
	}
	return err
}

func (r *retirement) save(h home.Home) error {
	return home.WriteJSON(retiredPath(h, r.ID, recordExtension), r)
}

// tell adds to an order what the ledger's node is to know.
func (r *retirement) tell(o *order) {
	if o.Retired, o.Reached, o.Ended = true, r.ReportedHeight, r.End != nil; o.Ended {
		o.Reached = r.End.Height
	}
}

// isSettled reports whether the provider has settled the ledger's last block, so that it needs no more of its validators.
func (r *runner) isSettled() bool {
	record := r.retired.Load()
	return record != nil && record.Settled
}

// retirees sees retired ledgers to their end. It keeps their records and last states, and brings the provider their closings.
type retirees struct {
	Site
	setups   *setups
	fleet    *fleet
	provider *ownProvider
	outlook  *outlook
}

// readRecord brings a retired ledger's record up to date. Its node hears of the retirement even if the rest cannot be read.
func (r *retirees) readRecord(ctx context.Context, c *client.Client, l *ledger, listed *staking.Ledger) error {
	record := new(*cmp.Or(l.retired.Load(), new(retirement)))
	record.Ledger = *listed
	err := record.readEnd(ctx, c)
	r.retire(l, record)
	return err
}

// retire marks a ledger that the provider has retired, and tells its node. The record goes on the disk, since
// after a restart the node and the relay are at work before the provider has been read.
func (r *retirees) retire(l *ledger, record *retirement) {
	if old := l.retired.Swap(record); old == nil || old.ReportedHeight != record.ReportedHeight || old.End != record.End || old.Succeeded != record.Succeeded {
		if err := record.save(r.Home); err != nil {
			l.log.Warn("its retirement could not be noted in the home", "cause", err)
		}
		l.changed.Ring()
	}
	l.tellRetired()
}

// recallRetirement returns the record that retire kept, or nil. One that is damaged comes again from the provider.
func recallRetirement(h home.Home, genesis *chain.Genesis) *retirement {
	record, err := home.ReadJSON[retirement](retiredPath(h, genesis.Ledger, recordExtension))
	if err != nil || record.LaunchTime != genesis.Time || record.Deadline == nil {
		return nil
	}
	return record
}

// adopt lists a retired ledger that has never run on this host. Its record is stored first, so that its node is never a voter.
func (t *tracker) adopt(ctx context.Context, c *client.Client, listed *staking.Ledger) error {
	genesis, err := client.Query(ctx, c.Provider(), provider.GenesisQuery, provider.LedgerRequest{ID: listed.ID})
	if err != nil {
		return err
	}
	record := &retirement{Ledger: *listed}
	if err := record.readEnd(ctx, c); err != nil {
		return err
	}
	if err := record.save(t.Home); err != nil {
		return err
	}
	if err := t.Home.SaveGenesis(genesis.Value); err != nil {
		return err
	}
	t.Log.Info("fetching a retired ledger, to keep it readable", "ledger", listed.Name)
	t.starter.add(false, genesis.Value)
	l := t.fleet.ledger(listed.ID)
	l.isAdopted.Store(true)
	t.retirees.retire(l, record)
	return nil
}
