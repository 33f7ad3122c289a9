package blockstore

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"harbor/chain"
	"harbor/codec"
)

// The parts of a block's frame.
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
	case slices.ContainsFunc(r.Results[:header.TxCount], func(result []byte) bool { return len(result) < len(chain.TxID{}) }):
		return fmt.Errorf("a result of block %d lacks its transaction's id", header.Height)
	}
	return nil
}

func (b *batch) addBlock(r *Record, parent lender) frame {
	return b.add(kindBlock,
		func(out []byte) []byte { return codec.Append(out, &r.CertifiedHeader) },
		func(out []byte) []byte { return appendFingerprints(out, r.Results[:r.Header.TxCount]) },
		func(out []byte) []byte { return codec.Append(out, &r.Results) },
		func(out []byte) []byte { return parent.appendBody(out, r.Body) },
	)
}

func (b *batch) addSet(set *chain.Set) frame {
	return b.add(kindSet, func(out []byte) []byte { return append(out, set.Encode()...) })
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

func readSet(file io.ReaderAt, f frame) (*chain.Set, error) {
	part, err := readPart(file, nil, f.part(0))
	if err != nil {
		return nil, err
	}
	set, err := chain.DecodeSet(part)
	if err != nil {
		return nil, errDamaged
	}
	return set, nil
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
