package wire

import (
	"harbor/chain"
	"harbor/codec"
)

// Contents are what one part of a block holds. The block is what the ledger makes of its opening and
// of all its parts' transactions in order, leaving out whatever is not valid.
type Contents struct {
	// Opening is in one part of each block. It need not be the first.
	Opening *Opening
	Txs     [][]byte `max:"131072"`
}

// An Opening is all that must be known before a block's first transaction can run.
type Opening struct {
	Time       chain.Time
	Rules      uint32
	Attendance *chain.Certificate
	Deliveries []chain.Delivery `max:"64"`
}

// Encode returns a part's bytes.
func (c *Contents) Encode() []byte { return codec.Encode(c) }

// DecodeContents reads a part, which keeps raw.
func DecodeContents(raw []byte) (*Contents, error) {
	c := new(Contents)
	if err := codec.DecodeInto(raw, c); err != nil {
		return nil, err
	}
	return c, nil
}
