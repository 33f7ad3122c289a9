package relay

import (
	"context"
	"slices"

	"harbor/chain"
	"harbor/internal/crosschain/transfer"
)

// confirmEvery is how many transfers may wait for their confirmation before that alone is worth a packet to a consumer.
// Fewer are worth one after longestHeartbeat. The provider is told at once, since only that makes an arrival final.
const confirmEvery = 1024

// offerFor returns what the source has for a receiver, or the zero Offer if that is nothing new. A source
// that cannot say has nothing, since no trouble with transfers may hold up its log.
func offerFor(ctx context.Context, source Source, place *transfer.Place) transfer.Offer {
	if place == nil {
		return transfer.Offer{}
	}
	offer, err := source.Transfers(ctx, *place)
	if err != nil || offer.Sent <= place.Received && offer.Received <= place.Confirmed && !place.AwaitsProof {
		return transfer.Offer{}
	}
	return offer
}

func (p *Place) wantsTransfers(offer *transfer.Offer, header *chain.Header) bool {
	if offer.Proof == nil || header.Height < p.Height || header.Log.Length < p.Log.Length {
		return false
	}
	// Before version 4 of the rules only the provider takes a header twice.
	if header.Height == p.Height && header.Ledger == chain.ProviderID && p.Transfers.Rules < chain.StrictRules {
		return false
	}
	if offer.Sent > p.Transfers.Received || offer.Received >= p.Transfers.Confirmed+confirmEvery {
		return true
	}
	isUrgent := p.Transfers.AwaitsProof || header.Ledger != chain.ProviderID
	return header.Height > p.Height && (isUrgent || max(header.Time, p.Now).Since(p.Time) >= longestHeartbeat)
}

// attach adds a proof of transfers to a packet, unless its log leaves no room.
func attach(packet *chain.Packet, proof []byte) {
	if entries := append(slices.Clip(packet.Entries), proof); len(proof) > 0 && len(fitPacket(entries)) == len(entries) {
		packet.Entries = entries
	}
}
