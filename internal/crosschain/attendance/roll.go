package attendance

import (
	"cmp"
	"math/bits"
	"slices"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/ledger"
)

// A roll counts how often each leader has left a validator out, in the hearing of a window that was paused. A minority
// may have chosen that window's blocks, so it takes more than one miss from each witness to outlast an attendance.
type roll struct {
	// Opened and Attended are those of its window when the roll began.
	Opened   chain.Time
	Attended uint64
	Leaders  []leftOut
}

type leftOut struct {
	Leader string
	Blocks uint64
}

var rolls = app.NewMap[string, roll]("roll")

// callRoll counts a missed block. It reports whether honest leaders have surely left the validator out of half a
// hearing's blocks, and of more than it has attended meanwhile.
func (w *watch) callRoll(c *app.Context, record *ledger.Attendance, length uint64) bool {
	r, _ := rolls.Get(c, w.Validator)
	if r.Opened != w.FirstTime {
		r = roll{Opened: w.FirstTime, Attended: w.Attended}
	}
	if i := slices.IndexFunc(r.Leaders, func(l leftOut) bool { return l.Leader == record.Recorder }); i >= 0 {
		r.Leaders[i].Blocks++
	} else {
		r.Leaders = append(r.Leaders[max(len(r.Leaders)+1-chain.MaxValidators, 0):], leftOut{record.Recorder, 1})
	}
	rolls.Set(c, w.Validator, r)
	missed := beyondAnyThird(record.Signers, r.Leaders)
	return 2*missed >= min(length, hearingBlocks) && missed > w.Attended-r.Attended
}

// beyondAnyThird returns how many blocks at least remain without those of any third of a set. It leaves out the
// leaders with the most blocks for their power, until they hold over a third.
func beyondAnyThird(set *chain.Set, leaders []leftOut) (blocks uint64) {
	type share struct{ blocks, power uint64 }
	var shares []share
	for _, l := range leaders {
		if seat, seated := set.ByName(l.Leader); seated {
			shares = append(shares, share{l.Blocks, set.Members()[seat].Power})
		}
	}
	slices.SortStableFunc(shares, func(a, b share) int {
		aHigh, aLow := bits.Mul64(a.blocks, b.power)
		bHigh, bLow := bits.Mul64(b.blocks, a.power)
		return cmp.Or(cmp.Compare(bHigh, aHigh), cmp.Compare(bLow, aLow))
	})
	var doubted uint64
	for _, s := range shares {
		if set.IsOverThird(doubted) {
			blocks += s.blocks
		} else {
			doubted += s.power
		}
	}
	return blocks
}
