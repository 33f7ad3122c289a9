package audit

import (
	"errors"
	"fmt"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/chain"
	"harbor/codec"
)

// A block is a final block, decoded.
type block struct {
	chain.Header
	hash        chain.Hash
	certificate chain.Certificate
	attendance  *chain.Certificate
	deliveries  []chain.Delivery
	txs         []*chain.Tx
	// moves counts its marks of a move to newer rules, and rules is the version that it ran under.
	moves, rules uint32
	// turn is one more than the number of full blocks below it.
	turn uint64
	// results has one for each transaction, and last the block's own.
	results []chain.Result
}

// ownEvents are those that no transaction caused.
func (b *block) ownEvents() []chain.Event { return b.results[len(b.txs)].Events }

// count returns how many of them have a kind.
func (b *block) count(kind string) (n int) {
	for _, event := range b.ownEvents() {
		if event.Kind == kind {
			n++
		}
	}
	return n
}

// packets returns the block's packets in order.
func (b *block) packets() (packets []*chain.Packet) {
	for _, delivery := range b.deliveries {
		if delivery.Packet != nil {
			packets = append(packets, delivery.Packet)
		}
	}
	return packets
}

// decodeBlock refuses content that is not what the block's header commits to.
func decodeBlock(message *harborv1.EncodedBlock) (*block, error) {
	certified, err := api.ParseCertifiedHeader(message.Block)
	if err != nil {
		return nil, err
	}
	b := &block{Header: certified.Header, hash: certified.Header.Hash(), certificate: certified.Certificate}
	if chain.HashBody(message.Body) != b.Body {
		return nil, errors.New("the body is not the one that the header names")
	}
	body, err := chain.DecodeBody(message.Body)
	if err != nil {
		return nil, err
	}
	if len(body.Txs) != int(b.TxCount) || len(message.Results) != len(body.Txs)+1 || chain.NewResultTree(message.Results).Root() != b.Results {
		return nil, errors.New("the results are not the ones that the header names")
	}
	b.attendance, b.deliveries = body.Attendance, body.Relayed()
	b.moves = body.Moves()
	b.results = make([]chain.Result, len(message.Results))
	for i, encoded := range message.Results {
		if err := codec.DecodeInto(encoded, &b.results[i]); err != nil {
			return nil, fmt.Errorf("result %d: %w", i, err)
		}
	}
	if b.txs, err = chain.ParseTxs(b.Network, body.Txs); err != nil {
		return nil, err
	}
	for i, tx := range b.txs {
		if tx.ID != b.results[i].Tx {
			return nil, fmt.Errorf("result %d is not that of transaction %d", i, i)
		}
	}
	return b, nil
}
