package ledger

import (
	"slices"

	"harbor/app"
	"harbor/chain"
)

// Trim returns a delivery that TryDelivery has accepted, without the entries and the parts of its proof that
// this ledger would not read. A delivery pays no fee, so a block must not keep its padding.
func (m *Machine) Trim(delivery *chain.Delivery) *chain.Delivery {
	if delivery.Packet == nil {
		return delivery
	}
	head, version := m.PinHead()
	defer version.Release()
	v := app.NewUnmeteredView(version, m.rules.Role.Namespace(), head.Moment())
	log, proof := delivery.Packet.SplitTransfers()
	trimmed := *log
	if inbox, reads := m.rules.Role.Inbox(v, log.Header.Ledger); reads && log.After.Length < inbox.Log.Length && inbox.Log.Length <= log.Header.Log.Length {
		trimmed.After, trimmed.Entries = inbox.Log, log.Entries[inbox.Log.Length-log.After.Length:]
	}
	if proof != nil {
		trimmed.Entries = slices.Concat(trimmed.Entries, []chain.Bytes{m.rules.Role.NarrowProof(v, &log.Header, proof)})
	}
	return &chain.Delivery{Packet: &trimmed}
}
