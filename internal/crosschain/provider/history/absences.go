package history

import (
	"harbor/app"
	"harbor/chain"
)

// KeptAbsences is how many of a validator's absences from the set are remembered.
const KeptAbsences = 256

// An absence is a run of blocks after which a validator that had a seat had none. Until is the first
// after which it had one again, or 0.
type absence struct{ From, Until uint64 }

// absences holds those that began under version 4 of the rules, oldest first.
var absences = app.NewMap[string, []absence]("absences")

func noteAbsences(c *app.Context, previous, next *chain.Set) {
	if c.Rules < chain.StrictRules {
		return
	}
	for _, member := range previous.Members() {
		if _, stays := next.ByName(member.Name); !stays {
			known, _ := absences.Get(c, member.Name)
			absences.Set(c, member.Name, append(known[max(len(known)+1-KeptAbsences, 0):], absence{From: c.Height}))
		}
	}
	for _, member := range next.Members() {
		if _, sat := previous.ByName(member.Name); sat {
			continue
		}
		if known, found := absences.Get(c, member.Name); found {
			known[len(known)-1].Until = c.Height
			absences.Set(c, member.Name, known)
		}
	}
}

// PartWay returns the height that is one of so many parts of the way between two at which a validator had a seat.
// The heights of its absences do not count.
func PartWay(s app.State, validator string, first, last, parts uint64) uint64 {
	known, _ := absences.Get(s, validator)
	var between []absence
	seated := last - first
	for _, a := range known {
		if first < a.From && a.From < a.Until && a.Until <= last {
			between, seated = append(between, a), seated-(a.Until-a.From)
		}
	}
	height := first + seated/parts
	for _, a := range between {
		if a.From <= height {
			height += a.Until - a.From
		}
	}
	return height
}
