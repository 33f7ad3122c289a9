package provider

import (
	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider/validators"
)

// noteNewSeats returns the validators that this block gives their first seat since an unjailing.
func noteNewSeats(c *app.Context, previous, next *chain.Set) (returned []string) {
	if c.Rules < chain.StrictRules || next == previous {
		return nil
	}
	for _, member := range next.Members() {
		if _, sat := previous.ByName(member.Name); sat {
			continue
		}
		if v := validators.Get(c, member.Name); v.UnjailedAt > 0 && v.UnjailedAt >= v.UnseatedAt {
			returned = append(returned, member.Name)
		}
	}
	return returned
}
