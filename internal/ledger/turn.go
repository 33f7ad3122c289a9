package ledger

import (
	"cmp"
	"errors"
	"fmt"

	"harbor/app"
	"harbor/chain"
)

// A turn is any number of quick blocks and then one full block. A quick block holds transactions and nonces, and changes
// no set, setting, term, rule or rota. Roles and applications count turns where they speak of heights, so their periods
// do not depend on the load. On a ledger that has never had a quick block, each block's turn is its height.

// A FullBlock is what the next full block's attendance needs to know of the last one.
type FullBlock struct {
	Height, Turn   uint64
	Time           chain.Time
	Hash           chain.Hash
	ProviderHeight uint64
}

// An openTurn is what the quick blocks of a turn leave to its next block.
type openTurn struct {
	after   FullBlock
	signers *chain.Set
	// The limits of a block hold for its whole turn.
	used chain.BlockUse
}

type storedTurn struct {
	After                           FullBlock
	Txs, TxBytes, ResultBytes, Work uint64
}

var (
	// openTurnCell is zero after a full block.
	openTurnCell = app.NewCell[storedTurn]("open-turn")
	// turnKeysCell has the keys that an open turn has touched, from GuardedRules on.
	turnKeysCell = app.NewCell[uint64]("turn-keys")
	// fullSignersCell has the signers of the last full block, while quick blocks of another set follow it.
	fullSignersCell = app.NewCell[[]chain.Validator]("full-signers")
)

// IsQuick reports whether the head is a quick block.
func (h *Head) IsQuick() bool { return h.open.after.Height > 0 }

// NextTurn returns the turn of the block after the head.
func (h *Head) NextTurn() uint64 { return h.Height + 1 - h.quickBlocks }

// Turn returns the head's own.
func (h *Head) Turn() uint64 {
	if h.IsQuick() {
		return h.NextTurn()
	}
	return h.NextTurn() - 1
}

// LastFull returns the newest full block, which may be the head itself.
func (h *Head) LastFull() FullBlock {
	if h.IsQuick() {
		return h.open.after
	}
	full := FullBlock{Height: h.Height, Turn: h.Turn(), Time: h.Time, Hash: h.Hash}
	if h.Header != nil {
		full.ProviderHeight = h.Header.ProviderHeight
	}
	return full
}

// FullSigners returns that block's set.
func (h *Head) FullSigners() *chain.Set { return cmp.Or(h.open.signers, h.Signers) }

// Gap returns the least time between the blocks of a turn, or 0 if the ledger makes no quick blocks. One that is about to
// retire makes none, so that its last block sends its fees.
func (h *Head) Gap() chain.Duration {
	if h.Retiring && h.LastFull().Time.Add(chain.FeeInterval) >= h.RetireAt {
		return 0
	}
	return chain.GapWithin(h.Settings.BlockInterval, h.BlockGap)
}

// Binding returns the hash to which the next height's prepares are bound, or zero if they are plain.
func (h *Head) Binding() (parent chain.Hash) {
	if h.MostQuickBlocks() > 0 {
		parent = h.Hash
	}
	return parent
}

// MostQuickBlocks returns how many the turn of the next block may have.
func (h *Head) MostQuickBlocks() uint64 {
	if h.Height == 0 {
		return 0
	}
	return chain.MostQuickBlocks(h.Settings.BlockInterval, h.Gap())
}

// beginInTurn checks the block's place in its turn, given its leader's seat and by how many versions it moves the rules.
func (x *execution) beginInTurn(leader, moves int) error {
	if x.isQuick {
		return x.beginQuick(leader, moves)
	}
	return x.beginFull(x.body.Attendance)
}

// ErrOutOfTurn is for a block whose attendance, or lack of one, might have suited another parent.
var ErrOutOfTurn = errors.New("the block does not fit its turn")

// beginQuick checks that a block without attendance may follow the head.
func (x *execution) beginQuick(leader, moves int) error {
	switch head := x.head; {
	case head.MostQuickBlocks() == 0:
		return fmt.Errorf("%w: every block but the first records its parent's attendance", ErrOutOfTurn)
	case head.Height-head.LastFull().Height >= head.MostQuickBlocks():
		return fmt.Errorf("a turn has at most %d quick blocks", head.MostQuickBlocks())
	case leader != head.Schedule(0).Leader(0):
		return errors.New("only a turn's first leader makes quick blocks")
	case moves > 0:
		return errors.New("a quick block cannot move the rules")
	}
	return nil
}

// beginFull checks a block's attendance, and hands it to the role.
func (x *execution) beginFull(attendance *chain.Certificate) error {
	if attendance == nil {
		return nil
	}
	last := x.head.LastFull()
	if last.Height == 0 || attendance.Kind != chain.KindCommit || attendance.Height != last.Height || attendance.Block != last.Hash {
		return fmt.Errorf("%w: the attendance is not a commit certificate of the last full block", ErrOutOfTurn)
	}
	x.role.Attendance = &Attendance{last.Turn, last.Time, last.ProviderHeight, x.head.FullSigners(), attendance, x.leader.Name}
	return nil
}

// keepTurnOpen completes the head of a quick block.
func (h *Head) keepTurnOpen(c *app.Context, parent *Head, used chain.BlockUse) {
	h.Outcome, h.Absent, h.Rota, h.quickBlocks = parent.Outcome, parent.Absent, parent.Rota, parent.quickBlocks+1
	// A key counts again in each block that touches it. A node that restarts could not know which have been seen.
	if h.Rules < chain.GuardedRules {
		used.Keys = 0
	} else if used.Keys > 0 {
		turnKeysCell.Set(c, uint64(used.Keys))
	}
	h.open = openTurn{parent.LastFull(), parent.FullSigners(), used}
	openTurnCell.Set(c, storedTurn{h.open.after, uint64(used.Txs), uint64(used.TxBytes), uint64(used.ResultBytes), used.Work})
	if !parent.IsQuick() && !sameSet(h.open.signers, h.Signers) {
		fullSignersCell.Set(c, h.open.signers.Members())
	}
}

// endTurn completes the head of a full block, which has its outcome.
func (h *Head) endTurn(c *app.Context, parent *Head, leader string, attendance *chain.Certificate) {
	if h.quickBlocks = parent.quickBlocks; attendance != nil {
		for index, member := range parent.FullSigners().Members() {
			if !attendance.Has(index) {
				h.Absent = append(h.Absent, member.Name)
			}
		}
	}
	if h.turnRota(c, parent, leader); !parent.IsQuick() {
		return
	}
	if parent.open.used.Keys > 0 {
		turnKeysCell.Set(c, 0)
	}
	if openTurnCell.Set(c, storedTurn{}); !sameSet(parent.FullSigners(), parent.Signers) {
		fullSignersCell.Set(c, nil)
	}
}

// loadTurn completes a head that has been read from its state, which has so many quick blocks below it.
func (h *Head) loadTurn(v *app.View, quickBlocks uint64) (err error) {
	stored := openTurnCell.Get(v)
	if h.quickBlocks = quickBlocks; stored == (storedTurn{}) {
		return nil
	}
	h.quickBlocks++
	h.open = openTurn{stored.After, h.Signers, chain.BlockUse{Txs: int(stored.Txs), TxBytes: int(stored.TxBytes), ResultBytes: int(stored.ResultBytes), Work: stored.Work}}
	h.open.used.Keys = int(turnKeysCell.Get(v))
	if members := fullSignersCell.Get(v); len(members) > 0 {
		h.open.signers, err = chain.NewSet(members)
	}
	return err
}
