package fault

import (
	"context"
	"slices"
	"time"

	"harbor/chain"
	"harbor/internal/lab/netview"
	"harbor/internal/p2p/peer"
	"harbor/internal/p2p/wire"
	"harbor/internal/sleep"
)

// repeatBacklog is how many bytes a repeater keeps waiting on each link, so that none is ever idle.
const repeatBacklog = 1 << 20

// forwardsOf returns the messages that ask a validator to adopt transactions and, for a sender with a
// seat, those that offer them for its block too.
func forwardsOf(txs [][]byte, seated bool) (messages [][]byte) {
	for some := range slices.Chunk(txs, wire.MaxForwardTxs) {
		messages = append(messages, wire.Encode(&wire.Message{Forward: &wire.Forward{Txs: some, Adopt: true}}))
		if seated {
			messages = append(messages, wire.Encode(&wire.Message{Forward: &wire.Forward{Txs: some}}))
		}
	}
	return messages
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

	linked, copies := map[peer.ID]bool{}, forwardsOf(txs, validator != "")
	for sleep.For(ctx, time.Millisecond) {
		if len(links) > 0 {
			linked[<-links] = true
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
