package blockstore

import (
	"fmt"
	"io"
	"slices"

	"harbor/codec"
)

// The parts of a block's frame. A packed block has its accounts in partResults, and all else in partBody.
const (
	partHeader = iota
	partFingerprints
	partResults
	partBody
	// partPlacement is the second and last part of a block that was a candidate first.
	partPlacement = 1
)

// check refuses a record that could not be read back.
func (r *Record) check() error {
	header := &r.Header
	switch {
	case header.Height == 0 || header.Height > maxHeight:
		return fmt.Errorf("no block has the height %d", header.Height)
	case r.Signers == nil || r.Signers.Hash() != header.Signers:
		return fmt.Errorf("block %d comes without the validator set that its header names", header.Height)
	case len(r.Results) != int(header.TxCount)+1:
		return fmt.Errorf("block %d has %d results for %d transactions", header.Height, len(r.Results), header.TxCount)
	case slices.ContainsFunc(r.Results[:header.TxCount], func(result []byte) bool { return len(result) < idBytes }):
		return fmt.Errorf("a result of block %d lacks its transaction's id", header.Height)
	}
	return nil
}

// addBlock appends the frames of a final block, less what the file holds of it. A draft that is nil is made here.
func (b *batch) addBlock(r *Record, d *Draft, held staged, parent lender) frame {
	certified := func(out []byte) []byte { return codec.Append(out, &r.CertifiedHeader) }
	if held.Header != r.Header {
		if d == nil || !d.IsOf(&r.Header) {
			d = draftOf(r)
		}
		if len(d.pieces) == 0 {
			return b.addContents(kindBlock, certified, d, parent)
		}
		held = b.addCandidate(d, nil, parent)
	}
	return b.add(kindBlock, certified, func(out []byte) []byte { return codec.Append(out, new(held.placement())) })
}

// readValue reads and decodes a part.
func readValue[T any](file io.ReaderAt, at extent) (*T, error) {
	part, err := readPart(file, nil, at)
	if err != nil {
		return nil, err
	}
	value := new(T)
	if codec.DecodeInto(part, value) != nil {
		return nil, errDamaged
	}
	return value, nil
}
