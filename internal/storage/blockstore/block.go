package blockstore

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"harbor/chain"
	"harbor/codec"
)

// The parts of a block's frame. A packed block has its accounts in partResults, and all else in partBody.
const (
	partHeader = iota
	partFingerprints
	partResults
	partBody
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

func (b *batch) addBlock(r *Record, parent lender, p *packer) frame {
	appendResults, body := func(out []byte) []byte { return codec.Append(out, &r.Results) }, r.Body
	if p.pack(r) {
		appendResults, body = func(out []byte) []byte { return codec.Append(out, &p.accounts) }, p.out
	}
	return b.add(kindBlock,
		func(out []byte) []byte { return codec.Append(out, &r.CertifiedHeader) },
		func(out []byte) []byte { return appendFingerprints(out, r.Results[:r.Header.TxCount]) },
		appendResults,
		func(out []byte) []byte { return parent.appendBody(out, body) },
	)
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

// fingerprintBytes is how much of each transaction's id is kept apart from the results.
const fingerprintBytes = 4

// fingerprintOf takes the end of an id, which is part of a digest.
func fingerprintOf(id chain.TxID) uint32 {
	return binary.BigEndian.Uint32(id[len(id)-fingerprintBytes:])
}

// appendFingerprints writes the fingerprints in order of value, for a binary search.
func appendFingerprints(out []byte, results [][]byte) []byte {
	fingerprints := make([]uint32, len(results))
	for i, result := range results {
		fingerprints[i] = fingerprintOf(chain.TxID(result))
	}
	slices.Sort(fingerprints)
	for _, fingerprint := range fingerprints {
		out = binary.BigEndian.AppendUint32(out, fingerprint)
	}
	return out
}
