package supervisor

import (
	"maps"
	"net"

	"harbor/chain"
	"harbor/internal/node"
)

// A lodging is where a retired ledger's node listens once a newer ledger has its slot. See node.Lodger.
type lodging struct{ peer, api Endpoint }

// findLodging returns bases at which a slot's ports are free now. A node that finds one taken is started again on others.
func findLodging(slot uint8) (*lodging, error) {
	const loopback = "127.0.0.1"
	found := new(lodging)
	for _, base := range []*Endpoint{&found.peer, &found.api} {
		probe, err := net.Listen("tcp", loopback+":0")
		if err != nil {
			return nil, err
		}
		defer func() { _ = probe.Close() }() // Nothing was accepted.
		*base = Endpoint{loopback, uint16(probe.Addr().(*net.TCPAddr).Port) - uint16(slot)}
	}
	return found, nil
}

func (at *lodging) apply(from *setup) *setup {
	config := *from.config
	config.PeerListen, config.APIListen = at.peer, at.api
	return &setup{&config, from.installed}
}

func (l *ledger) isLodger() bool { return l.lodging.Load() != nil }

// introduceLodgers tells the node that has each slot where the retired ones run that had it before.
func (f *fleet) introduceLodgers() {
	f.mu.Lock()
	defer f.mu.Unlock()
	bySlot := map[uint8]map[chain.LedgerID]node.Lodger{}
	for _, l := range f.ledgers {
		if at, slot := l.lodging.Load(), l.genesis.Slot; at != nil && l.state().process != nil {
			if bySlot[slot] == nil {
				bySlot[slot] = map[chain.LedgerID]node.Lodger{}
			}
			bySlot[slot][l.genesis.Ledger] = node.Lodger{API: at.api.At(slot), Peer: at.peer.At(slot)}
		}
	}
	for _, l := range f.ledgers {
		if p := l.state().process; p != nil && !l.isLodger() {
			p.tellLodgers(bySlot[l.genesis.Slot])
		}
	}
}

func (p *process) tellLodgers(lodgers map[chain.LedgerID]node.Lodger) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !maps.Equal(p.want.Lodgers, lodgers) {
		p.want.Lodgers = lodgers
		p.unsent.Ring()
	}
}
