package client

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"

	"harbor/chain"
)

// A Cursor is a place in a ledger's events: after every earlier block, and after the first Index
// events of the block at Height. The zero Cursor is before all. Its text form is like "12:3@2".
type Cursor struct {
	Height uint64
	Index  uint32
	// Ledger is the consumer that the place is on. A cursor with neither this nor OnProvider serves only as a ledger's start.
	Ledger chain.LedgerID
	// OnProvider tells the provider's id, which is 0, from none. Its text form is "@0".
	OnProvider bool
}

func cursorOn(ledger chain.LedgerID, height uint64, index uint32) Cursor {
	return Cursor{height, index, ledger, ledger == chain.ProviderID}
}

func (c Cursor) hasID() bool { return c.Ledger != 0 || c.OnProvider }

func (c Cursor) isStart() bool { return c.Height <= 1 && c.Index == 0 }

// isPast reports whether the cursor is after some event of a block above a height, or after all of one.
func (c Cursor) isPast(height uint64) bool {
	return c.Height > height+1 || c.Height > height && c.Index > 0
}

func (c Cursor) String() string {
	if !c.hasID() {
		return fmt.Sprintf("%d:%d", c.Height, c.Index)
	}
	return fmt.Sprintf("%d:%d@%d", c.Height, c.Index, c.Ledger)
}

// MarshalText writes the cursor as "height:index@ledger".
func (c Cursor) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText reads "height:index@ledger" or "height:index".
func (c *Cursor) UnmarshalText(text []byte) error {
	place, id, hasID := strings.Cut(string(text), "@")
	if !hasID {
		id = "0"
	}
	left, right, _ := strings.Cut(place, ":")
	height, heightErr := strconv.ParseUint(left, 10, 64)
	index, indexErr := strconv.ParseUint(right, 10, 32)
	ledger, ledgerErr := strconv.ParseUint(id, 10, 32)
	if cmp.Or(heightErr, indexErr, ledgerErr) != nil {
		return fmt.Errorf("%.40q is not a cursor such as 12:3@2; copy one from an event", text)
	}
	*c = Cursor{height, uint32(index), chain.LedgerID(ledger), hasID && ledger == 0}
	return nil
}
