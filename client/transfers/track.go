package transfers

import (
	"context"
	"errors"
	"fmt"
	"time"

	"harbor/app"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/crosschain/provider"
	"harbor/internal/crosschain/transfer"
	"harbor/internal/sleep"
)

// The statuses of a transfer. The last two are final.
const (
	// Unknown means that the provider has passed it on, and the destination does not say whether it has arrived.
	Unknown   = "unknown"
	InFlight  = transfer.InFlight
	Delivered = transfer.Delivered
	Returned  = transfer.Returned
)

// A Progress is where a transfer stands.
type Progress struct {
	Status string `json:"status"`
	// WaitingFor names the ledger that must take it next, while it is in flight. If Successor is set,
	// that ledger or the one that holds the transfer is retired, and only a successor can go on.
	WaitingFor string `json:"waiting_for,omitempty"`
	Successor  bool   `json:"needs_successor,omitempty"`
	// Refusal is why it is back with its sender, or on its way there.
	Refusal string `json:"refusal,omitempty"`
}

// ErrForgotten means that a transfer is over, and that only the ledgers' events still say how it ended.
var ErrForgotten = errors.New("the transfer is over, but its ledger has forgotten whether it came back; look for it in the events")

// ErrNeverLeft means that a transfer's ledger was retired, and that a successor started from before it.
var ErrNeverLeft = errors.New("the transfer never left")

const (
	pollEvery = 150 * time.Millisecond
	// routeLasts is how long a wait goes on before it looks for a takeover.
	routeLasts = 3 * time.Second
	// destinationWithin keeps a destination that is down from holding up what the provider can tell.
	destinationWithin = 3 * time.Second
)

// Track finds out where a transfer stands. From is the ledger that sent it.
func Track(ctx context.Context, c *client.Client, from *client.Ledger, t chain.Transfer) (Progress, error) {
	return follow(ctx, c, from, t, false)
}

// Await is Track once the transfer is delivered or returned. If ctx ends first, it also returns the last progress.
func Await(ctx context.Context, c *client.Client, from *client.Ledger, t chain.Transfer) (Progress, error) {
	return follow(ctx, c, from, t, true)
}

func follow(ctx context.Context, c *client.Client, from *client.Ledger, t chain.Transfer, toEnd bool) (last Progress, _ error) {
	r, err := routeOf(ctx, c, from, t)
	for err == nil {
		progress, failure := r.look(ctx, false)
		if time.Since(r.found) > routeLasts {
			// What was seen on a route that a takeover has changed may be of another transfer with the same number.
			before := r
			if r, err = routeOf(ctx, c, from, t); err != nil || r.origin.line.Heir != before.origin.line.Heir || r.destination.line.Heir != before.destination.line.Heir {
				continue
			}
		}
		if err = failure; progress.Status != "" {
			if last = progress; !toEnd || last.Status == Delivered || last.Status == Returned {
				break
			}
		}
		if err == nil && !sleep.For(ctx, pollEvery) {
			err = ctx.Err()
		}
	}
	return last, err
}

// A stop is the newest ledger of a line. Its Ledger is nil if none has launched.
type stop struct {
	*client.Ledger
	line Line
}

// keeps reports whether no vote can give up a block, although the provider may not have read it.
func (s *stop) keeps(ctx context.Context, height uint64) bool {
	if s.line.State != provider.StateRetired {
		return s.line.Heir == chain.ProviderID
	}
	lineage, err := s.Lineage(ctx)
	return err == nil && lineage.End != nil && height <= lineage.End.Height
}

// onceKept returns the progress of a transfer that has ended here by a height, of which the provider knows nothing.
func (s *stop) onceKept(ctx context.Context, at transfer.Location, height uint64, link transfer.Link) Progress {
	switch {
	case s.keeps(ctx, height):
		return Progress{Status: at.Status, Refusal: at.Refusal}
	case link.Confirmed < s.line.Succession.Received:
		// It may have been final on the predecessor, which a new successor does not show.
		return Progress{Status: Unknown}
	}
	return Progress{Status: InFlight, WaitingFor: chain.ProviderName, Successor: s.line.State == provider.StateRetired, Refusal: at.Refusal}
}

// A route is the ledgers that a transfer passes, apart from the provider.
type route struct {
	client              *client.Client
	transfer            chain.Transfer
	origin, destination stop
	found               time.Time
}

func routeOf(ctx context.Context, c *client.Client, from *client.Ledger, t chain.Transfer) (r route, err error) {
	r = route{client: c, transfer: t, found: time.Now()}
	if r.origin, err = stopAt(ctx, c, t.Origin); err != nil {
		return r, err
	}
	lineOf := func(id chain.LedgerID) (Line, error) { return LineOf(ctx, c, id) }
	switch left, err := transfer.HasLeft(t.Number, from.Domain().Ledger, r.origin.line.Heir, lineOf); {
	case err != nil:
		return r, err
	case !left:
		return r, fmt.Errorf("%w: %s is retired, and a successor started from before it, with the funds still in the sender's account", ErrNeverLeft, from.Name())
	}
	if r.destination, err = stopAt(ctx, c, t.Destination); errors.Is(err, app.ErrNotFound) {
		err = nil
	}
	return r, err
}

func stopAt(ctx context.Context, c *client.Client, id chain.LedgerID) (s stop, err error) {
	if s.line, err = LineOf(ctx, c, id); err == nil && s.line.Heir != id {
		// Only its own line says what the heir took over.
		s.line, err = LineOf(ctx, c, s.line.Heir)
	}
	if err != nil || s.line.State == provider.StateLaunching {
		return s, err
	}
	if s.Ledger = c.Provider(); s.line.Heir == chain.ProviderID {
		return s, nil
	}
	record, err := client.Query(ctx, c.Provider(), provider.LedgerQuery, provider.LedgerRequest{ID: s.line.Heir})
	if err == nil {
		s.Ledger = c.Open(record.Value.Name, record.Value.ID, record.Value.Slot)
	}
	return s, err
}

// look asks in the order in which a return travels, so that none slips between two answers. It has no
// status if one of them lags behind another. The destination gets the client's whole patience only once nobody else can tell.
func (r *route) look(ctx context.Context, isPatient bool) (Progress, error) {
	id := app.TransferID{Origin: r.transfer.Origin, Number: r.transfer.Number}
	sightings := transfer.Sightings{Number: id.Number}
	var silence error
	var thereAt uint64
	if r.destination.Ledger != nil {
		asking, cancel := context.WithTimeout(ctx, destinationWithin)
		defer cancel()
		if isPatient {
			asking = ctx
		}
		there, err := client.Query(asking, r.destination.Ledger, app.TraceTransfer, id)
		sightings.Destination, thereAt, silence = there.Value, there.Height, err
	}
	passage, err := client.Query(ctx, r.client.Provider(), transfer.PassageQuery, transfer.PassageRequest{TransferID: id, Destination: r.transfer.Destination})
	if err != nil {
		return Progress{}, err
	}
	home, err := client.Query(ctx, r.origin.Ledger, app.TraceTransfer, id)
	if err != nil {
		return Progress{}, err
	}
	sightings.Provider, sightings.Origin = passage.Value, home.Value
	at := sightings.Locate()
	switch {
	case at.Status == transfer.Forgotten:
		return Progress{}, ErrForgotten
	case sightings.IsUnread(at) && at.Status == Delivered:
		return r.destination.onceKept(ctx, at, thereAt, passage.Value.Destination), nil
	case sightings.IsUnread(at):
		return r.origin.onceKept(ctx, at, home.Height, passage.Value.Origin), nil
	case at.Status == Returned && passage.Value.Origin.Sent < home.Value.Received && !r.origin.keeps(ctx, home.Height):
		// The provider's answer may be from before it had the return.
		return Progress{}, nil
	case at.Status == InFlight && home.Value.Sent < id.Number && r.origin.line.State == provider.StateRetired:
		if err := r.checkBeforeEnd(ctx, home.Height); err != nil {
			return Progress{}, err
		}
	case at.Leg == transfer.ToDestination && silence != nil && passage.Value.Taken >= id.Number:
		if !isPatient {
			return r.look(ctx, true)
		}
		return Progress{}, fmt.Errorf("%s has taken the transfer, but does not say what became of it: %w", r.destination.Name(), silence)
	}
	progress := Progress{Status: at.Status, Refusal: at.Refusal}
	if at.Status == InFlight {
		end := r.destination
		if at.Leg == transfer.FromOrigin || at.Leg == transfer.ToOrigin {
			end = r.origin
		}
		progress.WaitingFor, progress.Successor = end.line.Name, end.line.State == provider.StateRetired
		if at.Leg == transfer.FromOrigin || at.Leg == transfer.FromDestination {
			progress.WaitingFor = chain.ProviderName
		}
		// The provider hears of a delivery only later.
		if at.Leg == transfer.ToDestination && silence != nil {
			progress.Status = Unknown
		}
	}
	return progress, nil
}

// checkBeforeEnd is for a block of the origin that lacks the transfer. It fails if that is the last that counts.
func (r *route) checkBeforeEnd(ctx context.Context, height uint64) error {
	lineage, err := r.origin.Lineage(ctx)
	if err != nil || lineage.End == nil || height < lineage.End.Height {
		return err
	}
	return fmt.Errorf("%w: %s was ended before it, with the funds still in the sender's account", ErrNeverLeft, r.origin.Name())
}
