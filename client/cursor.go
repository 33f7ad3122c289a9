package client

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"

	"harbor/chain"
)

// A Cursor is a place in a ledger's events: after every earlier block, and after the first Index
// events of the block at Height. The zero Cursor is before all. Its text form is like "12:3:9f04c1d2@2".
type Cursor struct {
	Height uint64
	Index  uint32
	// Ledger is the consumer that the place is on. A cursor with neither this nor OnProvider serves only as a ledger's start.
	Ledger chain.LedgerID
	// OnProvider tells the provider's id, which is 0, from none. Its text form is "@0".
	OnProvider bool
	// Mark is from the hash of the last block that was read: that at Height, or its parent if Index is 0. A reader
	// refuses the cursor if operators have replaced that block. 0 is not checked, and is left out of the text.
	Mark uint32
}

func cursorOn(ledger chain.LedgerID, height uint64, index uint32) Cursor {
	return Cursor{Height: height, Index: index, Ledger: ledger, OnProvider: ledger == chain.ProviderID}
}

// after returns the cursor as one that has read a block, or some of it.
func (c Cursor) after(block chain.Hash) Cursor {
	c.Mark = block.Mark()
	return c
}

// markedHeight is that of the last block that was read.
func (c Cursor) markedHeight() uint64 {
	if c.Index == 0 {
		return c.Height - 1
	}
	return c.Height
}

func (c Cursor) hasID() bool { return c.Ledger != 0 || c.OnProvider }

func (c Cursor) isStart() bool { return c.Height <= 1 && c.Index == 0 }

// isPast reports whether the cursor is after some event of a block above a height, or after all of one.
func (c Cursor) isPast(height uint64) bool {
	return c.Height > height+1 || c.Height > height && c.Index > 0
}

func (c Cursor) String() string {
	text := fmt.Sprintf("%d:%d", c.Height, c.Index)
	if c.Mark != 0 {
		text += fmt.Sprintf(":%08x", c.Mark)
	}
	if c.hasID() {
		text += fmt.Sprintf("@%d", c.Ledger)
	}
	return text
}

// MarshalText writes the cursor as "height:index:mark@ledger".
func (c Cursor) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText reads what MarshalText writes. The mark and the ledger may be missing.
func (c *Cursor) UnmarshalText(text []byte) error {
	place, id, hasID := strings.Cut(string(text), "@")
	if !hasID {
		id = "0"
	}
	left, right, _ := strings.Cut(place, ":")
	right, digits, hasMark := strings.Cut(right, ":")
	if !hasMark {
		digits = "00000000"
	}
	mark, markErr := strconv.ParseUint(digits, 16, 32)
	height, heightErr := strconv.ParseUint(left, 10, 64)
	index, indexErr := strconv.ParseUint(right, 10, 32)
	ledger, ledgerErr := strconv.ParseUint(id, 10, 32)
	if cmp.Or(heightErr, indexErr, markErr, ledgerErr) != nil || len(digits) != 8 {
		return fmt.Errorf("%.40q is not a cursor such as 12:3@2; copy one from an event", text)
	}
	*c = Cursor{height, uint32(index), chain.LedgerID(ledger), hasID && ledger == 0, uint32(mark)}
	return nil
}
