package light

import (
	"errors"
	"fmt"

	"harbor/chain"
	"harbor/codec"
)

const (
	// MilestoneEvery is how many blocks lie between the headers whose hashes a ledger's state keeps.
	MilestoneEvery = 1024
	// MaxAncestors is the most headers that one page of ancestors holds.
	MaxAncestors = 512
)

// A Link is a height and the hash that its header is proven to have. At height 0 it is the genesis's.
type Link struct {
	Height uint64
	Hash   chain.Hash
}

// LinkOf returns the link of a header that is believed.
func LinkOf(header *chain.Header) Link { return Link{header.Height, header.Hash()} }

// Parent returns the link below a header that is believed.
func Parent(header *chain.Header) Link { return Link{header.Height - 1, header.Parent} }

// Descend checks a page of encoded headers, which starts with the link's own and goes down from it.
// It takes no signature, so it does not matter who signed them, or what those keys sign today.
func (l Link) Descend(page [][]byte) ([]chain.Header, error) {
	if len(page) == 0 || len(page) > MaxAncestors {
		return nil, fmt.Errorf("a page holds from 1 to %d ancestors, not %d", MaxAncestors, len(page))
	}
	headers := make([]chain.Header, len(page))
	for i, encoded := range page {
		header := &headers[i]
		if err := codec.DecodeInto(encoded, header); err != nil {
			return nil, err
		}
		if l.Height == 0 || LinkOf(header) != l {
			return nil, errors.New("a header is not the parent of the one above it")
		}
		l = Parent(header)
	}
	return headers, nil
}

// EncodeAncestors makes the page that Descend reads.
func EncodeAncestors(headers []chain.Header) [][]byte {
	page := make([][]byte, len(headers))
	for i := range headers {
		page[i] = codec.Encode(&headers[i])
	}
	return page
}
