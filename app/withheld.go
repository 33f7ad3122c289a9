package app

import "harbor/chain"

// Operators may give up blocks whose transfers the provider has already taken. The ledger then gives their numbers to
// new transfers, which the provider would pass over. No block shows that this has happened, but one that replaces another always
// follows a stall. So from version 6 of the rules, what a ledger sends after a stall is withheld: kept apart, with its time.
// The provider notes the time of the block from which it last took any. A transfer that it has counted, but which is
// younger than that, has a used number. It goes back to its sender, and until then the provider takes none behind it.
// The block that returns it may be read and given up too. So before the provider takes more, it keeps its count and that time as a Break.

// ErrNumberUsed is why such a transfer is returned.
var ErrNumberUsed = NewFailure("transfer_number_used")

// A Withheld is a transfer that was sent after a stall. It is for programs that run applications, as is all of this file.
type Withheld struct {
	Transfer chain.Transfer
	// At is the time of its block. Prior is that of the transfer before it, if that one was withheld too.
	At, Prior chain.Time
}

// A Break is where a reader stood when its sender passed over used numbers. It had taken Count transfers, from no later block than From.
type Break struct {
	Count uint64
	From  chain.Time
}

// mostBreaks is how many forced losses in a row a sender can sort out.
const mostBreaks = 8

// A Dating says from which of a sender's blocks a reader has taken its transfers.
type Dating struct {
	// From is the time of the block from which it took the last.
	From chain.Time
	// Breaks has the newest last.
	Breaks []Break `max:"8"`
	// PassedAt is about the other direction: when the reader last passed over used numbers of its own.
	PassedAt chain.Time
	// Retains is too. A program of an earlier release retains nothing, and its proofs do not show even that.
	Retains bool
}

// Advance notes that a reader which had count transfers takes more, from the block of a time. sender is that block's
// own Dating, or nil if the proof leaves it out.
func (d *Dating) Advance(count uint64, from chain.Time, sender *Dating) {
	if sender == nil || sender.PassedAt > d.From {
		d.Breaks = append(d.Breaks[max(len(d.Breaks)+1-mostBreaks, 0):], Break{count, d.From})
	}
	d.From = from
}

// Latest returns the time of the last block from which the reader can have taken the transfer after so many.
func (d *Dating) Latest(after uint64) chain.Time {
	for _, b := range d.Breaks {
		if after < b.Count {
			return b.From
		}
	}
	return d.From
}

// An Intake is what a reader has taken from a ledger.
type Intake struct {
	Count uint64
	// Dating is nil if the proof leaves it out.
	Dating *Dating
}

// Covers reports whether the reader had a transfer before it when it counted its number. It has then taken this very one.
func (in Intake) Covers(after uint64, w *Withheld) bool {
	return in.Dating != nil && w.At <= in.Dating.Latest(after)
}

var (
	// withheldSince has the time of the block after the latest stall, until the release.
	withheldSince = NewMap[struct{}, chain.Time]("withheld-since")
	// withheld continues outgoing.
	withheld = NewMap[uint64, Withheld]("withheld")
	// dating is a consumer's, of the provider.
	dating = NewMap[struct{}, Dating]("taken-from")
)

// DatingOf returns from which of the provider's blocks a consumer has taken transfers.
func DatingOf(v *View) Dating {
	d, _ := dating.Get(v.bank(), struct{}{})
	return d
}

// SetDating replaces that.
func (r *Run) SetDating(c *Context, d Dating) { dating.Set(c.bank(), struct{}{}, d) }

// WithheldSince returns since when a consumer has withheld its new transfers, or 0 if it does not.
func WithheldSince(v *View) chain.Time {
	if v.Rules < chain.GuardedRules || v.Ledger == chain.ProviderID {
		return 0
	}
	since, _ := withheldSince.Get(v.bank(), struct{}{})
	return since
}

// Offered is View.Outgoing without the transfers that are withheld.
func Offered(v *View, after uint64) (chain.Transfer, bool) { return outgoing.Get(v.bank(), after) }

// WithheldAfter is View.Outgoing for those that are.
func WithheldAfter(v *View, after uint64) (Withheld, bool) { return withheld.Get(v.bank(), after) }

// Withhold keeps a consumer's new transfers apart, from now until Release.
func (r *Run) Withhold(c *Context) { withheldSince.Set(c.bank(), struct{}{}, c.Time) }

// Settle ends the oldest transfer that is withheld, if the provider has counted its number. It confirms one that the
// provider has taken, and takes back one whose number is used. React is as for Receive.
func (r *Run) Settle(c *Context, taken Intake, react func(chain.Transfer, int64) error) (found, isUsed bool) {
	bank, position := c.bank(), c.Port().Confirmed
	w, found := withheld.Get(bank, position)
	if !found || position >= taken.Count || taken.Dating == nil {
		return false, false
	}
	t := w.Transfer
	if withheld.Delete(bank, position); taken.Covers(position, &w) {
		outgoing.Set(bank, position, t)
		r.Confirm(c, position+1)
		return true, false
	}
	c.changePort(func(_ *Context, port *Port) { port.Confirmed++ })
	own := DatingOf(&c.View)
	own.PassedAt = c.Time
	r.SetDating(c, own)
	if t.Refusal != "" {
		// It is another ledger's, on its way back, and has that one's number.
		c.post(&t)
		return true, true
	}
	if !t.IsDecree(c.Rules) {
		noteConfirmed(bank, &t)
	}
	t.Refusal = ErrNumberUsed.code
	r.take(c, t, func(growth int64) error { return react(t, growth) })
	return true, true
}

// Release ends the withholding, unless some transfer is yet to be settled.
func (r *Run) Release(c *Context, taken uint64) {
	bank, port := c.bank(), c.Port()
	if last := min(taken, port.Sent); last > 0 && withheld.Has(bank, last-1) {
		return
	}
	for position := port.Sent; position > port.Confirmed; position-- {
		w, found := withheld.Get(bank, position-1)
		if !found {
			break
		}
		withheld.Delete(bank, position-1)
		outgoing.Set(bank, position-1, w.Transfer)
	}
	if withheldSince.Delete(bank, struct{}{}); taken > port.Sent {
		r.SkipTransfers(c, taken, 0)
	}
}
