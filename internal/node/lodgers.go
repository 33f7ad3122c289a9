package node

import "harbor/chain"

// A Lodger is the node of a retired ledger whose ports a newer one has taken. It listens at these addresses, which
// only its own host can reach, and the newer ledger's node passes on its calls and its peers.
type Lodger struct {
	API  string `json:"api"`
	Peer string `json:"peer"`
}

// Lodge replaces the node's lodgers.
func (n *Node) Lodge(lodgers map[chain.LedgerID]Lodger) {
	n.lodgers.Store(&lodgers)
	addresses := map[chain.LedgerID]string{}
	for id, lodger := range lodgers {
		addresses[id] = lodger.Peer
	}
	n.mesh.Lodge(addresses)
}

func (n *Node) lodgerAPI(id chain.LedgerID) string {
	if lodgers := n.lodgers.Load(); lodgers != nil {
		return (*lodgers)[id].API
	}
	return ""
}
