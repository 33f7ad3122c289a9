package ledgers

import (
	"harbor/app"
	"harbor/chain"
)

// MaxModules bounds the versions of one ledger that are modules, since every validator keeps them all.
const MaxModules = 1000

// The kinds of event about a ledger's code. Their Subject is its name.
const (
	// EventProposed has the proposal's number in Amount.
	EventProposed = "upgrade_proposed"
	// EventOwner has the old owner in From, and the new one in To.
	EventOwner = "owner"
)

// A Custody says who may propose a ledger's next module, and what has been proposed.
type Custody struct {
	// Owner is zero for a ledger that was founded with its network.
	Owner chain.Address
	// Proposals counts them, so it is the number of the newest. Enacted is the number of the newest that has passed.
	Proposals, Enacted uint64
	// Proposed is the module of the newest proposal.
	Proposed chain.Module
	// Modules counts the versions that are modules.
	Modules uint32
}

// HasProposal reports whether the newest proposal is still open.
func (c *Custody) HasProposal() bool { return c.Proposals > c.Enacted }

// A versioned key sorts each ledger's newest version first.
type versioned struct {
	Ledger          chain.LedgerID
	InvertedVersion uint32
}

// These begin with chain.ProvenRules.
var (
	custodies = app.NewMap[chain.LedgerID, Custody]("custody")
	modules   = app.NewMap[versioned, chain.Module]("module")
)

// Custody returns the ledger's owner and proposals. Until something is recorded, the owner is whoever launched the
// first ledger of its line. Anyone may launch a successor, so that launch alone gives no say over the code.
func (r *Record) Custody(s app.State) Custody {
	if custody, found := custodies.Get(s, r.ID); found {
		return custody
	}
	if id, found := r.Predecessor(s); found {
		predecessor, _ := records.Get(s, id)
		return Custody{Owner: predecessor.Custody(s).Owner}
	}
	return Custody{Owner: r.Bid.Launcher}
}

// Module returns the module that the ledger runs, which is zero if it runs a native program.
func (r *Record) Module(s app.State) chain.Module {
	module, _ := modules.Get(s, versioned{r.ID, ^r.Terms.Version})
	return module
}

// Modules returns every module that the ledger has had, newest first.
func (r *Record) Modules(s app.State) (all []chain.Module) {
	for _, module := range modules.Within(s, versioned{Ledger: r.ID}, 1) {
		all = append(all, module)
	}
	return all
}

// StartFrom records the module of a launch. A successor that brings other code than its predecessor ran belongs to its
// launcher, since validators approve that only if they mean to change who writes the code.
func (r *Record) StartFrom(c *app.Context, module chain.Module) {
	custody := r.Custody(c)
	if id, found := r.Predecessor(c); found {
		if predecessor, _ := records.Get(c, id); predecessor.Module(c).Hash != module.Hash {
			custody.Owner = r.Bid.Launcher
		}
	}
	r.addModule(c, custody, module)
}

func (r *Record) addModule(c *app.Context, custody Custody, module chain.Module) {
	custody.Modules++
	custodies.Set(c, r.ID, custody)
	modules.Set(c, versioned{r.ID, ^module.Version}, module)
}

// forgetCode is for a launch that lapses.
func (r *Record) forgetCode(c *app.Context) {
	if c.Rules >= chain.ProvenRules && custodies.Has(c, r.ID) {
		custodies.Delete(c, r.ID)
		modules.Delete(c, versioned{r.ID, ^r.Terms.Version})
	}
}

// CheckUpgrade refuses a module that could not be the ledger's next.
func (r *Record) CheckUpgrade(s app.State, module chain.Module) error {
	switch {
	case r.ID == chain.ProviderID:
		return app.ErrNotAllowed.Because("the provider's application is Harbor's own")
	case !r.IsSecured():
		return app.ErrNotAllowed.Because("%s is %s, so it cannot be upgraded", r.Name, r.State)
	case module.Version <= r.Terms.Version:
		return app.ErrInvalid.Because("%s runs version %d, so the module's Version must be higher than that, not %d", r.Name, r.Terms.Version, module.Version)
	case r.Custody(s).Modules >= MaxModules:
		return app.ErrNotAllowed.Because("%s has had %d modules, which is the limit", r.Name, MaxModules)
	}
	return nil
}

// ProposeUpgrade replaces any open proposal. The new one has a new number, so no vote for the old one counts for it.
func (r *Record) ProposeUpgrade(c *app.Context, module chain.Module) {
	custody := r.Custody(c)
	if custody.HasProposal() && custody.Proposed == module {
		return
	}
	custody.Proposals, custody.Proposed = custody.Proposals+1, module
	custodies.Set(c, r.ID, custody)
	c.Emit(chain.Event{Kind: EventProposed, From: c.Sender, Subject: r.Name, Amount: custody.Proposals})
}

// Upgrade carries out the open proposal, and returns the notices that tell the ledger so.
func (r *Record) Upgrade(c *app.Context) []chain.Notice {
	custody, terms := r.Custody(c), r.Terms
	custody.Enacted, terms.Version = custody.Proposals, custody.Proposed.Version
	r.addModule(c, custody, custody.Proposed)
	return []chain.Notice{r.ChangeTerms(c, terms), chain.ModuleNotice(r.ID, custody.Proposed.Hash)}
}

// SetOwner gives the ledger to another account.
func (r *Record) SetOwner(c *app.Context, owner chain.Address) {
	custody := r.Custody(c)
	c.Emit(chain.Event{Kind: EventOwner, From: custody.Owner, To: owner, Subject: r.Name})
	if c.Rules >= chain.GuardedRules && owner != custody.Owner && custody.HasProposal() {
		// An empty proposal takes its place, as any other would, so no vote for it counts.
		custody.Proposals, custody.Proposed = custody.Proposals+1, chain.Module{}
	}
	custody.Owner = owner
	custodies.Set(c, r.ID, custody)
}

// CheckCanBeGiven refuses to give a ledger away if its line's owner is recorded with another.
func (r *Record) CheckCanBeGiven(s app.State) error {
	if successor, found := r.Successor(s); found {
		return app.ErrNotAllowed.Because("%s has been taken over by ledger %d; give that away", r.Name, successor)
	}
	if predecessor, inherits := r.inheritsOwner(s); inherits && r.State == Launching {
		return app.ErrNotAllowed.Because("until it launches, %s has the owner of ledger %d; give that away", r.Name, predecessor.ID)
	}
	return nil
}

// inheritsOwner returns the predecessor of a ledger that has brought no module of its own choice.
func (r *Record) inheritsOwner(s app.State) (predecessor Record, inherits bool) {
	id, found := r.Predecessor(s)
	predecessor, _ = records.Get(s, id)
	module := r.Module(s)
	return predecessor, found && (module == chain.Module{} || module.Hash == predecessor.Module(s).Hash)
}

// inheritOwner gives a successor the owner that its predecessor has now, which may have changed since the launch was asked for.
func (r *Record) inheritOwner(c *app.Context) {
	custody := r.Custody(c)
	if predecessor, inherits := r.inheritsOwner(c); inherits && predecessor.Custody(c).Owner != custody.Owner {
		r.SetOwner(c, predecessor.Custody(c).Owner)
	}
}
