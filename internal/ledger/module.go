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

// moduleSinceCell has the time of the last block that other code may have run.
var moduleSinceCell = app.NewCell[chain.Time]("module-since")

// ReplaceModule is SetModule for a ledger that has run blocks.
func ReplaceModule(c *app.Context, module chain.Hash) {
	if c.Rules >= chain.GuardedRules && module != moduleCell.Get(c) {
		moduleSinceCell.Set(c, c.Time)
	}
	SetModule(c, module)
}

// DateModule is for the block that moves to chain.GuardedRules, before which no replacement was recorded.
func DateModule(c *app.Context) {
	if moduleCell.Get(c) != (chain.Hash{}) {
		moduleSinceCell.Set(c, c.Time)
	}
}

// A Tenure says which blocks a ledger's present code is known to have run. It could misread the operations of others.
type Tenure struct {
	module chain.Hash
	since  chain.Time
}

// TenureOf returns the tenure of the code that runs the block after a state.
func TenureOf(state app.Reader, rules uint32) Tenure {
	t := Tenure{ModuleOf(state, rules), chain.EndOfTime}
	if rules >= chain.GuardedRules && t.module != (chain.Hash{}) {
		t.since = moduleSinceCell.Get(app.NewUnmeteredView(state, ConsumerNamespace, app.Moment{Rules: rules}))
	}
	return t
}

// Reads reports whether the present code reads a kind of operation as the block at a time did. first is the module
// of the genesis.
func (t Tenure) Reads(kind string, at chain.Time, first chain.Hash) bool {
	isCommon := new(app.Application).Operation(kind) != nil
	return isCommon || t.module == first || at > t.since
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
	h.Tenure = TenureOf(state, h.Rules)
	switch h.Module = h.Tenure.module; {
	case h.Module == parent.Module:
		h.loaded = parent.loaded
	case rules.LoadModule == nil:
		err = fmt.Errorf("%w: block %d needs a module", ErrUnsupportedVersion, h.Height+1)
	default:
		h.loaded, err = rules.LoadModule(h.Module)
	}
	return err
}
