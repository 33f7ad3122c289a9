package signer

import "harbor/chain"

// Unopened is the session of a signer whose record cannot be used. It answers only Recall, so that a node gets as far as
// opening its disk, where it prunes. Every other request fails with Cause, so the node makes no link and signs nothing.
type Unopened struct {
	Keys  []chain.PublicKey
	Cause error
}

// Do implements Session.
func (u Unopened) Do(request *Request) (*Reply, error) {
	if request.Recall == nil {
		return nil, u.Cause
	}
	return &Reply{Keys: u.Keys, Memory: &Memory{Position: chain.Position{Height: 1}, Lost: true}}, nil
}

// Status is blank, since nothing is known of the record.
func (Unopened) Status() Status { return blank().Status }

// Close has nothing to do.
func (Unopened) Close() error { return nil }
