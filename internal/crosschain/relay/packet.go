package relay

import (
	"context"
	"errors"
	"fmt"

	"harbor/chain"
	"harbor/codec"
	"harbor/internal/crosschain/transfer"
	"harbor/internal/ledger"
	"harbor/light"
)

// A packet without entries costs every node of the receiver a certificate check, so one goes only
// this often: 15 times in the shorter of trust_period and maturity_period, and twice a minute at least.
const (
	heartbeatsPerPeriod = 15
	longestHeartbeat    = 30 * chain.Second
	// The pause grows by as much again for so many signatures, which shows only under short periods.
	// The largest set still has two heartbeats a period. Acknowledgements give way sooner, since the
	// provider checks every consumer's.
	heartbeatSignatures       = 48
	acknowledgementSignatures = 20
)

// A Source is a ledger whose log is to be carried.
type Source interface {
	// Header returns the certified header at a height, or at 0 the newest.
	Header(ctx context.Context, height uint64) (*chain.CertifiedHeader, error)
	// Entries returns log entries in order, from the one that follows the first `after`.
	Entries(ctx context.Context, after uint64) ([]chain.Bytes, error)
	// Transfers proves the newest state's transfers for a receiver, from where that stands.
	Transfers(ctx context.Context, to transfer.Place) (transfer.Offer, error)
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
	// Transfers is nil unless the receiver's rules have them.
	Transfers *transfer.Place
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
// and transfers are always due; heartbeats and bare acknowledgements only now and then.
func NextPacket(ctx context.Context, source Source, place *Place) (*chain.Packet, error) {
	offer := offerFor(ctx, source, place.Transfers)
	newest, err := source.Header(ctx, offer.Height)
	if err != nil {
		return nil, fmt.Errorf("reading the newest header: %w", err)
	}
	if !place.wants(newest) && !place.wantsTransfers(&offer, &newest.Header) {
		return nil, nil
	}
	packet, err := packetToward(ctx, source, place, newest)
	if packet != nil && packet.Header.Height == offer.Height {
		attach(packet, offer.Proof)
	}
	return packet, err
}

func packetToward(ctx context.Context, source Source, place *Place, newest *chain.CertifiedHeader) (*chain.Packet, error) {
	if newest.Header.Ledger == chain.ProviderID && newest.Header.Height == place.Height {
		// It goes again for its transfers alone, and its updates are applied.
		return &chain.Packet{CertifiedHeader: *newest, After: place.Log}, nil
	}
	b := backlog{source: source, place: place}
	if missing := newest.Header.Log.Length - place.Log.Length; missing > 0 {
		entries, err := source.Entries(ctx, place.Log.Length)
		if err != nil {
			return nil, fmt.Errorf("reading the log after entry %d: %w", place.Log.Length, err)
		}
		if b.entries = fitPacket(entries[:min(uint64(len(entries)), missing)]); len(b.entries) == 0 {
			return nil, fmt.Errorf("the source does not have entry %d of its log", place.Log.Length+1)
		}
	}
	if packet, err := b.upTo(newest); !isTooAmbitious(err) {
		return packet, err
	}
	if newest.Header.Ledger == chain.ProviderID {
		// A step of one update always holds, because the set that the consumer trusts signed its block.
		return b.longestStep(ctx, 0, uint64(len(b.entries))+1, b.updateHeight)
	}
	// Reports do not name their block, so every height is a candidate.
	return b.longestStep(ctx, place.Height, newest.Header.Height, func(height uint64) (uint64, error) { return height, nil })
}

func (p *Place) wants(certified *chain.CertifiedHeader) bool {
	header := &certified.Header
	switch {
	case header.Height <= p.Height || header.Log.Length < p.Log.Length:
		return false
	case header.Log.Length > p.Log.Length:
		return true
	}
	// Either ledger may have stopped, so the later of their times is the one that tells the age.
	age := max(header.Time, p.Now).Since(p.Time)
	if header.Ledger != chain.ProviderID && header.MaturedThrough <= p.MaturedThrough {
		// A header with no news matters only if it stays the ledger's last, and so must become its tip.
		age = p.Now.Since(header.Time)
	}
	return age >= p.pause(certified)
}

// pause is how old the receiver's newest header must be before one without entries follows it.
func (p *Place) pause(certified *chain.CertifiedHeader) chain.Duration {
	s := &p.Settings
	// A heartbeat's pause and an acknowledgement's both count against retire_after.
	longest, step := min(longestHeartbeat, s.RetireAfter/8), acknowledgementSignatures
	if certified.Header.Ledger == chain.ProviderID {
		// A clock that is ahead by the whole allowance sees that much less of the lease.
		longest, step = min(longest, (s.TrustPeriod-min(s.TrustPeriod, s.ClockAllowance))/3), heartbeatSignatures
	}
	pause := min(s.TrustPeriod, s.MaturityPeriod) / heartbeatsPerPeriod * chain.Duration(1+len(certified.Certificate.Signatures)/step)
	return min(pause, longest)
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
	entries []chain.Bytes
}

// errTooLong means that a header's log goes further than one packet can.
var errTooLong = errors.New("the entries do not fit one packet")

func isTooAmbitious(err error) bool {
	return errors.Is(err, errTooLong) || errors.Is(err, light.ErrTooFar)
}

// upTo returns the packet that ends at header, if the receiver could take it.
func (b *backlog) upTo(header *chain.CertifiedHeader) (*chain.Packet, error) {
	read := b.place.Log
	if header.Header.Log.Length > read.Length+uint64(len(b.entries)) {
		return nil, errTooLong
	}
	// A provider that has consumed part of a packet is ahead of that consumer's earlier headers.
	count := header.Header.Log.Length - min(read.Length, header.Header.Log.Length)
	packet := &chain.Packet{CertifiedHeader: *header, After: read, Entries: b.entries[:count]}
	if b.place.Trusted != nil {
		if _, _, err := light.VerifyUpdates(header.Header.Network, read, b.place.Trusted, packet); err != nil {
			return nil, fmt.Errorf("the packet of provider block %d: %w", header.Header.Height, err)
		}
	}
	return packet, nil
}

// longestStep bisects for the last of the candidates between low and high, both left out, whose packet
// the receiver could take. Each step costs the receiver a block, so it is worth the search.
func (b *backlog) longestStep(ctx context.Context, low, high uint64, heightOf func(candidate uint64) (uint64, error)) (best *chain.Packet, _ error) {
	for high-low > 1 {
		middle := low + (high-low)/2
		height, err := heightOf(middle)
		if err != nil {
			return nil, err
		}
		header, err := b.source.Header(ctx, height)
		if err != nil {
			return nil, fmt.Errorf("reading header %d: %w", height, err)
		}
		switch packet, err := b.upTo(header); {
		case err == nil:
			low, best = middle, packet
		case isTooAmbitious(err):
			high = middle
		default:
			return nil, err
		}
	}
	if best == nil {
		return nil, errors.New("the receiver could not take even the source's next block")
	}
	return best, nil
}

// updateHeight returns the provider block that made the count-th update of the backlog.
func (b *backlog) updateHeight(count uint64) (uint64, error) {
	update, err := codec.DecodeShared[chain.Update](b.entries[count-1])
	if err != nil {
		return 0, fmt.Errorf("an update from the source has a %w", err)
	}
	return update.Height, nil
}
