package provider

import (
	"cmp"
	"errors"
	"fmt"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider/ledgers"
	"harbor/internal/crosschain/provider/validators"
	"harbor/internal/crosschain/provider/votes"
	"harbor/internal/crosschain/transfer"
)

// A NewLedger asks the validators to launch a consumer.
type NewLedger struct {
	Name  string      `json:"name" max:"32"`
	Terms chain.Terms `json:"terms"`
	// FirstState is the root of the ledger's first state, and FirstStateBytes the size of its file.
	FirstState      chain.Hash `json:"first_state"`
	FirstStateBytes uint64     `json:"first_state_bytes"`
	// Deposit is held while the launch waits, and always returned. It matters only when the name
	// or every place is taken by other waiting launches: one with under half of it gives way.
	Deposit uint64 `json:"deposit,omitempty"`
	// StateTerms bound and price the ledger's state.
	StateTerms chain.StateTerms `json:"state_terms,omitzero" codec:"added"`
	// Succession, unless it is zero, takes over a retired ledger's currency, holdings and transfers.
	Succession chain.Succession `json:"succession,omitzero" codec:"added"`
	// HandoverHeight is the retired ledger's last block that the first state includes. Readers of events go on
	// with the successor from there. It must be the height of that ledger's End, if one is recorded.
	HandoverHeight uint64 `json:"handover_height,omitempty" codec:"added"`
	// BlockGap, unless it is zero, has the ledger make quick blocks.
	BlockGap chain.Duration `json:"block_gap,omitempty" codec:"added"`
	// Module, unless it is zero, is the ledger's application. Otherwise validators run a program that they have installed.
	Module chain.Module `json:"module,omitzero" codec:"added"`
}

// FirstRules is the version of Harbor's rules that the launch needs.
func (n NewLedger) FirstRules() uint32 {
	switch {
	case n.BlockGap > 0, n.Module != chain.Module{}:
		return chain.ProvenRules
	case n.HandoverHeight > 0:
		return chain.FairRules
	case n.StateTerms != chain.StateTerms{} || n.Succession != chain.Succession{}:
		return chain.AssetRules
	}
	return chain.FirstRules
}

// Check refuses a launch that could never succeed.
func (n NewLedger) Check() error {
	if err := cmp.Or(chain.CheckName(n.Name), chain.CheckName(n.Terms.Application), n.StateTerms.Check(), chain.CheckBlockGap(n.BlockGap)); err != nil {
		return err
	}
	switch {
	case n.Name == chain.ProviderName:
		return fmt.Errorf("the name %s is reserved; choose another", n.Name)
	case n.Terms.Application == stakingName:
		return fmt.Errorf("only the provider runs the application %s", stakingName)
	case n.Terms.Version == 0:
		return errors.New("the application's version must be 1 or more")
	case max(n.Terms.Fee, n.FirstStateBytes, n.Deposit, n.HandoverHeight) > chain.MaxAmount:
		return fmt.Errorf("the fee, the first state's size, the deposit or the handover height is over the limit of %d", chain.MaxAmount)
	case n.Module == chain.Module{}:
		return nil
	case n.Module.Version != n.Terms.Version:
		return errors.New("the module must be the version that the terms name")
	}
	return n.Module.Check()
}

func (n NewLedger) propose(c *app.Context, launcher chain.Address) (*ledgers.Record, error) {
	if err := checkStateLimit(c, n.StateTerms); err != nil {
		return nil, err
	}
	r := &ledgers.Record{Name: n.Name, Terms: n.Terms, Bid: ledgers.Bid{
		Launcher: launcher, Deposit: n.Deposit, FirstState: n.FirstState, FirstStateBytes: n.FirstStateBytes,
	}}
	if err := ledgers.Propose(c, r, settingsOf(c)); err != nil {
		return nil, err
	}
	r.SetStateTerms(c, n.StateTerms)
	r.SetBlockGap(c, n.BlockGap)
	if err := n.claimLine(c, r); err != nil {
		return nil, err
	}
	if n.Module != (chain.Module{}) {
		r.StartFrom(c, n.Module)
	}
	return r, nil
}

func (n NewLedger) claimLine(c *app.Context, r *ledgers.Record) error {
	if n.Succession == (chain.Succession{}) {
		return ledgers.CheckNewCurrency(c)
	}
	if err := r.Claim(c, n.Succession, n.HandoverHeight); err != nil {
		return err
	}
	return transfer.CheckSuccession(c, n.Succession)
}

func checkStateLimit(c *app.Context, terms chain.StateTerms) error {
	if err := terms.CheckLimit(c.Rules); err != nil {
		return app.ErrInvalid.Because("%v", err)
	}
	return nil
}

// An Approval says that a validator holds a launching ledger's application and first state.
type Approval struct {
	Validator string         `json:"validator" max:"32"`
	Ledger    chain.LedgerID `json:"ledger_id"`
}

// Check refuses an approval from a name that no validator could have.
func (a Approval) Check() error { return chain.CheckName(a.Validator) }

// What validators vote on.
type (
	// A Motion retires a consumer, changes settings or changes a ledger's terms.
	Motion = votes.Motion
	// A SettingChange is one setting's new value, in its text form.
	SettingChange = votes.SettingChange
	// A TermsChange is a ledger's new version or fee.
	TermsChange = votes.TermsChange
)

// A Ballot is one validator's vote for a motion.
type Ballot struct {
	Validator string `json:"validator" max:"32"`
	Motion    Motion `json:"motion"`
	// Withdraw takes an earlier vote back.
	Withdraw bool `json:"withdraw,omitempty"`
}

// Check refuses a vote that could never count.
func (b Ballot) Check() error { return cmp.Or(chain.CheckName(b.Validator), b.Motion.Check()) }

// FirstRules is the version of Harbor's rules that the vote needs.
func (b Ballot) FirstRules() uint32 {
	if b.Motion.ChangesGap() || b.Motion.Proposal() > 0 {
		return chain.ProvenRules
	}
	if b.Motion.ChangesState() {
		return 2
	}
	return chain.FirstRules
}

// Launch enters a ledger as launching. It lapses unless a quorum approves it.
var Launch = app.NewOperation("launch", func(c *app.Context, n NewLedger) error {
	_, err := n.propose(c, c.Sender)
	return err
})

// Approve backs a launch. The block in which a quorum has approved is the launch height.
var Approve = app.NewOperation("approve", func(c *app.Context, a Approval) error {
	v, err := voter(c, a.Validator)
	if err != nil {
		return err
	}
	r, err := ledgers.Get(c, a.Ledger)
	if err == nil {
		r.Approve(c, v.Name)
	}
	return err
}).Vital()

// Vote backs a motion. A vote for what is already so succeeds and does nothing, since the last
// validators to vote usually come after the quorum.
var Vote = app.NewOperation("vote", func(c *app.Context, b Ballot) error {
	v, err := voter(c, b.Validator)
	if err != nil {
		return err
	}
	if b.Withdraw {
		if hadVoted := votes.Withdraw(c, v.Name, b.Motion.ID()); !hadVoted && c.Rules >= chain.GuardedRules {
			return ErrNoSuchVote.Because("%s has no open vote on that motion", v.Name)
		}
		return nil
	}
	if err := checkVoterCanPay(c, b.Motion); err != nil {
		return err
	}
	carryOut, err := prepare(c, b.Motion)
	if err == nil && (carryOut != nil || b.Motion.AtHeight > c.Height) {
		return votes.Cast(c, v.Name, b.Motion)
	}
	return err
}).Vital()

func voter(c *app.Context, name string) (*validators.Record, error) {
	v, err := operated(c, name)
	if err == nil && !v.Seated {
		return nil, ErrNotSeated.Because("%s is not in the validator set, so it has no vote", name)
	}
	return v, err
}
