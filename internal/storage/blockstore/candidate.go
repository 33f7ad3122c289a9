package blockstore

import (
	"fmt"
	"io"

	"harbor/chain"
	"harbor/codec"
	"harbor/internal/storage/disk"
)

// A validator must have a block on its disk before it votes for it (rule C6), and again once it is
// final. So that it is written only once, the next block may enter its segment early, in three steps:
//
//	pieces     its transactions as they are run, with no flush
//	candidate  the rest, with the vote that is about to be signed; this is the vote's one flush
//	block      its certificate, and where the rest lies
//
// Readers see nothing until the third. What never becomes final stays as dead bytes, so each height
// takes the pieces of one block and one candidate at most.

// A placement says where the contents of a block lie.
type placement struct {
	// Frame has the fingerprints, the results and the body, less what is in Pieces.
	Frame  frame
	Pieces []frame `max:"256"`
}

const mostPieces = 256

// A candidate is the first part of a candidate's frame.
type candidate struct {
	Header chain.Header
	Pieces []frame `max:"256"`
	Note   []byte
}

// A staged is a candidate and its place. The zero value is none.
type staged struct {
	candidate
	frame frame
}

func (c *staged) placement() placement { return placement{c.frame, c.Pieces} }

func (b *batch) addCandidate(d *Draft, note []byte, parent lender) staged {
	c := candidate{d.header, d.pieces, note}
	return staged{c, b.addContents(kindCandidate, func(out []byte) []byte { return codec.Append(out, &c) }, d, parent)}
}

// WriteAhead starts a draft's bytes so far on their way to the disk, if they are many, and does not wait
// for them. The draft must be of the block at height.
func (w *writer) WriteAhead(height uint64, d *Draft) error {
	d.lane.Wait()
	if d.packer == nil || len(d.packer.out)-d.ahead < w.pieceBytes || len(d.pieces) == mostPieces {
		return nil
	}
	w.turn.Lock()
	defer w.turn.Unlock()
	if len(d.pieces) == 0 && height <= w.drafted {
		return nil
	}
	var piece frame
	written, err := w.writeNext(height, disk.StartFlush, func(b *batch, _ lender) {
		piece = b.add(kindPiece, func(out []byte) []byte { return append(out, d.packer.out[d.ahead:]...) })
	})
	if written {
		w.drafted, d.pieces, d.ahead = height, append(d.pieces, piece), len(d.packer.out)
	}
	return err
}

// Stage stores a finished draft that may become the next block, together with a note of the caller's,
// durably and with one flush. It declines a block that is not the next, is not the first to be staged at
// its height, or is so small that writing it twice costs less than keeping two frames for it.
func (w *writer) Stage(d *Draft, note []byte) (stored bool, err error) {
	w.turn.Lock()
	defer w.turn.Unlock()
	if d.header.Height <= w.staged.Header.Height || d.ahead+len(d.front)+len(d.rest) < w.stageFrom {
		return false, nil
	}
	var next staged
	stored, err = w.writeNext(d.header.Height, disk.File.Sync, func(b *batch, parent lender) { next = b.addCandidate(d, note, parent) })
	if stored {
		w.staged = next
	}
	return stored, err
}

// writeNext adds frames to the segment of a height, if that is the one after Last.
func (w *writer) writeNext(height uint64, flush func(disk.File) error, add func(*batch, lender)) (written bool, _ error) {
	if err := w.failure(); err != nil || height != w.Last()+1 {
		return false, err
	}
	w.mutex.Lock()
	seg, err := w.segmentToWrite(height)
	b := batch{bytes: w.buffer[:0]}
	if err == nil {
		if b.offset = seg.index.End; seg.sealed {
			err = w.rename(seg, false)
		}
	}
	w.mutex.Unlock()
	if err != nil {
		return false, w.stopOn(err)
	}
	add(&b, w.lenderTo(seg, height))
	if err := w.writeBatch(seg, &b, flush); err != nil {
		return false, w.stopOn(err)
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	seg.index.End = b.end()
	return true, nil
}

// Staged returns the newest candidate that Open found whole, and its note, or else nil. It may have
// become final since. The call comes before any write.
func (w *writer) Staged() (block *chain.Block, note []byte, err error) {
	c := &w.staged
	if !c.frame.exists() {
		return nil, nil, nil
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	seg, err := w.segmentFor(c.Header.Height)
	if err != nil {
		return nil, nil, err
	}
	var stored contents
	err = w.withFile(seg, func(file disk.File) error {
		results, named, err := c.placement().results(file)
		if err == nil {
			stored, err = c.placement().contents(file, &c.Header, results, named)
		}
		return err
	})
	if err != nil {
		return nil, nil, fmt.Errorf("cannot read the candidate for block %d: %w", c.Header.Height, err)
	}
	return &chain.Block{Header: c.Header, Body: stored.body}, c.Note, nil
}

// placementOf finds a block's contents, which are in its own frame unless that has only two parts.
func placementOf(file io.ReaderAt, block frame) (placement, error) {
	if block.Sizes[partResults] > 0 {
		return placement{Frame: block}, nil
	}
	at, err := readValue[placement](file, block.part(partPlacement))
	if err != nil {
		return placement{}, err
	}
	return *at, nil
}

// results returns the results of a plain block, or the accounts of a packed one.
func (at placement) results(file io.ReaderAt) (results [][]byte, named *accounts, err error) {
	part, err := readPart(file, nil, at.Frame.part(partResults))
	switch {
	case err != nil:
	case isPacked(part):
		named = new(accounts)
		err = codec.DecodeInto(part, named)
	default:
		err = codec.DecodeInto(part, &results)
	}
	return results, named, err
}

// body returns the body of a plain block, or what a packed one has in its place.
func (at placement) body(file io.ReaderAt) ([]byte, error) {
	stored, err := readValue[storedBody](file, at.Frame.part(partBody))
	if err != nil {
		return nil, err
	}
	return stored.restore(file)
}

// contents reads the rest of a block, given what results returned.
func (at placement) contents(file io.ReaderAt, header *chain.Header, results [][]byte, named *accounts) (contents, error) {
	body, err := at.body(file)
	if err != nil || named == nil {
		return contents{body, results}, err
	}
	pieces := make([][]byte, len(at.Pieces))
	for i, piece := range at.Pieces {
		if pieces[i], err = readPart(file, nil, piece.part(0)); err != nil {
			return contents{}, err
		}
	}
	return unpack(header, named, body, pieces...)
}
