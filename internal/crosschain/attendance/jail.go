package attendance

import (
	"harbor/app"
	"harbor/chain"
)

// returns has a provider height for each validator that has been in jail, from which its blocks are those of a new term.
var returns = app.NewMap[string, uint64]("back-from-jail")

// NoteReturn drops the window that a validator brings out of jail, at its first block whose P is at least some height.
// The provider would not count that window, and it would take up the blocks of a new outage.
func NoteReturn(c *app.Context, validator string, providerHeight uint64) {
	if c.Rules >= chain.StrictRules {
		returns.Set(c, validator, providerHeight)
	}
}

func (w *watch) spansJail(c *app.Context, providerHeight uint64) bool {
	if c.Rules < chain.StrictRules {
		return false
	}
	back, _ := returns.Get(c, w.Validator)
	return w.FirstProviderHeight < back && back <= providerHeight
}
