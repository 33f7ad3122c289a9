package fault

import (
	"context"
	"time"

	"harbor/chain"
	"harbor/internal/lab/netview"
	"harbor/internal/p2p/peer"
	"harbor/internal/p2p/wire"
	"harbor/internal/sleep"
)

// repeatBacklog is how many bytes a repeater keeps waiting on each link, so that none is ever idle.
const repeatBacklog = 1 << 20

// forwardOf is the message that hands transactions to a position's leader, or with the zero position to any validator.
func forwardOf(position chain.Position, txs [][]byte) []byte {
	return wire.Encode(&wire.Message{Forward: &wire.Forward{Position: position, Txs: txs}})
}

// RepeatForward sends one forward of transactions to a ledger's other validators again and again, as
// fast as they read, until ctx ends. It speaks with a validator's key, or without a name as a follower
// that has none. It returns how many copies it sent.
func (d *Devnet) RepeatForward(ctx context.Context, validator string, ledger netview.Ledger, txs [][]byte) (sent int, err error) {
	var keys []chain.PrivateKey
	if validator != "" {
		if keys, err = d.signingKeys(validator); err != nil {
			return 0, err
		}
	}
	header, err := ledger.Header(ctx, 0)
	if err != nil {
		return 0, err
	}
	peers := peersOf(header.Signers, ledger, validator)
	links := make(listener, len(peers))
	mesh, err := linkTo(peers, ledger.Domain(), keys, links)
	if err != nil {
		return 0, err
	}
	defer mesh.Close()

	linked, copies, polled := map[peer.ID]bool{}, [][]byte{forwardOf(chain.Position{}, txs)}, time.Time{}
	for sleep.For(ctx, time.Millisecond) {
		if len(links) > 0 {
			linked[<-links] = true
		}
		// A validator may also offer straight to the next block's leader. A failed look leaves the last position.
		if validator != "" && time.Since(polled) > 200*time.Millisecond {
			if header, err := ledger.Header(ctx, 0); err == nil {
				copies = append(copies[:1], forwardOf(chain.Position{Height: header.Header.Height + 1}, txs))
			}
			polled = time.Now()
		}
		for id := range linked {
			if mesh.RoundTrip(id) > 0 && mesh.Queued(id) < repeatBacklog {
				for _, message := range copies {
					mesh.SendBulk(id, message)
				}
				sent += len(copies)
			}
		}
	}
	return sent, nil
}
