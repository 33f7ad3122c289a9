package wire

import (
	"harbor/chain"
	"harbor/codec"
	"harbor/internal/p2p/compact"
)

// A sentBody is a whole block's body on its way to a node that is behind. It refers to no other block,
// since the sender would have to read them all.
type sentBody struct {
	Attendance *chain.Certificate
	Deliveries []chain.Delivery `max:"64"`
	Txs        []byte
}

// CompactBody returns a body in the form in which it is sent, or nil if it is no body.
func CompactBody(raw []byte) []byte {
	body, err := chain.DecodeBody(raw)
	if err != nil {
		return nil
	}
	return codec.Encode(&sentBody{body.Attendance, body.Deliveries, compact.Encode(body.Txs, nil)})
}

// ExpandBody rebuilds the body that a header names, or reports that sent does not stand for it.
func ExpandBody(sent []byte, header *chain.Header) (raw []byte, fits bool) {
	var body sentBody
	if codec.DecodeInto(sent, &body) != nil {
		return nil, false
	}
	txs, err := compact.Decode(body.Txs, nil)
	if err != nil {
		return nil, false
	}
	raw = (&chain.Body{Attendance: body.Attendance, Deliveries: body.Deliveries, Txs: txs}).Encode()
	return raw, chain.HashBody(raw) == header.Body
}

// NewCandidate returns the message that carries a block.
func NewCandidate(header *chain.Header, body []byte) *Message {
	return &Message{Candidate: &Candidate{Header: *header, Body: CompactBody(body)}}
}
