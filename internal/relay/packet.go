package relay

import (
	"context"
	"errors"
	"fmt"

	"harbor/chain"
	"harbor/codec"
	"harbor/internal/ledger"
	"harbor/light"
)

// A packet without entries costs every node of the receiver a certificate check, so one goes only
// this often: 15 times in the shorter of trust_period and maturity_period, and twice a minute at least.
const (
	heartbeatsPerPeriod = 15
	longestHeartbeat    = 30 * chain.Second
)

// A Source is a ledger whose log is to be carried.
type Source interface {
	// Header returns the certified header at a height, or at 0 the newest.
	Header(ctx context.Context, height uint64) (*chain.CertifiedHeader, error)
	// Entries returns log entries in order, from the one that follows the first `after`.
	Entries(ctx context.Context, after uint64) ([]chain.Bytes, error)
}

// A Receiver is a ledger that reads the logs of others.
type Receiver interface {
	Place(ctx context.Context, from chain.LedgerID) (Place, error)
	// Deliver returns ledger.ErrRedundant if the delivery would change nothing.
	Deliver(ctx context.Context, delivery *chain.Delivery) error
}

// A Place is where a receiver stands in a source's log.
type Place struct {
	ledger.Inbox
	// Now is the time of the receiver's newest block.
	Now      chain.Time
	Settings chain.Settings
}

// Carry asks the receiver where it stands in the log of ledger from, and delivers the packet that
// is due, if any. It starts no goroutine and reads no clock.
func Carry(ctx context.Context, from chain.LedgerID, source Source, receiver Receiver) error {
	place, err := receiver.Place(ctx, from)
	if err != nil {
		return fmt.Errorf("asking the receiver where it stands: %w", err)
	}
	packet, err := NextPacket(ctx, source, &place)
	if packet == nil {
		return err
	}
	if err := receiver.Deliver(ctx, &chain.Delivery{Packet: packet}); err != nil && !errors.Is(err, ledger.ErrRedundant) {
		return fmt.Errorf("delivering the packet of block %d: %w", packet.Header.Height, err)
	}
	return nil
}

// NextPacket returns the packet that takes a receiver furthest, or nil if none is due. New entries
// are always due; heartbeats and bare acknowledgements only now and then.
func NextPacket(ctx context.Context, source Source, place *Place) (*chain.Packet, error) {
	newest, err := source.Header(ctx, 0)
	if err != nil {
		return nil, fmt.Errorf("reading the newest header: %w", err)
	}
	if !place.wants(&newest.Header) {
		return nil, nil
	}
	b := backlog{source: source, place: place, newest: newest}
	if missing := newest.Header.Log.Length - place.Log.Length; missing > 0 {
		entries, err := source.Entries(ctx, place.Log.Length)
		if err != nil {
			return nil, fmt.Errorf("reading the log after entry %d: %w", place.Log.Length, err)
		}
		if b.entries = fitPacket(entries[:min(uint64(len(entries)), missing)]); len(b.entries) == 0 {
			return nil, fmt.Errorf("the source does not have entry %d of its log", place.Log.Length+1)
		}
	}
	if newest.Header.Ledger == chain.ProviderID {
		return b.updates(ctx)
	}
	return b.outbox(ctx)
}

func (p *Place) wants(header *chain.Header) bool {
	switch {
	case header.Height <= p.Height || header.Log.Length < p.Log.Length:
		return false
	case header.Log.Length > p.Log.Length:
		return true
	case header.Ledger != chain.ProviderID && header.MaturedThrough <= p.MaturedThrough:
		return false
	}
	// Either ledger may have stopped, so the later of their times is the one that tells the age.
	age := max(header.Time, p.Now).Since(p.Time)
	return age >= min(min(p.Settings.TrustPeriod, p.Settings.MaturityPeriod)/heartbeatsPerPeriod, longestHeartbeat)
}

func fitPacket(entries []chain.Bytes) []chain.Bytes {
	size := 0
	for count, entry := range entries {
		if size += len(entry); size > chain.MaxPacketBytes || count == chain.MaxPacketEntries {
			return entries[:count]
		}
	}
	return entries
}

// A backlog is what a receiver lacks. Entries is as much of it as fits one packet.
type backlog struct {
	source  Source
	place   *Place
	newest  *chain.CertifiedHeader
	entries []chain.Bytes
}

// reaches reports whether the entries go as far as the log under header.
func (b *backlog) reaches(header *chain.CertifiedHeader) bool {
	return header.Header.Log.Length <= b.place.Log.Length+uint64(len(b.entries))
}

func (b *backlog) upTo(header *chain.CertifiedHeader) (*chain.Packet, error) {
	if !b.reaches(header) || header.Header.Log.Length < b.place.Log.Length {
		return nil, fmt.Errorf("the source's header %d does not agree with its log", header.Header.Height)
	}
	count := header.Header.Log.Length - b.place.Log.Length
	return &chain.Packet{CertifiedHeader: *header, After: b.place.Log, Entries: b.entries[:count]}, nil
}

// updates returns the whole backlog if the consumer could trust it, and otherwise halves the step.
// A step of one update always holds, because the set that the consumer trusts signed its block.
func (b *backlog) updates(ctx context.Context) (*chain.Packet, error) {
	if b.place.Trusted == nil {
		return nil, errors.New("the consumer does not say which set it trusts")
	}
	err := light.ErrTooFar
	var packet *chain.Packet
	if b.reaches(b.newest) {
		packet, err = b.trustworthy(b.newest)
	}
	for count := len(b.entries); count > 0 && errors.Is(err, light.ErrTooFar); count /= 2 {
		var header *chain.CertifiedHeader
		if header, err = b.headerOf(ctx, b.entries[count-1]); err == nil {
			packet, err = b.trustworthy(header)
		}
	}
	return packet, err
}

func (b *backlog) headerOf(ctx context.Context, entry []byte) (*chain.CertifiedHeader, error) {
	update, err := codec.DecodeShared[chain.Update](entry)
	if err != nil {
		return nil, fmt.Errorf("an update from the source has a %w", err)
	}
	return b.source.Header(ctx, update.Height)
}

func (b *backlog) trustworthy(header *chain.CertifiedHeader) (*chain.Packet, error) {
	packet, err := b.upTo(header)
	if err != nil {
		return nil, err
	}
	if _, _, err := light.VerifyUpdates(header.Header.Network, b.place.Log, b.place.Trusted, packet); err != nil {
		return nil, fmt.Errorf("the packet of provider block %d: %w", header.Header.Height, err)
	}
	return packet, nil
}

// outbox returns the packet of the newest header whose outbox fits. The provider knows every set, so
// trust is no limit; but reports do not name their block, so that header has to be searched for.
func (b *backlog) outbox(ctx context.Context) (*chain.Packet, error) {
	if b.reaches(b.newest) {
		return b.upTo(b.newest)
	}
	var best *chain.CertifiedHeader
	for low, high := b.place.Height, b.newest.Header.Height; high-low > 1; {
		middle := low + (high-low)/2
		header, err := b.source.Header(ctx, middle)
		if err != nil {
			return nil, fmt.Errorf("reading header %d: %w", middle, err)
		}
		if b.reaches(header) {
			low, best = middle, header
		} else {
			high = middle
		}
	}
	if best == nil {
		return nil, fmt.Errorf("the reports of block %d do not fit a packet", b.place.Height+1)
	}
	return b.upTo(best)
}
