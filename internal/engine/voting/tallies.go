package voting

import (
	"maps"
	"slices"

	"harbor/chain"
	"harbor/internal/consensus"
	"harbor/internal/engine/pace"
	"harbor/internal/ledger"
)

// watchedHeights is how far back a late vote still counts as attendance or as evidence. A quick ledger adds its longest turn.
const watchedHeights = 8

// Tallies holds the votes of the height being decided and of those just before.
type Tallies struct {
	// Verify checks a batch of votes.
	Verify func([]chain.Signed) (bad []int)

	// all ends with the tally of height.
	all    []*consensus.Tally
	height uint64
	// commits has the newest blocks' certificates, by height.
	commits map[uint64]*chain.Certificate
	// missed counts, by name, the full blocks in a row whose attendance has left a validator out.
	missed map[string]int
	// time is the newest block's, and resumedAt that of the last which came after blocks had stopped.
	time, resumedAt chain.Time
	// hasConflict spares each event a look at every tally.
	hasConflict bool
}

// Enter starts the tally of the height after head, whose commit certificate is given.
func (t *Tallies) Enter(head *ledger.Head, commit *chain.Certificate) *consensus.Tally {
	if t.height != head.Height {
		// After a snapshot or at a start, the last full block gets an empty one for its attendance.
		t.all, t.commits = []*consensus.Tally{t.newTally(head.Domain, head.FullSigners())}, nil
		for range head.Height - head.LastFull().Height {
			t.all = append(t.all, t.newTally(head.Domain, head.Signers))
		}
	}
	if commit != nil {
		t.all[len(t.all)-1].Reach(commit.Round)
	}
	current := t.newTally(head.Domain, head.NextSigners)
	current.Parent = head.Binding()
	watched := watchedHeights + head.MostQuickBlocks()
	t.all, t.height = append(slices.Delete(t.all, 0, max(len(t.all)-int(watched), 0)), current), head.Height+1
	if t.commits == nil {
		t.commits = map[uint64]*chain.Certificate{}
	}
	t.commits[head.Height] = commit
	if t.time != 0 && head.Time.Since(t.time).Std() > head.Settings.BlockInterval.Std()+pace.AbsentAfter {
		t.resumedAt = head.Time
	}
	t.time = head.Time
	maps.DeleteFunc(t.commits, func(height uint64, _ *chain.Certificate) bool { return height+head.MostQuickBlocks() < head.Height })
	if head.IsQuick() {
		return current
	}
	missed := make(map[string]int, len(head.Absent))
	for _, name := range head.Absent {
		missed[name] = t.missed[name] + 1
	}
	t.missed = missed
	return current
}

// HasJustResumed reports whether the newest blocks' attendance may still tell of the time before they had stopped.
func (t *Tallies) HasJustResumed() bool {
	return t.resumedAt != 0 && t.time.Since(t.resumedAt).Std() < pace.AbsentAfter
}

// At returns the tally of a height, or nil.
func (t *Tallies) At(height uint64) *consensus.Tally {
	if back := t.height - height; height <= t.height && back < uint64(len(t.all)) {
		return t.all[uint64(len(t.all))-1-back]
	}
	return nil
}

// Commit returns the certificate of the parent or, on a quick ledger, of any block within a turn of it. It may be nil.
func (t *Tallies) Commit(height uint64) *chain.Certificate { return t.commits[height] }

func (t *Tallies) newTally(domain chain.Domain, set *chain.Set) *consensus.Tally {
	tally := consensus.NewTally(domain, set, t.Verify)
	tally.OnConflict = func() { t.hasConflict = true }
	return tally
}

// HasConflict reports whether TakeSuspects has any to return.
func (t *Tallies) HasConflict() bool { return t.hasConflict }

// TakeSuspects returns every tally if one has noticed a double-sign since the last call, and otherwise none.
func (t *Tallies) TakeSuspects() []*consensus.Tally {
	if !t.hasConflict {
		return nil
	}
	t.hasConflict = false
	return t.all
}

// Missed returns how many of the newest blocks, in a row, a validator did not attend.
func (t *Tallies) Missed(name string) int { return t.missed[name] }
