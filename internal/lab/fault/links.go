package fault

import (
	"harbor/chain"
	"harbor/internal/lab/netview"
	"harbor/internal/p2p/peer"
	"harbor/internal/p2p/wire"
)

// peersOf lists a set's nodes, but for one validator's own. That would take a link with its key for a
// twin and stop signing, which is another fault.
func peersOf(set *chain.Set, ledger netview.Ledger, validator string) (peers []peer.Target) {
	for _, other := range set.Members() {
		if address, ok := chain.SlotAddress(other.Address, ledger.Record.Slot); ok && other.Name != validator {
			peers = append(peers, peer.Target{Key: other.Key, Address: address})
		}
	}
	return peers
}

// linkTo starts a mesh that proves some keys, and keeps dialling peers.
func linkTo(peers []peer.Target, domain chain.Domain, keys []chain.PrivateKey, links listener) (*peer.Mesh, error) {
	mesh, err := peer.Start(peer.Config{Domain: domain, Vouch: peer.VouchWith(domain, keys...), MaxMessage: wire.MaxMessageBytes, Handler: links})
	if err != nil {
		return nil, err
	}
	known := make([]chain.PublicKey, len(peers))
	for i, target := range peers {
		known[i] = target.Key
	}
	mesh.Know(known)
	mesh.Want(peers)
	return mesh, nil
}

// A listener passes on new links, and ignores all that peers say.
type listener chan peer.ID

func (l listener) Linked(id peer.ID, _ []chain.PublicKey) {
	select {
	case l <- id:
	default:
	}
}

func (listener) Unlinked(peer.ID) {}

func (listener) Receive(peer.ID, []byte) error { return nil }
