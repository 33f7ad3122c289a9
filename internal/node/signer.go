package node

import (
	"io"

	"harbor/chain"
	"harbor/internal/p2p/peer"
	"harbor/internal/signer"
)

// A Signer signs for a validator's node, which holds no key itself.
type Signer interface {
	signer.Session
	io.Closer
}

func (n *Node) openSigner() error {
	if n.config.OpenSigner == nil {
		return nil
	}
	opened, err := n.config.OpenSigner(n.isRetired)
	if err != nil {
		return err
	}
	n.signer = opened
	reply, err := signer.Ask(opened, &signer.Request{Recall: &signer.Recall{}})
	if err != nil {
		return err
	}
	n.config.keys, n.signedAfter = reply.Keys, max(reply.Memory.Position.Height, 1)-1
	if closed := reply.Memory.Closed; closed != nil {
		n.signedAfter = max(n.signedAfter, closed.Height)
	}
	return nil
}

func (n *Node) closeSigner() error {
	if n.signer == nil {
		return nil
	}
	return n.signer.Close()
}

func (n *Node) vouch(id peer.ID) ([]chain.Endorsement, error) {
	return n.askEachKey(&signer.Request{Link: &signer.Link{ID: id}})
}

func (n *Node) endorse(description string) ([]chain.Endorsement, error) {
	return n.askEachKey(&signer.Request{Describe: &signer.Describe{Text: description}})
}

func (n *Node) askEachKey(request *signer.Request) (endorsements []chain.Endorsement, _ error) {
	if n.signer == nil {
		return nil, nil
	}
	reply, err := signer.Ask(n.signer, request)
	if err != nil {
		return nil, err
	}
	for i := range min(len(reply.Keys), len(reply.Signatures)) {
		endorsements = append(endorsements, chain.Endorsement{Key: reply.Keys[i], Signature: reply.Signatures[i]})
	}
	return endorsements, nil
}
