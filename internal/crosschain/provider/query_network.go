package provider

import (
	"fmt"
	"slices"
	"strconv"
	"time"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider/history"
	"harbor/internal/crosschain/provider/ledgers"
	"harbor/internal/crosschain/provider/votes"
)

// An Overview is the provider as a whole.
type Overview struct {
	Height   uint64         `json:"height"`
	Time     chain.Time     `json:"time"`
	Settings chain.Settings `json:"settings"`
	Terms    chain.Terms    `json:"terms"`
	Updates  chain.LogEnd   `json:"updates"`
	Horizon  uint64         `json:"horizon"`
	// HeldBy is why the horizon has not reached the next block. It is null until there is one.
	HeldBy *Wait `json:"held_by"`
	// Staked is the balance of StakePool: all that is bonded or unbonding, and any gift to it.
	Staked uint64 `json:"staked"`
	Supply uint64 `json:"supply"`
}

// OverviewQuery gives the settings, the horizon and who holds it.
var OverviewQuery = app.NewQuery("overview", func(v *app.View, _ struct{}) (Overview, error) {
	f := newForecast(v)
	o := Overview{
		Height: v.Height, Time: v.Time, Settings: *f.settings, Terms: ownRecord(v).Terms, Updates: history.LogEnd(v),
		Horizon: f.horizon, Staked: v.Balance(StakePool), Supply: v.Supply(),
	}
	if f.horizon < v.Height {
		o.HeldBy = new(f.wait(f.horizon + 1))
	}
	return o, nil
})

// The states of a ledger, as far as the provider knows. Only its own nodes know of a halt or stall.
const (
	StateLaunching = ledgers.Launching
	StateRunning   = ledgers.Running
	StateRetiring  = ledgers.Retiring
	StateRetired   = ledgers.Retired
)

// A Deadline passes when the provider has reached both its time and its height.
type Deadline = ledgers.Point

// A Ledger is the provider or a consumer.
type Ledger struct {
	ID    chain.LedgerID `json:"id"`
	Name  string         `json:"name"`
	State string         `json:"state"`
	Terms chain.Terms    `json:"terms"`
	// Slot, LaunchHeight and LaunchTime mean nothing while it is launching.
	Slot         uint8      `json:"slot"`
	LaunchHeight uint64     `json:"launch_height"`
	LaunchTime   chain.Time `json:"launch_time,omitzero"`

	Launcher        chain.Address `json:"launcher,omitzero"`
	Deposit         uint64        `json:"deposit,omitempty"`
	FirstState      chain.Hash    `json:"first_state"`
	FirstStateBytes uint64        `json:"first_state_bytes"`
	// Approvals name validators. The launch needs ApprovedPower to be over two thirds of SetPower.
	Approvals     []string `json:"approvals"`
	ApprovedPower uint64   `json:"approved_power"`
	SetPower      uint64   `json:"set_power"`

	// MaturedThrough is the acknowledgement that the provider has taken. It came with the
	// consumer's header of ReportedHeight and ReportedTime. Reports counts its outbox's entries.
	MaturedThrough uint64     `json:"matured_through"`
	ReportedHeight uint64     `json:"reported_height"`
	ReportedTime   chain.Time `json:"reported_time,omitzero"`
	Reports        uint64     `json:"reports"`
	// Deadline is when a launching ledger lapses, a running one is overdue unless it acknowledges
	// more, and a retiring one is or was retired. It is null if there is none.
	Deadline *Deadline `json:"deadline"`
	// VoteBy is set while a running consumer's acknowledgement is late. It is the last moment at which a
	// vote to retire the consumer delays no withdrawal, and may have passed.
	VoteBy chain.Time `json:"vote_by,omitzero"`
}

// Advice says what validators can do about a consumer whose acknowledgement is late, and is empty for any other ledger.
func (l *Ledger) Advice(now chain.Time) string {
	if l.VoteBy == 0 {
		return ""
	}
	when := "A vote by " + l.VoteBy.Std().Format(time.RFC3339) + " delays no withdrawal"
	if l.VoteBy < now {
		when = "Each moment without one can delay withdrawals further"
	}
	return fmt.Sprintf("%s is late with its acknowledgement, which every withdrawal waits for. If its nodes and relays run again, it catches up by itself. "+
		"If it is gone for good, validators must vote it out with `harbor consumer retire %[1]s`. %s", l.Name, when)
}

func describeLedger(v *app.View, r *ledgers.Record, deadlines ledgers.Deadlines) Ledger {
	l := Ledger{
		ID: r.ID, Name: r.Name, State: r.State, Terms: r.Terms,
		Slot: r.Slot, LaunchHeight: r.Launched.Height, LaunchTime: r.Launched.Time,
		Launcher: r.Bid.Launcher, Deposit: r.Bid.Deposit, FirstState: r.Bid.FirstState, FirstStateBytes: r.Bid.FirstStateBytes,
		Approvals: append([]string{}, r.Bid.Approvals...), ApprovedPower: r.Bid.ApprovedPower, SetPower: r.Bid.SetPower,
		MaturedThrough: r.Inbox.MaturedThrough, ReportedHeight: r.Inbox.Height, ReportedTime: r.Inbox.Time, Reports: r.Inbox.Log.Length,
	}
	switch {
	case r.State == StateLaunching:
		l.Deadline = &Deadline{Time: r.Bid.LapsesAt}
	case r.State != StateRunning:
		l.Deadline = new(r.RetiresAt)
	case r.ID != chain.ProviderID:
		if overdue := deadlines.OverdueAt(v, r); overdue.Time < chain.EndOfTime {
			l.Deadline = &overdue
		}
		l.VoteBy = deadlines.VoteBy(v, r)
	}
	return l
}

// A LedgersRequest asks for the ledgers from an id on.
type LedgersRequest struct {
	From chain.LedgerID `json:"from,omitempty"`
}

// A LedgerList is a page of ledgers in order of id, so the provider is the very first.
type LedgerList struct {
	Ledgers []Ledger `json:"ledgers"`
	// Next asks for the next page, if there is one.
	Next *LedgersRequest `json:"next,omitempty"`
}

const ledgersPerPage = 256

// LedgersQuery lists the ledgers in every state.
var LedgersQuery = app.NewQuery("ledgers", func(v *app.View, request LedgersRequest) (LedgerList, error) {
	list, deadlines := LedgerList{Ledgers: []Ledger{}}, ledgers.DeadlinesUnder(v, settingsOf(v))
	for id, r := range ledgers.From(v, request.From) {
		if len(list.Ledgers) == ledgersPerPage {
			list.Next = &LedgersRequest{From: id}
			break
		}
		list.Ledgers = append(list.Ledgers, describeLedger(v, &r, deadlines))
	}
	return list, nil
})

// A LedgerRequest means the newest ledger that has launched under a name, or without a name the one with
// that id. A launch that waits answers to its name only if no ledger has had it.
type LedgerRequest struct {
	Name string         `json:"name,omitempty"`
	ID   chain.LedgerID `json:"id,omitempty"`
}

// ParseLedger reads a ledger's name or its id, as a user writes either. No name starts with a digit.
func ParseLedger(text string) (LedgerRequest, error) {
	if id, err := strconv.ParseUint(text, 10, 32); err == nil {
		return LedgerRequest{ID: chain.LedgerID(id)}, nil
	}
	if err := chain.CheckName(text); err != nil {
		return LedgerRequest{}, fmt.Errorf("a ledger is given by its id or its name, and %w", err)
	}
	return LedgerRequest{Name: text}, nil
}

// Matches reports whether the request could mean the ledger of that name and id.
func (r LedgerRequest) Matches(name string, id chain.LedgerID) bool {
	return r.Name == name || r.Name == "" && r.ID == id
}

// IsChosen reports whether a user's list of names and ids has a ledger. An empty list has all.
func IsChosen(list []string, name string, id chain.LedgerID) bool {
	return len(list) == 0 || slices.ContainsFunc(list, func(text string) bool {
		request, err := ParseLedger(text)
		return err == nil && request.Matches(name, id)
	})
}

func (r LedgerRequest) find(v *app.View, byName func(app.State, string) (*ledgers.Record, error)) (*ledgers.Record, error) {
	if r.Name == "" {
		return ledgers.Get(v, r.ID)
	}
	return byName(v, r.Name)
}

// LedgerQuery gives one ledger.
var LedgerQuery = app.NewQuery("ledger", func(v *app.View, request LedgerRequest) (Ledger, error) {
	r, err := request.find(v, ledgers.Named)
	if err != nil {
		return Ledger{}, err
	}
	return describeLedger(v, r, ledgers.DeadlinesUnder(v, settingsOf(v))), nil
})

// A LedgerDetail is a ledger with all else that a validator weighs before it approves or changes it.
type LedgerDetail struct {
	Ledger
	Code
	StateTerms chain.StateTerms `json:"state_terms"`
	// BlockGap is 0 unless the ledger makes quick blocks.
	BlockGap chain.Duration `json:"block_gap,omitempty"`
	// ProviderRules is the version of Harbor's rules that the provider is on, and a launch starts on.
	ProviderRules uint32 `json:"provider_rules"`
	// Contested means that the ledger is launching, and that another launch may have waited under its
	// name before. Only its id then says which of them is meant.
	Contested bool `json:"contested,omitempty"`
	// Succession is what the ledger takes over from a retired one, or asks to.
	Succession chain.Succession `json:"succession,omitzero"`
}

// LedgerDetailQuery is LedgerQuery with more. That one stays as it is, since every client finds its
// ledgers by it, and a node of another release must be able to prove it. Here a name means the launch that
// waits under it, if one does.
var LedgerDetailQuery = app.NewQuery("ledger-detail", func(v *app.View, request LedgerRequest) (LedgerDetail, error) {
	r, err := request.find(v, ledgers.Newest)
	if err != nil {
		return LedgerDetail{}, err
	}
	return LedgerDetail{
		Ledger:     describeLedger(v, r, ledgers.DeadlinesUnder(v, settingsOf(v))),
		StateTerms: r.StateTerms(v), ProviderRules: v.Rules, Contested: r.State == StateLaunching && r.IsContested(v),
		Succession: ledgers.SuccessionOf(v, r.ID), BlockGap: r.BlockGap(v), Code: describeCode(v, r),
	}, nil
})

// GenesisQuery gives the genesis of a consumer that has launched, for ever. Its network is the view's.
var GenesisQuery = app.NewQuery("genesis", func(v *app.View, request LedgerRequest) (*chain.Genesis, error) {
	r, err := request.find(v, ledgers.Named)
	if err != nil {
		return nil, err
	}
	return ledgers.Genesis(v, r.ID)
})

// A Tally is a motion with the validators that back it.
type Tally = votes.Tally

// Votes are the motions under way.
type Votes struct {
	// An Open motion passes when its power is over two thirds of SetPower.
	Open     []Tally `json:"open"`
	SetPower uint64  `json:"set_power"`
	// Scheduled motions have passed, and wait for their height.
	Scheduled []Motion `json:"scheduled"`
}

// VotesQuery lists the motions under way.
var VotesQuery = app.NewQuery("votes", func(v *app.View, _ struct{}) (Votes, error) {
	set, err := history.Newest(v)
	if err != nil {
		return Votes{}, err
	}
	return Votes{Open: votes.Open(v, set), SetPower: set.Power(), Scheduled: append([]Motion{}, votes.Scheduled(v)...)}, nil
})
