package load

import (
	"slices"
	"time"

	"harbor/app"
	"harbor/chain"
	"harbor/client"
	"harbor/client/transfers"
	"harbor/internal/lab/figures"
)

const (
	// timeEvery spaces the transfers of one ledger that are timed, over all shares. Each costs a query.
	timeEvery = 200 * time.Millisecond
	// maxTimed bounds those that wait for one destination.
	maxTimed = 4096
)

// drawTransfer makes a share of all acts transfers to the other targets.
func (d *driver) drawTransfer(choices *draw) (transfer act, drawn bool) {
	targets := d.run.config.Targets
	if share := d.run.config.Transfers; share == 0 || len(targets) < 2 || choices.Float64() >= float64(share)/float64(chain.Whole) {
		return transfer, false
	}
	own, to := d.target.Ledger.Domain().Ledger, targets[choices.IntN(len(targets)-1)].Ledger.Domain().Ledger
	if to == own {
		to = targets[len(targets)-1].Ledger.Domain().Ledger
	}
	from := choices.account()
	r := app.Remittance{Ledger: to, To: from.Address, Asset: own, Amount: choices.amount(100)}
	if choices.chance(25) {
		// The busy accounts soon hold every asset, and the others' transfers are saved as failed.
		r.Asset, r.Amount = targets[choices.IntN(len(targets))].Ledger.Domain().Ledger, 1
	}
	return act{sender: from, operation: app.SendTransfer.With(r)}, true
}

// A timed transfer has left, and is awaited at its destination.
type timed struct {
	app.TransferID
	planned time.Time
}

// timeTransfer hands a saved transfer to its destination's driver now and then.
func (d *driver) timeTransfer(f *flight, receipt *client.Receipt) {
	for _, t := range transfers.SentBy(receipt) {
		d.mutex.Lock()
		// By the plan, since receipts come in bursts.
		slot := f.planned.UnixNano() / int64(timeEvery*time.Duration(d.run.config.Shares))
		isDue := slot > d.timedSlot
		d.timedSlot = max(d.timedSlot, slot)
		d.mutex.Unlock()
		if to := d.run.driverOf(t.Destination); isDue && to != nil {
			to.mutex.Lock()
			if len(to.awaited) < maxTimed {
				to.awaited = append(to.awaited, timed{app.TransferID{Origin: t.Origin, Number: t.Number}, f.planned})
			}
			to.mutex.Unlock()
		}
	}
}

func (r *Run) driverOf(id chain.LedgerID) *driver {
	<-r.started
	for _, d := range r.drivers {
		if d.target.Ledger.Domain().Ledger == id {
			return d
		}
	}
	return nil
}

// lookForArrivals asks, after each block, how far each origin's transfers have come.
func (d *driver) lookForArrivals() {
	for {
		select {
		case <-d.run.ctx.Done():
			return
		case <-d.newBlock:
		}
		d.mutex.Lock()
		awaited := slices.Clone(d.awaited)
		d.mutex.Unlock()
		asked := map[chain.Asset]bool{}
		for _, t := range awaited {
			if !asked[t.Origin] {
				asked[t.Origin] = true
				if trace, err := client.Query(d.run.ctx, d.target.Ledger, app.TraceTransfer, t.TransferID); err == nil {
					d.arrive(t.Origin, trace.Value.Newest)
				}
			}
		}
	}
}

// arrive ends the wait of an origin's transfers up to a number.
func (d *driver) arrive(origin chain.Asset, newest uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.awaited = slices.DeleteFunc(d.awaited, func(t timed) bool {
		arrived := t.Origin == origin && t.Number <= newest
		if arrived {
			d.arrivals.AddWait(chain.TimeOf(t.planned), uint64(time.Since(t.planned).Milliseconds()), "")
		}
		return arrived
	})
}

func (d *driver) awaitsNoTransfer() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return len(d.awaited) == 0
}

// sumTransfers comes once all of the driver's goroutines have ended.
func (d *driver) sumTransfers(summary *figures.Summary) {
	for _, t := range d.awaited {
		d.arrivals.AddWait(chain.TimeOf(t.planned), figures.Endless, "")
	}
	summary.AddTransfers(d.arrivals.Seconds)
}
