// Package consumer is a consumer ledger's half of cross-chain validation. It wraps an application,
// which cannot reach any of it.
//
// Packets bring the provider's updates, which are applied in order (packet.go). The newest packet
// that came within trust_period fixes P, the provider height whose stake signs the coming blocks,
// and with it the lease. Each header acknowledges the P that has matured (maturity.go), and commits
// to an outbox of evidence and downtime reports (outbox.go, evidence.go).
//
// A block in which nothing changes reads six small values, and decodes no validator set.
package consumer

import (
	"errors"
	"fmt"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/attendance"
	"harbor/internal/crosschain/transfer"
	"harbor/internal/ledger"
)

// progress is everything small that a consumer knows, in one value.
type progress struct {
	// LaunchHeight and LaunchTime are those of the provider block that launched the ledger.
	LaunchHeight uint64
	LaunchTime   chain.Time
	// Newest is the newest packet applied, Updates its end of the log, and Trusted the hash of the set
	// that those updates make.
	Newest  providerBlock
	Updates chain.LogEnd
	Trusted chain.Hash
	// P is the newest packet that was fresh when applied, and Signers the hash of its set.
	P       providerBlock
	Signers chain.Hash

	Settings chain.Settings
	Terms    chain.Terms
	Retiring bool
	RetireAt chain.Time

	// Horizon is the provider's, as of Newest.
	Horizon uint64
	// Marked is the newest P that has begun to mature, and MarkedAt is when.
	Marked         uint64
	MarkedAt       chain.Time
	MaturedThrough uint64
	Outbox         chain.LogEnd
}

type providerBlock struct {
	Height uint64
	Time   chain.Time
}

var (
	progressCell = app.NewCell[progress]("progress")
	// stateTermsCell is written only from version 2 of the rules.
	stateTermsCell = app.NewCell[chain.StateTerms]("state-terms")
	// blockGap has its one entry only once the ledger has had that term.
	blockGap = app.NewMap[struct{}, chain.Duration]("block-gap")
)

type role struct{}

// NewRole returns the rules that make a ledger a consumer.
func NewRole() ledger.Role { return role{} }

func (role) Namespace() string { return ledger.ConsumerNamespace }

func (role) Start(c *app.Context, genesis *chain.Genesis) (ledger.Outcome, error) {
	if genesis.Ledger == chain.ProviderID {
		return ledger.Outcome{}, errors.New("the genesis is the provider's, not a consumer's")
	}
	if err := genesis.Settings.Check(); err != nil {
		return ledger.Outcome{}, fmt.Errorf("the genesis of %s: %w", genesis.Name, err)
	}
	set, err := chain.NewSet(genesis.Validators)
	if err != nil {
		return ledger.Outcome{}, fmt.Errorf("the genesis of %s: %w", genesis.Name, err)
	}
	launch := providerBlock{genesis.ProviderHeight, genesis.Time}
	p := progress{
		LaunchHeight: launch.Height, LaunchTime: launch.Time, Newest: launch, Updates: genesis.Updates,
		Settings: genesis.Settings, Terms: genesis.Terms, Marked: launch.Height, MaturedThrough: launch.Height,
	}
	p.trust(c, set)
	p.moveP(c, launch, set)
	ledger.SetModule(c, genesis.Module)
	progressCell.Set(c, p)
	if c.Rules >= chain.AssetRules {
		stateTermsCell.Set(c, genesis.StateTerms)
	}
	if genesis.BlockGap > 0 {
		blockGap.Set(c, struct{}{}, genesis.BlockGap)
	}
	transfer.BeginBacklog(c)
	return p.outcome(&c.View, set), nil
}

// Migrate implements ledger.Migrator.
func (role) Migrate(b *ledger.Block) {
	if b.Rules == chain.GuardedRules {
		ledger.DateModule(b.Context)
	}
	if b.Rules == chain.WideRules {
		b.DiscountRecords()
	}
}

func (role) Begin(*ledger.Block) {}

func (role) Deliver(b *ledger.Block, delivery *chain.Delivery) error {
	p := progressCell.Get(b)
	var err error
	if delivery.Packet != nil {
		err = p.applyPacket(b, delivery.Packet)
	} else {
		err = p.recordEvidence(b, delivery.Evidence)
	}
	if err == nil {
		progressCell.Set(b.Context, p)
	}
	return err
}

func (role) End(b *ledger.Block) ledger.Outcome {
	before := progressCell.Get(b)
	p := before
	transfer.Receive(b, p.Retiring)
	graceEnd := p.LaunchTime.Add(p.Settings.LaunchGrace)
	for _, downtime := range attendance.Observe(b.Context, b.Attendance, p.Settings.DowntimeWindow, graceEnd) {
		// Windows count turns, and a report names a block.
		downtime.Height = b.Attendance.Certificate.Height
		p.report(b.Context, chain.Report{Downtime: &downtime})
		if onset, found := attendance.Onset(b, &downtime); found {
			p.report(b.Context, chain.Report{Onset: onset})
		}
	}
	p.mature(b)
	p.sendFees(b)
	if p.Outbox.Length > 0 {
		p.dropConsumed(b.Context)
	}
	if p != before {
		progressCell.Set(b.Context, p)
	}
	next := b.Previous.NextSigners
	if next.Hash() != p.Signers {
		next = mustHaveSet(setAt(b, p.P.Height))
	}
	return p.outcome(&b.View, next)
}

func (p *progress) outcome(s *app.View, nextSigners *chain.Set) ledger.Outcome {
	gap, _ := blockGap.Get(s, struct{}{})
	leaseEnd := p.leaseEnd()
	if transfer.HasBacklog(s) {
		// The ledger is then halted, so its blocks hold packets and no transactions.
		leaseEnd = p.LaunchTime
	}
	return ledger.Outcome{NextSigners: nextSigners, NextProviderHeight: p.P.Height, StateTerms: stateTermsCell.Get(s), BlockGap: gap, Standing: ledger.Standing{
		MaturedThrough: p.MaturedThrough, Log: p.Outbox, LeaseEnd: leaseEnd,
		Retiring: p.Retiring, RetireAt: p.RetireAt, Settings: p.Settings, Terms: p.Terms,
	}}
}

func (role) Entry(v *app.View, after uint64) ([]byte, chain.LogEnd, bool) {
	entry, found := outbox.Get(v, after)
	return entry.Report, entry.Before, found
}

func (role) Inbox(v *app.View, from chain.LedgerID) (ledger.Inbox, bool) {
	if from != chain.ProviderID {
		return ledger.Inbox{}, false
	}
	p := progressCell.Get(v)
	return ledger.Inbox{Height: p.Newest.Height, Time: p.Newest.Time, Log: p.Updates, Trusted: trustedSet(v)}, true
}
