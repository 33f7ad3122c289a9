package ledgers

import (
	"slices"

	"harbor/app"
	"harbor/chain"
)

// MaxPending bounds the launches that wait for approval.
const MaxPending = 64

// shortestWait keeps a devnet's short unbonding period from ending a launch that is under way.
const shortestWait = 10 * chain.Minute

// The failures of a launch.
var (
	ErrNameInUse = app.NewFailure("name_in_use")
	ErrNoRoom    = app.NewFailure("too_many_ledgers")
)

// Deposits holds the deposits of the launches that wait.
var Deposits = chain.DepositPool

// A Bid is a request to launch a ledger.
//
// Waiting is free, so anyone could take every place, or a name, and take it again when it lapses.
// A bid therefore yields to one with over twice its deposit, unless over a third of the power has
// approved it. Every deposit is returned, however the wait ends.
type Bid struct {
	Launcher        chain.Address
	Deposit         uint64
	FirstState      chain.Hash
	FirstStateBytes uint64
	LapsesAt        chain.Time
	// Approvals are names of validators, in order. ApprovedPower and SetPower are their power and
	// the whole set's, and Backed whether that is over a third, as of the last block's end.
	Approvals               []string
	ApprovedPower, SetPower uint64
	Backed                  bool
}

func (b *Bid) yieldsTo(other *Bid) bool { return other.Deposit > 2*b.Deposit && !b.Backed }

// count drops the approvals of those outside set, which bounds the list, and sums the others.
func (b *Bid) count(set *chain.Set) (changed bool) {
	before := *b
	b.Approvals, b.ApprovedPower, b.SetPower = nil, 0, set.Power()
	for _, name := range before.Approvals {
		if index, seated := set.ByName(name); seated {
			b.Approvals = append(b.Approvals, name)
			b.ApprovedPower += set.Members()[index].Power
		}
	}
	b.Backed = set.IsOverThird(b.ApprovedPower)
	return len(b.Approvals) != len(before.Approvals) || b.ApprovedPower != before.ApprovedPower || b.SetPower != before.SetPower
}

// Propose enters a launch and gives it its id.
func Propose(c *app.Context, r *Record, settings *chain.Settings) error {
	if len(slotLine.Get(c)) == 0 {
		return ErrNoRoom.Because("the network already has %d ledgers; one must retire and end first", chain.MaxLedgers)
	}
	if err := makeRoom(c, r); err != nil {
		return err
	}
	if err := c.Transfer(r.Bid.Launcher, Deposits, r.Bid.Deposit); err != nil {
		return err
	}
	r.ID = lastID.Get(c) + 1
	r.Bid.LapsesAt = lapseOf(c, settings)
	if c.Rules >= chain.AssetRules && c.Time <= unnamedUntil.Get(c) {
		lapsedNames.Set(c, r.Name, struct{}{})
	}
	lastID.Set(c, r.ID)
	pending.Set(c, r.ID, struct{}{})
	byName.Set(c, named{r.Name, ^r.ID}, struct{}{})
	r.enter(c, Launching)
	return nil
}

// lapseOf returns when a launch of this block lapses.
func lapseOf(c *app.Context, settings *chain.Settings) chain.Time {
	return c.Time.Add(max(settings.UnbondingPeriod, shortestWait))
}

func makeRoom(c *app.Context, r *Record) error {
	if rival, err := Newest(c, r.Name); err == nil && rival.State != Retired {
		if rival.State != Launching || !rival.Bid.yieldsTo(&r.Bid) {
			return ErrNameInUse.Because("a ledger named %s is %s; choose another name", r.Name, rival.State)
		}
		return rival.lapse(c)
	}
	waiting := listed(c, pending)
	if len(waiting) < MaxPending {
		return nil
	}
	var weakest *Record
	for _, rival := range waiting {
		if rival.Bid.yieldsTo(&r.Bid) && (weakest == nil || rival.Bid.Deposit < weakest.Bid.Deposit) {
			weakest = rival
		}
	}
	if weakest == nil {
		return ErrNoRoom.Because("%d launches are waiting; offer over twice the deposit of one, or try later", MaxPending)
	}
	return weakest.lapse(c)
}

func (r *Record) lapse(c *app.Context) error {
	records.Delete(c, r.ID)
	byName.Delete(c, named{r.Name, ^r.ID})
	if c.Rules >= chain.AssetRules {
		stateTerms.Delete(c, r.ID)
		claims.Delete(c, r.ID)
		lapsedNames.Set(c, r.Name, struct{}{})
	}
	if c.Rules >= chain.FairRules {
		handovers.Delete(c, r.ID)
	}
	r.forgetBlockGap(c)
	r.forgetCode(c)
	c.Emit(chain.Event{Kind: EventLapsed, Subject: r.Name})
	return r.endWait(c)
}

func (r *Record) endWait(c *app.Context) error {
	pending.Delete(c, r.ID)
	return c.Transfer(Deposits, r.Bid.Launcher, r.Bid.Deposit)
}

// Approve adds a validator's approval. One that comes after the quorum's is harmless.
func (r *Record) Approve(c *app.Context, validator string) {
	if at, given := slices.BinarySearch(r.Bid.Approvals, validator); !given && r.State == Launching {
		r.Bid.Approvals = slices.Insert(r.Bid.Approvals, at, validator)
		r.Save(c)
	}
}

// Decide starts each launch that a quorum of signers has approved, while slots last, and ends
// those that have lapsed. The caller owes each started one its RecordGenesis in the same block.
func Decide(c *app.Context, signers *chain.Set) (started []*Record, err error) {
	for _, r := range listed(c, pending) {
		if r.Bid.count(signers) {
			r.Save(c)
		}
		switch {
		case r.isForestalled(c):
			err = r.lapse(c)
		case signers.IsQuorum(r.Bid.ApprovedPower) && len(slotLine.Get(c)) > 0:
			started, err = append(started, r), r.Start(c)
		case c.Time > r.Bid.LapsesAt:
			err = r.lapse(c)
		}
		if err != nil {
			return nil, err
		}
	}
	if len(started) == 0 || c.Rules < chain.FairRules {
		return started, nil
	}
	// An older rival must not outlast this block, or transfers to its id would reach the successor.
	for _, r := range listed(c, pending) {
		if r.isForestalled(c) {
			if err := r.lapse(c); err != nil {
				return nil, err
			}
		}
	}
	return started, nil
}

// Start makes this block the launch height of a ledger for which a slot is free.
func (r *Record) Start(c *app.Context) error {
	slots := slotLine.Get(c)
	slotLine.Set(c, slots[1:])
	r.Slot, r.Launched, r.Inbox.MaturedThrough = slots[0], Now(&c.View), c.Height
	secured.Set(c, r.ID, struct{}{})
	r.takeOver(c)
	r.countCurrency(c)
	r.enter(c, Running)
	return r.endWait(c)
}

// RecordGenesis fixes what the ledger starts from, given the provider as its launch block left it.
func (r *Record) RecordGenesis(c *app.Context, set *chain.Set, updates chain.LogEnd, settings *chain.Settings) {
	genesis := chain.Genesis{
		Domain: chain.Domain{Ledger: r.ID}, Name: r.Name, Slot: r.Slot, Time: c.Time, ProviderHeight: c.Height,
		Updates: updates, Validators: set.Members(), Settings: *settings, Terms: r.Terms, FirstState: r.Bid.FirstState,
		StateTerms: r.StateTerms(c), BlockGap: r.BlockGap(&c.View),
	}
	if c.Rules >= chain.ProvenRules {
		genesis.Module = r.Module(c).Hash
	}
	genesis.StartOn(c.Rules)
	geneses.Set(c, r.ID, genesis)
}
