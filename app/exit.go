package app

import (
	"harbor/chain"
)

// All of a ledger's transfers leave through one queue. This file decides who may join it, so that a flood
// is turned away while the queue is still short enough for others to pass.

const (
	// MaxWaiting is how many transfers may wait for the provider's confirmation under version 2 of the rules.
	MaxWaiting = 8192
	// ExitRoom takes its place from version 3. A transfer waits about three blocks for its confirmation,
	// and the third that one account can fill lets it send 2,000 a second even if that takes five.
	ExitRoom = 32_768
	// ownRoom is kept beyond those for what Harbor's own rules send, so that no flood holds up the fees.
	ownRoom = 64
	// From version 4 a reserve lies beyond the room, and is shared equally among the destinations. A consumer's is as
	// large as its room, since a part must last for as long as a full queue takes to drain.
	consumerReserve, providerReserve = ExitRoom, 8192
)

// A transfer that comes back has used the way in as well, so for the rest of a period it weighs on its
// sender and on its destination as so many that wait.
const (
	returnPeriod                        = 10 * chain.Second
	returnOnSender, returnOnDestination = 4, 2
)

// ErrTransfersFull means that too many transfers wait for the provider: the sender's, the destination's or all.
var ErrTransfersFull = NewFailure("too_many_transfers_waiting")

// A party is a sender or, with no Account, a destination. Its load in Period 0 is its transfers that wait,
// and in any other the weight of those that came back then.
type party struct {
	Period  uint32
	Ledger  chain.LedgerID
	Account chain.Address
}

// loads has no zeros.
var loads = NewMap[party, uint64]("load")

func partiesTo(from chain.Address, destination chain.LedgerID, period uint32) [2]party {
	return [2]party{{Period: period, Account: from}, {Period: period, Ledger: destination}}
}

func (v *View) returnPeriod() uint32 { return 1 + uint32(chain.Duration(v.Time)/returnPeriod) }

// hasExit counts the transfers that wait once for the ledger, again if they are the sender's, and again if
// they have its destination. So a flood meets the limit at a third of the room, or a half if it has many
// senders or many destinations, and the rest stays free for others.
//
// With many of both it could take all. So from version 4 of the rules an id that is unlikely to be a ledger's
// counts as the destination of all that wait, and each of the others has a reserve.
func (c *Context) hasExit(port *Port, from chain.Address, destination chain.LedgerID) bool {
	waiting, room, reserves := port.Sent-port.Confirmed, uint64(ExitRoom), uint64(consumerReserve)
	if c.Rules < chain.FairRules {
		room = MaxWaiting
	} else if c.Ledger == chain.ProviderID {
		// Its own are confirmed within their block.
		room, reserves = room/3, providerReserve
	}
	if c.Rules < chain.StrictRules {
		reserves = 0
	}
	if c.namespace != Namespace {
		return waiting < room+reserves+ownRoom
	}
	ofSender, ofDestination := c.loadOf(from, destination, room)
	own := ofSender + ofDestination
	if c.isBeyondReach(destination) {
		return waiting+max(waiting, own) < room
	}
	return waiting+own < room || reserves > 0 && max(ofSender, ofDestination) < reserves/(c.reach()+1)
}

// loadOf adds up what weighs on a sender and on a destination, with no term over a limit.
func (c *Context) loadOf(from chain.Address, destination chain.LedgerID, limit uint64) (ofSender, ofDestination uint64) {
	var sums [2]uint64
	if bank := c.View.bank(); c.Rules >= chain.FairRules {
		for _, period := range [...]uint32{0, c.returnPeriod()} {
			for i, p := range partiesTo(from, destination, period) {
				load, _ := loads.Get(bank, p)
				sums[i] += min(load, limit)
			}
		}
	}
	return sums[0], sums[1]
}

func addLoad(bank *Context, p party, weight uint64) {
	if bank.Rules >= chain.FairRules {
		load, _ := loads.Get(bank, p)
		loads.Set(bank, p, load+weight)
	}
}

func noteWaiting(bank *Context, t *chain.Transfer) {
	for _, p := range partiesTo(t.From, t.Destination, 0) {
		addLoad(bank, p, 1)
	}
}

// noteConfirmed finds no load for a transfer from before version 3.
func noteConfirmed(bank *Context, t *chain.Transfer) {
	for _, p := range partiesTo(t.From, t.Destination, 0) {
		if load, found := loads.Get(bank, p); load > 1 {
			loads.Set(bank, p, load-1)
		} else if found {
			loads.Delete(bank, p)
		}
	}
}

func noteReturned(bank *Context, t *chain.Transfer) {
	parties := partiesTo(t.From, t.Destination, bank.returnPeriod())
	addLoad(bank, parties[0], returnOnSender)
	addLoad(bank, parties[1], returnOnDestination)
}

// dropPastLoads forgets the returns of earlier periods, a bounded number at a time.
func dropPastLoads(bank *Context) {
	var past []party
	for p := range loads.KeysFrom(bank, party{Period: 1}) {
		if p.Period >= bank.returnPeriod() || len(past) == ExitRoom {
			break
		}
		past = append(past, p)
	}
	for _, p := range past {
		loads.Delete(bank, p)
	}
}
