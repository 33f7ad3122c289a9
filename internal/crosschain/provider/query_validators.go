package provider

import (
	"cmp"
	"math"
	"slices"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider/ledgers"
	"harbor/internal/crosschain/provider/penalty"
	"harbor/internal/crosschain/provider/stake"
	"harbor/internal/crosschain/provider/validators"
)

// The statuses of a validator. It shows the first that applies.
const (
	StatusBanned  = "banned"
	StatusLeft    = "left"
	StatusJailed  = "jailed"
	StatusActive  = "active"
	StatusStandby = "standby"
)

// A Validator is anyone who has ever registered.
type Validator struct {
	Name     string        `json:"name"`
	Stake    uint64        `json:"stake"`
	Status   string        `json:"status"`
	Operator chain.Address `json:"operator"`
	// A ledger signs with Key once its P has reached KeySince.
	Key      chain.PublicKey `json:"key"`
	KeySince uint64          `json:"key_since"`
	Address  string          `json:"address"`
	API      string          `json:"api"`
	// InSet is whether it is in the newest set, as a last validator is even when banned.
	InSet bool `json:"in_set"`
	// LeftSetAt is the last provider block that removed it from the set, or 0. While it is out, a
	// ledger whose P has reached this needs nothing more from it.
	LeftSetAt uint64 `json:"left_set_at"`
}

func describeValidator(r *validators.Record) Validator {
	v := Validator{
		Name: r.Name, Stake: r.Stake, Status: StatusStandby, Operator: r.Operator, Key: r.Key, KeySince: r.KeySince,
		Address: r.Address, API: r.API, InSet: r.Seated, LeftSetAt: r.UnseatedAt,
	}
	switch {
	case r.Banned:
		v.Status = StatusBanned
	case r.Left:
		v.Status = StatusLeft
	case r.Jailed:
		v.Status = StatusJailed
	case r.Seated:
		v.Status = StatusActive
	}
	return v
}

// A ValidatorsRequest asks for the validators from a name on.
type ValidatorsRequest struct {
	From string `json:"from,omitempty"`
}

// A ValidatorList is a page of validators in order of name.
type ValidatorList struct {
	Validators []Validator `json:"validators"`
	// Next asks for the next page, if there is one.
	Next *ValidatorsRequest `json:"next,omitempty"`
}

const validatorsPerPage = 1000

// ValidatorsQuery lists the validators of every status.
var ValidatorsQuery = app.NewQuery("validators", func(v *app.View, request ValidatorsRequest) (ValidatorList, error) {
	list := ValidatorList{Validators: []Validator{}}
	for name, r := range validators.From(v, request.From) {
		if len(list.Validators) == validatorsPerPage {
			list.Next = &ValidatorsRequest{From: name}
			break
		}
		list.Validators = append(list.Validators, describeValidator(&r))
	}
	return list, nil
})

// A Penalty is the one answer to one offence.
type Penalty struct {
	// Number counts the network's penalties from 1.
	Number    uint64         `json:"number"`
	Validator string         `json:"validator"`
	Offence   string         `json:"offence"`
	Ledger    string         `json:"ledger"`
	LedgerID  chain.LedgerID `json:"ledger_id"`
	// Height is on that ledger, and ProviderHeight is its P: of all those proven, the one with the most stake.
	// Stake adds up the most that each holder had at any of them.
	Height         uint64 `json:"height"`
	ProviderHeight uint64 `json:"provider_height"`
	Stake          uint64 `json:"stake"`
	// Amount is Fraction of Stake, rounded down. Evidence of another height can raise both.
	Fraction chain.Fraction `json:"fraction"`
	Amount   uint64         `json:"amount"`
	// BanHeight and SlashHeight are the provider blocks that took the first proof and fix the slash,
	// or its latest raise.
	BanHeight   uint64 `json:"ban_height"`
	SlashHeight uint64 `json:"slash_height"`
	// Burned is what has been collected. Once Settled, it is Amount unless some holder had too little left.
	Burned  uint64 `json:"burned"`
	Settled bool   `json:"settled"`
	// Votes are the two that conflict. Downtime has none.
	Votes []chain.Vote `json:"votes"`
	// GraverStake is the least stake on which evidence after SlashHeight may raise the penalty: 1 since
	// version 3 of the rules. It is left out once none can.
	GraverStake uint64 `json:"graver_stake,omitempty"`
	// RaisedFrom is the penalty as it stood before each raise, oldest first.
	RaisedFrom []PenaltyStage `json:"raised_from,omitempty"`
	// ProvenHeights counts the provider heights at which the offence is proven.
	ProvenHeights uint64 `json:"proven_heights"`
	// Unlisted is the part of Burned from before version 3 of the rules. Only blocks say who paid it.
	Unlisted uint64 `json:"unlisted,omitempty"`
}

// A PenaltyStage is a penalty as it stood before a raise.
type PenaltyStage struct {
	LedgerID       chain.LedgerID `json:"ledger_id"`
	Height         uint64         `json:"height"`
	ProviderHeight uint64         `json:"provider_height"`
	Stake          uint64         `json:"stake"`
	Amount         uint64         `json:"amount"`
	SlashHeight    uint64         `json:"slash_height"`
	Burned         uint64         `json:"burned"`
}

// Stages returns RaisedFrom, and then the penalty as it stands.
func (p *Penalty) Stages() []PenaltyStage {
	return append(slices.Clone(p.RaisedFrom), PenaltyStage{p.LedgerID, p.Height, p.ProviderHeight, p.Stake, p.Amount, p.SlashHeight, p.Burned})
}

func describePenalty(v *app.View, r *penalty.Record) Penalty {
	// A ledger that has run is never deleted.
	scene, _ := ledgers.Get(v, r.Ledger)
	p := Penalty{
		Number: r.Number, Validator: r.Validator, Offence: r.Offence, Ledger: scene.Name, LedgerID: r.Ledger,
		Height: r.Height, ProviderHeight: r.ProviderHeight, Stake: r.Stake, Fraction: r.Collection.Fraction, Amount: r.Amount(),
		SlashHeight: r.SlashHeight, Burned: r.Collection.Burned, Settled: r.Settled,
		Votes: append([]chain.Vote{}, r.Votes...), GraverStake: r.GraverStake(v, validators.Get(v, r.Validator)),
	}
	for _, s := range r.Earlier(v) {
		p.RaisedFrom = append(p.RaisedFrom, PenaltyStage{s.Ledger, s.Height, s.ProviderHeight, s.Stake, p.Fraction.Of(s.Stake), s.SlashHeight, s.Burned})
	}
	p.ProvenHeights, p.Unlisted = r.Heights(v)
	p.BanHeight = p.Stages()[0].SlashHeight - SlashDelay
	return p
}

const penaltiesPerPage = 200

// A ValidatorDetail is a validator with its record.
type ValidatorDetail struct {
	Validator
	// Holders counts the accounts that have stake with it, or had since the horizon.
	Holders uint64 `json:"holders"`
	// Penalties are its newest 200, oldest first.
	Penalties []Penalty `json:"penalties"`
}

// ValidatorQuery gives one validator.
var ValidatorQuery = app.NewQuery("validator", func(v *app.View, request ValidatorName) (ValidatorDetail, error) {
	r, err := validators.Named(v, request.Validator)
	if err != nil {
		return ValidatorDetail{}, err
	}
	newest := penalty.Against(v, r.Name, penaltiesPerPage)
	detail := ValidatorDetail{describeValidator(r), stake.Holders(v, r.Number), make([]Penalty, len(newest))}
	for i := range newest {
		detail.Penalties[len(newest)-1-i] = describePenalty(v, &newest[i])
	}
	return detail, nil
})

// A PenaltiesRequest asks for the penalties numbered From and lower, or for the newest if it is 0.
type PenaltiesRequest struct {
	From uint64 `json:"from,omitempty"`
}

// A PenaltyList is a page of penalties, newest first.
type PenaltyList struct {
	Penalties []Penalty `json:"penalties"`
	// Next asks for the next page, if there is one.
	Next *PenaltiesRequest `json:"next,omitempty"`
}

// PenaltiesQuery lists the network's penalties.
var PenaltiesQuery = app.NewQuery("penalties", func(v *app.View, request PenaltiesRequest) (PenaltyList, error) {
	list, stages := PenaltyList{Penalties: []Penalty{}}, 0
	for r := range penalty.Newest(v, cmp.Or(request.From, math.MaxUint64)) {
		if stages >= penaltiesPerPage {
			list.Next = &PenaltiesRequest{From: r.Number}
			break
		}
		p := describePenalty(v, &r)
		list.Penalties, stages = append(list.Penalties, p), stages+1+len(p.RaisedFrom)
	}
	return list, nil
})
