package provider

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider/history"
	"harbor/internal/crosschain/provider/ledgers"
	"harbor/internal/crosschain/provider/stake"
	"harbor/internal/crosschain/provider/validators"
)

// A Founding is what a network starts with, apart from its balances.
type Founding struct {
	Time     chain.Time     `json:"time"`
	Settings chain.Settings `json:"settings"`
	// Fee is the provider's own fee for a transaction.
	Fee uint64 `json:"fee"`
	// StateTerms bound and price the provider's own state.
	StateTerms chain.StateTerms `json:"state_terms,omitzero"`
	// Validators past Settings.MaxValidators, by stake, start on standby.
	Validators  []Founder            `json:"validators"`
	Delegations []FoundingDelegation `json:"delegations,omitempty"`
	// Consumers run from height 0, with the ids and slots 1, 2, … in this order.
	Consumers []NewLedger `json:"consumers,omitempty"`
	// Rules is the version of Harbor's own rules that every first ledger starts on, or 0 for the newest.
	Rules uint32 `json:"rules,omitempty"`
}

// A Founder is the public record of a first validator. Its key's proof names the zero network.
type Founder struct {
	Operator chain.Address `json:"operator"`
	Registration
}

// NewFounder makes a founder's record. The API address may be empty.
func NewFounder(name string, operator chain.Address, key chain.PrivateKey, address, api string, selfStake uint64) Founder {
	return Founder{Operator: operator, Registration: Registration{
		Name: name, SigningKey: ProveKey(key, chain.Hash{}, name, operator), Address: address, API: api, Stake: selfStake,
	}}
}

// A FoundingDelegation is stake that is bonded from the start.
type FoundingDelegation struct {
	Delegator chain.Address `json:"delegator"`
	Validator string        `json:"validator"`
	Amount    uint64        `json:"amount"`
}

// Found writes the provider's first state. All stake, the founders' own too, is taken from the
// balances that app.Fund has put in store. The caller completes the genesis by setting FirstState to
// the store's root, and then Network to its NetworkID. After an error the store is of no use.
func Found(store app.Store, founding Founding) (*chain.Genesis, error) {
	settings := &founding.Settings
	if err := cmp.Or(settings.Check(), founding.StateTerms.Check()); err != nil {
		return nil, err
	}
	switch {
	case len(founding.Validators) == 0:
		return nil, errors.New("a network needs at least one validator")
	case founding.Time == 0:
		return nil, errors.New("the founding has no time")
	case founding.Fee > chain.MaxAmount:
		return nil, fmt.Errorf("the fee is over the limit of %d", chain.MaxAmount)
	case founding.Rules > chain.NewestRules:
		return nil, fmt.Errorf("this program has Harbor's rules only up to version %d", chain.NewestRules)
	}
	run := app.NewRun(store)
	c := run.Context(app.Namespace, app.Moment{Time: founding.Time, Rules: cmp.Or(founding.Rules, chain.NewestRules)})
	if err := checkStateLimit(c, founding.StateTerms); err != nil {
		return nil, err
	}
	app.SetRules(store, c.Rules)
	terms := chain.Terms{Application: stakingName, Version: Application.Version, Fee: founding.Fee}
	settingsCell.Set(c, *settings)
	ledgers.Found(c, terms)
	ownRecord(c).SetStateTerms(c, founding.StateTerms)
	if err := foundStake(run, c, &founding); err != nil {
		return nil, err
	}
	set, err := validators.Elect(c, nil, settings.MaxValidators, true)
	if err != nil {
		return nil, err
	}
	history.Begin(c, set)
	history.Record(c, settings.UnbondingPeriod)
	for _, consumer := range founding.Consumers {
		if err := foundConsumer(c, consumer, set, settings); err != nil {
			return nil, fmt.Errorf("consumer %.40q: %w", consumer.Name, err)
		}
	}
	genesis := &chain.Genesis{Name: chain.ProviderName, Time: founding.Time, Validators: set.Members(), Settings: *settings, Terms: terms}
	genesis.StartOn(c.Rules)
	return genesis, nil
}

func foundStake(run *app.Run, c *app.Context, founding *Founding) error {
	records, totals := make(map[string]*validators.Record), make(map[string]uint64)
	bond := func(d FoundingDelegation) error {
		v, known := records[d.Validator]
		if !known {
			return errors.New("there is no such validator")
		}
		totals[d.Validator] += d.Amount
		// No block holds a founding's events, and a million would only take memory.
		run.TakeEvents()
		return cmp.Or(chain.CheckAmount(d.Amount), stake.Bond(c, v.Number, d.Delegator, d.Amount))
	}
	for _, founder := range founding.Validators {
		err := founder.Check()
		if err == nil {
			records[founder.Name], err = register(c, founder.Operator, &founder.Registration)
		}
		if err == nil {
			err = bond(FoundingDelegation{founder.Operator, founder.Name, founder.Stake})
		}
		if err != nil {
			return fmt.Errorf("validator %.40q: %w", founder.Name, err)
		}
	}
	// In order of address, each delegation walks much the same paths of the state as the last.
	byAddress := func(a, b FoundingDelegation) int { return bytes.Compare(a.Delegator[:], b.Delegator[:]) }
	for _, d := range slices.SortedFunc(slices.Values(founding.Delegations), byAddress) {
		if err := bond(d); err != nil {
			return fmt.Errorf("the delegation of %v to %.40q: %w", d.Delegator, d.Validator, err)
		}
	}
	for _, founder := range founding.Validators {
		v := records[founder.Name]
		v.Change(c, func() { v.Stake = totals[v.Name] })
	}
	return nil
}

func foundConsumer(c *app.Context, consumer NewLedger, set *chain.Set, settings *chain.Settings) error {
	if err := consumer.Check(); err != nil {
		return err
	}
	r, err := consumer.propose(c, chain.Address{})
	if err != nil {
		return err
	}
	if err := r.Start(c); err != nil {
		return err
	}
	r.RecordGenesis(c, set, chain.LogEnd{}, settings)
	return nil
}
