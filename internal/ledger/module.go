package ledger

import (
	"fmt"

	"harbor/app"
	"harbor/chain"
)

// moduleCell has the hash of the module that runs a consumer's next block. It is absent while that runs a native program.
// Since it is in the ledger's own state, a replay, a snapshot and a query's proof each say which code they need.
var moduleCell = app.NewCell[chain.Hash]("module")

// SetModule is for the consumer's role. The module takes over with the next block.
func SetModule(c *app.Context, module chain.Hash) {
	if c.Rules >= chain.ProvenRules && module != (chain.Hash{}) {
		moduleCell.Set(c, module)
	}
}

// ModuleOf returns the hash of the module that runs the block after a state, or zero if a native program does.
func ModuleOf(state app.Reader, rules uint32) chain.Hash {
	if rules < chain.ProvenRules {
		return chain.Hash{}
	}
	return moduleCell.Get(app.NewUnmeteredView(state, ConsumerNamespace, app.Moment{Rules: rules}))
}

// After returns the rules with the application that answers queries at a head, and runs the block after it.
func (r Rules) After(head *Head) Rules {
	if head.loaded != nil {
		r.Application = head.loaded
	}
	return r
}

// loadModule gives a new head the module that its state names. That can take seconds, so it is done here, with the
// block. Whoever holds a head then has its code at hand, and no admission or query waits.
func (h *Head) loadModule(rules Rules, parent *Head, state app.Reader) (err error) {
	switch h.Module = ModuleOf(state, h.Rules); {
	case h.Module == parent.Module:
		h.loaded = parent.loaded
	case rules.LoadModule == nil:
		err = fmt.Errorf("%w: block %d needs a module", ErrUnsupportedVersion, h.Height+1)
	default:
		h.loaded, err = rules.LoadModule(h.Module)
	}
	return err
}
