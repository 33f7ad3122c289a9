package provider

import (
	"errors"
	"fmt"
	"slices"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/attendance"
	"harbor/internal/crosschain/provider/ending"
	"harbor/internal/crosschain/provider/history"
	"harbor/internal/crosschain/provider/ledgers"
	"harbor/internal/crosschain/provider/penalty"
	"harbor/internal/crosschain/provider/rewards"
	"harbor/internal/crosschain/provider/stake"
	"harbor/internal/crosschain/provider/validators"
	"harbor/internal/crosschain/transfer"
	"harbor/internal/ledger"
)

type role struct{ sets history.Sets }

// NewRole returns what makes a ledger the provider.
func NewRole() ledger.Role { return new(role) }

func (*role) Namespace() string { return app.Namespace }

// Start writes nothing, since Found has.
func (*role) Start(c *app.Context, genesis *chain.Genesis) (ledger.Outcome, error) {
	set, err := history.Newest(c)
	if err != nil || !slices.Equal(set.Members(), genesis.Validators) || *settingsOf(c) != genesis.Settings {
		return ledger.Outcome{}, errors.New("the provider's first state was not founded with this genesis")
	}
	return outcome(c, set), nil
}

func (*role) Migrate(b *ledger.Block) {
	if b.Rules == chain.AssetRules {
		ledgers.NoteUnnamedLapses(b.Context, settingsOf(b))
	}
	if b.Rules == chain.FairRules {
		stake.LeaveSharedQueue(b.Context)
		transfer.MoveToFairRules(b.Context)
	}
	if b.Rules == chain.StrictRules {
		ledgers.ShrinkWaits(b.Context, settingsOf(b))
		// Earlier rules noted no launch.
		for _, r := range ledgers.Consumers(b) {
			b.NoteLaunches([]chain.Notice{{Ledger: r.ID, Kind: chain.NoticeLaunched}})
		}
	}
	if b.Rules == chain.ProvenRules {
		ledgers.MoveToRecordedEnds(b.Context)
	}
	if b.Rules == chain.WideRules {
		b.DiscountRecords()
	}
}

func (r *role) Begin(b *ledger.Block) {
	transfer.BeginProvider(b)
	own, settings := ownRecord(b), settingsOf(b)
	for _, report := range attendance.Observe(b.Context, b.Attendance, settings.DowntimeWindow, own.GraceEnd(b, settings)) {
		// A report that is turned away, such as one about a banned last validator, needs no answer.
		_ = r.newInquiry(b).downtime(own, &report)
		if onset, found := attendance.Onset(b, &report); found {
			_ = r.newInquiry(b).onset(own, onset)
		}
	}
}

func (r *role) Deliver(b *ledger.Block, delivery *chain.Delivery) error {
	switch err := delivery.Check(); {
	case err != nil:
		return err
	case delivery.Packet != nil:
		return r.newInquiry(b).packet(delivery.Packet)
	default:
		return r.newInquiry(b).doubleSign(delivery.Evidence)
	}
}

func (*role) End(b *ledger.Block) ledger.Outcome {
	transfer.ServeProvider(b)
	next, err := end(b)
	if err != nil {
		// No input leads here, only a pool that holds less than its books say. Going on would
		// certify wrong balances.
		panic(fmt.Sprintf("the provider's state contradicts itself at height %d: %v", b.Height, err))
	}
	return outcome(b.Context, next)
}

func end(b *ledger.Block) (next *chain.Set, err error) {
	c, signers := b.Context, b.Previous.NextSigners
	penalty.Resume(c, &b.Previous.Settings)
	if err := penalty.Settle(c); err != nil {
		return nil, err
	}
	told := enact(c, signers)
	settings := settingsOf(c)
	told.notices = append(told.notices, ledgers.RetireDue(c, ledgers.DeadlinesUnder(c, settings))...)
	ending.Decide(c, signers)
	launched, err := ledgers.Decide(c, signers)
	if err != nil {
		return nil, err
	}
	for _, r := range launched {
		told.notices = append(told.notices, chain.Notice{Ledger: r.ID, Kind: chain.NoticeLaunched})
	}
	b.NoteLaunches(told.notices)
	if len(told.notices) == 0 {
		// An update has room for only so many.
		told.notices = reminder(c)
	}

	if next, err = validators.Elect(c, signers, settings.MaxValidators, told.settings != nil); err != nil {
		return nil, err
	}
	history.Append(c, signers, next, told.settings, told.notices, noteNewSeats(c, signers, next))
	history.Record(c, settings.UnbondingPeriod)
	for _, r := range launched {
		r.RecordGenesis(c, next, history.LogEnd(c), settings)
	}
	rewards.Share(c, signers, next)

	return next, stake.PayOut(c, newGate(&c.View).advance(c, settings))
}

func outcome(c *app.Context, next *chain.Set) ledger.Outcome {
	own := ownRecord(c)
	return ledger.Outcome{NextSigners: next, NextProviderHeight: c.Height, StateTerms: own.StateTerms(c), Standing: ledger.Standing{
		MaturedThrough: history.Horizon(c), Log: history.LogEnd(c),
		LeaseEnd: chain.EndOfTime, RetireAt: chain.EndOfTime,
		Settings: settingsCell.Get(c), Terms: own.Terms,
	}}
}

// ownRecord returns the provider's entry in the list of ledgers, which Found wrote.
func ownRecord(s app.State) *ledgers.Record {
	r, _ := ledgers.Get(s, chain.ProviderID)
	return r
}

func (*role) Entry(v *app.View, after uint64) ([]byte, chain.LogEnd, bool) {
	return history.Entry(v, after)
}

func (*role) Inbox(v *app.View, from chain.LedgerID) (ledger.Inbox, bool) {
	r, err := ledgers.Get(v, from)
	if err != nil || from == chain.ProviderID || !r.IsRead(v.Rules) {
		return ledger.Inbox{}, false
	}
	return ledger.Inbox{Height: r.ReadThrough(v), Time: r.Inbox.Time, Log: r.Inbox.Log, MaturedThrough: r.Inbox.MaturedThrough}, true
}
