package app

import (
	"harbor/chain"
	"harbor/internal/sandbox/abi"
	"harbor/internal/sandbox/guest"
)

// A Port is where a ledger stands with the provider, through which all its transfers go.
type Port struct {
	// Currency is the ledger's own asset, by which the provider knows its line.
	Currency chain.Asset `json:"currency"`
	// Sent counts the transfers that it has sent or sent back. It still holds those after Confirmed.
	Sent      uint64 `json:"sent"`
	Confirmed uint64 `json:"confirmed"`
	// Received counts those that it has taken from the provider.
	Received uint64 `json:"received"`
	// Refunds counts the records that it keeps of its own transfers that came back. Those with a number
	// up to Forgotten are gone.
	Refunds   uint64 `json:"refunds"`
	Forgotten uint64 `json:"forgotten"`
}

// keptRefunds bounds Port.Refunds, to about 10 MB. From version 3 of the rules they are forgotten
// spareRefunds at a time, since each search after a change rebuilds the state's tree.
const keptRefunds, spareRefunds = 100_000, 1024

// A TransferID identifies a transfer in the whole network.
type TransferID struct {
	Origin chain.Asset `json:"origin"`
	Number uint64      `json:"number"`
}

var (
	portCell = NewCell[Port]("port")
	// outgoing holds each transfer under the number sent before it.
	outgoing = NewMap[uint64, chain.Transfer]("out")
	// refusals has why a transfer is among the outgoing on its way back, or why one of the ledger's own came back.
	refusals = NewMap[TransferID, string]("refused")
	// newestFrom is the number of the last transfer from each origin. Those of one origin come in order.
	newestFrom = NewMap[chain.Asset, uint64]("newest")
)

// Port returns where the ledger stands with the provider.
func (v *View) Port() Port {
	if guest.IsInside {
		port, _ := askFor[Port](abi.Port, abi.Order{})
		return port
	}
	port := portCell.Get(v.bank())
	if port.Currency == chain.ProviderID {
		port.Currency = v.Ledger
	}
	return port
}

// Outgoing returns the transfer that follows the first `after`, unless the provider has confirmed it.
func (v *View) Outgoing(after uint64) (chain.Transfer, bool) {
	if guest.IsInside {
		return askFor[chain.Transfer](abi.Outgoing, abi.Order{Amount: after})
	}
	t, found := outgoing.Get(v.bank(), after)
	if !found && WithheldSince(v) != 0 {
		w, isWithheld := WithheldAfter(v, after)
		return w.Transfer, isWithheld
	}
	return t, found
}

func (c *Context) changePort(change func(bank *Context, port *Port)) {
	bank, port := c.bank(), c.Port()
	change(bank, &port)
	portCell.Set(bank, port)
}

func (c *Context) post(t *chain.Transfer) {
	c.changePort(func(bank *Context, port *Port) {
		if WithheldSince(&c.View) != 0 {
			prior, _ := withheld.Get(bank, port.Sent-1)
			withheld.Set(bank, port.Sent, Withheld{*t, c.Time, prior.At})
		} else {
			outgoing.Set(bank, port.Sent, *t)
		}
		port.Sent++
	})
}

// Confirm forgets the outgoing transfers that are among the first count, which the provider has taken.
func (r *Run) Confirm(c *Context, count uint64) {
	if count <= c.Port().Confirmed {
		return
	}
	c.changePort(func(bank *Context, port *Port) {
		dropPastLoads(bank)
		for ; port.Confirmed < min(count, port.Sent); port.Confirmed++ {
			t, found := outgoing.Get(bank, port.Confirmed)
			if found && c.retains() {
				retained.Set(bank, port.Confirmed, t)
			}
			if t.Refusal != "" {
				refusals.Delete(bank, TransferID{t.Origin, t.Number})
			} else if !t.IsDecree(c.Rules) {
				noteConfirmed(bank, &t)
			}
			outgoing.Delete(bank, port.Confirmed)
		}
	})
}

// SkipTransfers raises the port's counts to those that the provider has read in blocks that were given up.
func (r *Run) SkipTransfers(c *Context, sent, received uint64) {
	r.Confirm(c, sent)
	c.changePort(func(bank *Context, port *Port) {
		if sent > port.Sent && c.retains() {
			skipped.Set(bank, sent, port.Sent)
		}
		port.Sent, port.Confirmed, port.Received = max(port.Sent, sent), max(port.Confirmed, sent), max(port.Received, received)
	})
}

// ArrivalWork is the budget of an application's OnArrival or OnReturn.
const ArrivalWork = 1_000

// Receive takes the next transfer from the provider, and calls react once the funds are in their
// account, with the growth that putting them there caused. If react fails, a new transfer is sent back.
// One that has come back stays all the same.
func (r *Run) Receive(c *Context, t chain.Transfer, react func(growth int64) error) (sentBack bool) {
	c.changePort(func(_ *Context, port *Port) { port.Received++ })
	if c.hasHad(&t) {
		c.noteRepeat(&t)
		return false
	}
	return r.take(c, t, react)
}

func (r *Run) take(c *Context, t chain.Transfer, react func(growth int64) error) (sentBack bool) {
	c.settleInvitations(&t)
	if t.Refusal != "" && t.IsDecree(c.Rules) {
		c.takeBack(&t)
		return false
	}
	if t.Refusal != "" {
		c.recordRefund(&t)
		c.coverReturn(&t)
		// The application has no say.
		if c.credit(&t, t.From, chain.EventReturned) == nil && t.Memo != "" && c.Rules >= chain.FairRules {
			c.emit(chain.Event{Kind: chain.EventMemo, From: t.From, To: t.To, Subject: t.Memo})
		}
		_, _ = r.Try(r.meter.left, func() error { return react(0) })
		return false
	}
	c.noteHad(&t)
	isOvertaken := c.passOvertaken(&t)
	if isOvertaken {
		return false
	}
	before := r.growth
	_, err := r.Try(r.meter.left, func() error {
		var err error
		if t.IsDecree(c.Rules) {
			err = c.heed(&t)
		} else {
			err = c.credit(&t, t.To, chain.EventArrived)
		}
		if err != nil {
			return err
		}
		return react(r.growth - before)
	})
	if err != nil {
		c.keepRefusedFreeze(&t)
		t.Refusal = FailureCode(err)
		refusals.Set(c.bank(), TransferID{t.Origin, t.Number}, t.Refusal)
		c.post(&t)
	}
	return err != nil
}

func (c *Context) credit(t *chain.Transfer, account chain.Address, kind string) error {
	err := c.moveAsset(abroad, account, t.Asset, t.Amount)
	if err == nil {
		c.emit(t.Event(kind))
	}
	return err
}

func (c *Context) recordRefund(t *chain.Transfer) {
	c.changePort(func(bank *Context, port *Port) {
		refusals.Set(bank, TransferID{port.Currency, t.Number}, t.Refusal)
		noteReturned(bank, t)
		retainRefusal(bank, t)
		spare := uint64(0)
		if c.Rules >= chain.FairRules {
			spare = spareRefunds
		}
		if port.Refunds++; port.Refunds > keptRefunds+spare {
			port.forgetRefunds(bank, spare+1)
		}
	})
}

func (p *Port) forgetRefunds(bank *Context, count uint64) {
	var oldest []TransferID
	for id := range refusals.KeysFrom(bank, TransferID{Origin: p.Currency}) {
		if id.Origin != p.Currency || uint64(len(oldest)) == count {
			break
		}
		oldest = append(oldest, id)
	}
	for _, id := range oldest {
		refusals.Delete(bank, id)
		p.Forgotten = max(p.Forgotten, id.Number)
	}
	p.Refunds -= count
}

// A Trace is what one ledger knows of a transfer.
type Trace struct {
	Port
	// Newest is the number of the last transfer that this ledger has had from the same origin.
	Newest uint64 `json:"newest"`
	// Refusal is set on the origin once the transfer is back, and on the destination while it sends it back.
	Refusal string `json:"refusal,omitempty"`
	// WithheldMs is the transfer's time, on an origin that does not know yet whether the provider took another with its number.
	WithheldMs uint64 `json:"withheld_ms,omitempty"`
}

// TraceTransfer is a query that every ledger answers.
var TraceTransfer = NewQuery("harbor-transfer", func(v *View, id TransferID) (Trace, error) {
	trace := Trace{Port: v.Port()}
	trace.Newest, _ = newestFrom.Get(v.bank(), id.Origin)
	trace.Refusal, _ = refusals.Get(v.bank(), id)
	if id.Origin == trace.Currency && WithheldSince(v) != 0 {
		w, _ := WithheldAfter(v, id.Number-1)
		trace.WithheldMs = uint64(w.At)
	}
	return trace, nil
})
