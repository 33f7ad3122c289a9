package provider

import (
	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/attendance"
	"harbor/internal/crosschain/provider/history"
	"harbor/internal/crosschain/provider/validators"
)

// noteNewSeats records whom this block gives a seat, and returns those for whom it is the first since an unjailing.
func noteNewSeats(c *app.Context, previous, next *chain.Set) (returned []string) {
	if c.Rules < chain.StrictRules || next == previous {
		return nil
	}
	for _, member := range next.Members() {
		if _, sat := previous.ByName(member.Name); sat {
			continue
		}
		history.NoteSeating(c, member.Name)
		if v := validators.Get(c, member.Name); v.UnjailedAt > 0 && v.UnjailedAt >= v.UnseatedAt {
			// An unjailing under earlier rules left no note.
			attendance.NoteReturn(c, v.Name, v.UnjailedAt)
			returned = append(returned, member.Name)
		}
	}
	return returned
}
