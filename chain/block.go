package chain

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"slices"

	"harbor/codec"
	"harbor/internal/shorthash"
)

// A Header commits to a block and to everything that executing it gave.
type Header struct {
	Version uint8 `json:"version"`
	Domain
	Height uint64 `json:"height"`
	Time   Time   `json:"time"`
	// Parent is the hash of the previous header, or of the genesis.
	Parent Hash `json:"parent"`
	// Leader is the validator that built the block and receives its fees.
	Leader  string `json:"leader" max:"32"`
	Body    Hash   `json:"body"`
	TxCount uint32 `json:"tx_count"`
	// Results is the Merkle root of one result for each transaction, and last the block's own.
	Results Hash `json:"results"`
	State   Hash `json:"state"`
	// Signers is the set that certifies this block. It is made from the stake after provider block
	// ProviderHeight, and that is the stake on which an offence at this height is charged. On the
	// provider, ProviderHeight is Height−1.
	Signers        Hash   `json:"signers"`
	ProviderHeight uint64 `json:"provider_height"`
	// NextSigners and NextProviderHeight say the same of the next block.
	NextSigners        Hash   `json:"next_signers"`
	NextProviderHeight uint64 `json:"next_provider_height"`
	// MaturedThrough is the provider height up to which a consumer has no more use for old stake.
	// On the provider it is the horizon.
	MaturedThrough uint64 `json:"matured_through"`
	// Log is the end of the provider's update log, or of a consumer's outbox.
	Log LogEnd `json:"log"`
}

// Hash returns the block's hash, which does not depend on the round.
func (h *Header) Hash() Hash { return hashOf("header", h) }

// CommitsTo reports whether encoded results are all of the block's, in order.
func (h *Header) CommitsTo(results [][]byte) bool {
	return len(results) == int(h.TxCount)+1 && NewResultTree(results).Root() == h.Results
}

// A Body is a block's content.
type Body struct {
	// Attendance is a commit certificate of the last full block, with every signature that the leader got.
	// The first block and quick blocks have none.
	Attendance *Certificate
	Deliveries []Delivery `max:"64"`
	Txs        [][]byte   `max:"393216"`
}

// Encode returns the body's bytes.
func (b *Body) Encode() []byte {
	size := 0
	for _, tx := range b.Txs {
		size += len(tx) + 2
	}
	growing := NewGrowingBody(b.Attendance, b.Deliveries, size)
	for _, tx := range b.Txs {
		growing.Add(tx)
	}
	return growing.Bytes()
}

// A GrowingBody is the bytes of a body that takes one transaction at a time.
type GrowingBody struct {
	// The number of transactions comes between front and them, and its length is not known until the end.
	// So space opens with a gap, which Bytes fills from the right.
	front, space []byte
	gap          int
	txs          uint64
}

// NewGrowingBody starts a body, with room for about so many bytes of transactions.
func NewGrowingBody(attendance *Certificate, deliveries []Delivery, expected int) *GrowingBody {
	empty := codec.Encode(&Body{Attendance: attendance, Deliveries: deliveries})
	gap := len(empty) + binary.MaxVarintLen32
	return &GrowingBody{front: empty[:len(empty)-1], space: make([]byte, gap, gap+expected), gap: gap}
}

var bytesCodec = codec.For[[]byte]()

// Add takes the next transaction.
func (g *GrowingBody) Add(tx []byte) {
	if needed := len(tx) + 2; cap(g.space)-len(g.space) < needed {
		// Left to itself, append would grow a large slice by a quarter, and so copy it five times over.
		g.space = slices.Grow(g.space, len(g.space)+needed)
	}
	g.space, g.txs = bytesCodec.Append(g.space, &tx), g.txs+1
}

// Bytes returns the body's encoding. No more may be added.
func (g *GrowingBody) Bytes() []byte {
	front := binary.AppendUvarint(g.front, g.txs)
	body := g.space[g.gap-len(front):]
	copy(body, front)
	return body
}

// DecodeBody reads a body, which keeps raw.
func DecodeBody(raw []byte) (*Body, error) {
	if len(raw) > MaxBodyBytes {
		return nil, fmt.Errorf("the body has %d bytes, over the limit of %d", len(raw), MaxBodyBytes)
	}
	body := new(Body)
	if err := codec.DecodeInto(raw, body); err != nil {
		return nil, err
	}
	return body, nil
}

// TxsOffset returns where txs start in a body's bytes, counting the length before each. They must be
// the body's last transactions, or all of them.
func TxsOffset(body []byte, txs [][]byte) int {
	// Transactions come last in a body, so the place is counted from its end.
	offset := len(body)
	for _, tx := range txs {
		// A length takes a byte for every seven bits, and one at least.
		offset -= len(tx) + (bits.Len(uint(len(tx))|1)+6)/7
	}
	return offset
}

// HashBody returns what a header calls a body's bytes.
func HashBody(raw []byte) Hash { return shorthash.SumAfter(labelled("body"), raw) }

// A Block is a header and its body's bytes.
type Block struct {
	Header Header
	Body   []byte
}

// A CertifiedHeader is a header with the commit certificate that makes it final.
type CertifiedHeader struct {
	Header      Header      `json:"header"`
	Certificate Certificate `json:"certificate"`
}

// Verify checks that the header belongs to domain, names set as its signers, and was committed by
// a quorum of them. Whether set deserves trust is the caller's question; package light answers it.
func (c *CertifiedHeader) Verify(domain Domain, set *Set) error {
	switch {
	case c.Header.Version != FormatVersion:
		return fmt.Errorf("the header has format version %d, not %d", c.Header.Version, FormatVersion)
	case c.Header.Domain != domain:
		return errors.New("the header belongs to another ledger or network")
	case c.Header.Signers != set.Hash():
		return errors.New("the header names another validator set")
	case c.Certificate.Kind != KindCommit || c.Certificate.Height != c.Header.Height ||
		c.Certificate.Block != c.Header.Hash():
		return errors.New("the certificate does not commit this header")
	}
	return c.Certificate.Verify(domain, set)
}
