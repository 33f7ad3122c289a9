package transfer

import (
	"harbor/app"
	"harbor/chain"
)

// The statuses of a transfer. Forgotten is delivered or returned, long ago.
const (
	InFlight  = "in_flight"
	Delivered = "delivered"
	Returned  = "returned"
	Forgotten = "forgotten"
)

// A Leg is a part of a transfer's way, which begins or ends at the provider.
type Leg int

// The legs in order. Only a transfer that is refused goes beyond the second.
const (
	FromOrigin Leg = iota + 1
	ToDestination
	FromDestination
	ToOrigin
)

// A Location is where a transfer stands. It has a Leg while it is in flight.
type Location struct {
	Status  string
	Leg     Leg
	Refusal string
}

// Sightings are what the three ledgers say of a transfer, asked in the order of the fields.
type Sightings struct {
	Number      uint64
	Destination app.Trace
	Provider    Passage
	Origin      app.Trace
}

// Locate needs no record of a delivery. Transfers of one origin reach a destination in order, and a
// refusal is on record somewhere at every moment, so one that the destination has passed and that has no
// refusal was delivered. It returns the zero Location if an answer is older than one before it shows.
func (s *Sightings) Locate() Location {
	switch {
	case s.Origin.Refusal != "":
		return Location{Returned, 0, s.Origin.Refusal}
	case s.Provider.Origin.Received < s.Number || s.Origin.WithheldMs > s.Provider.TakenFromMs:
		return Location{InFlight, FromOrigin, ""}
	case s.Provider.Refusal != "":
		return Location{InFlight, ToOrigin, s.Provider.Refusal}
	case s.Origin.Sent < s.Number || s.Origin.Received < s.Provider.Origin.Confirmed || s.Provider.Destination.Received < s.Destination.Confirmed:
		return Location{}
	case s.Destination.Refusal != "":
		return Location{InFlight, FromDestination, s.Destination.Refusal}
	case s.Provider.Queued && s.Destination.Newest < s.Number:
		return Location{InFlight, ToDestination, ""}
	case s.Number <= s.Origin.Forgotten:
		return Location{Status: Forgotten}
	case s.Destination.Newest < s.Number:
		return Location{InFlight, ToDestination, ""}
	}
	return Location{Status: Delivered}
}

// IsUnread reports whether a transfer was delivered or returned in a block that the provider has yet to read.
// A vote on that ledger's end could still give the block up.
func (s *Sightings) IsUnread(at Location) bool {
	return at.Status == Delivered && s.Provider.Queued || at.Status == Returned && s.Provider.Refusal != ""
}

// HasLeft reports whether the transfer with a number outlived the ledger that sent it. A successor that
// starts from before it has the funds in the sender's account, and gives the number to another transfer.
// So no Sightings of it mean anything until this is true. Heir is the newest ledger of the sender's line.
func HasLeft(number uint64, sender, heir chain.LedgerID, lineOf func(chain.LedgerID) (Line, error)) (bool, error) {
	// Ids fall along the way, so it ends.
	for heir > sender {
		line, err := lineOf(heir)
		if err != nil || line.Succession.Sent < number {
			return false, err
		}
		heir = line.Predecessor
	}
	return true, nil
}
