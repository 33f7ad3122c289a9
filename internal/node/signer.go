package node

import "harbor/chain"

func (n *Node) endorse(description string) ([]chain.Endorsement, error) {
	return chain.Endorse(chain.DescriptionDigest(n.config.Genesis.Domain, description), n.config.Keys...), nil
}
