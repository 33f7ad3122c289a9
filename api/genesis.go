package api

import (
	"harbor/api/harborv1"
	"harbor/chain"
)

// Validators makes the messages for the members of a set.
func Validators(members []chain.Validator) []*harborv1.Validator {
	list := make([]*harborv1.Validator, len(members))
	for i, v := range members {
		list[i] = &harborv1.Validator{
			Name: v.Name, Power: v.Power, Key: v.Key.String(), Operator: v.Operator.String(), Address: v.Address,
		}
	}
	return list
}

// ParseSet reads a validator set.
func ParseSet(list []*harborv1.Validator) (*chain.Set, error) {
	var f fields
	members := f.validators(list)
	if f.err != nil {
		return nil, f.err
	}
	return chain.NewSet(members)
}

func (f *fields) validators(list []*harborv1.Validator) []chain.Validator {
	if len(list) > chain.MaxValidators {
		f.fail("validators", "there are over %d", chain.MaxValidators)
		return nil
	}
	members := make([]chain.Validator, len(list))
	for i, m := range list {
		members[i] = chain.Validator{
			Name: f.text("name", m.GetName(), 32), Power: m.GetPower(),
			Operator: f.address("operator", m.GetOperator()), Address: f.text("address", m.GetAddress(), 128),
		}
		f.parse("key", m.GetKey(), &members[i].Key)
	}
	return members
}

// Settings makes the message for a network's settings.
func Settings(s *chain.Settings) *harborv1.Settings {
	return &harborv1.Settings{
		BlockIntervalMs: uint64(s.BlockInterval), MaxValidators: s.MaxValidators,
		UnbondingPeriodMs: uint64(s.UnbondingPeriod), MaturityPeriodMs: uint64(s.MaturityPeriod),
		TrustPeriodMs: uint64(s.TrustPeriod), RetireAfterMs: uint64(s.RetireAfter),
		ClockAllowanceMs: uint64(s.ClockAllowance), LaunchGraceMs: uint64(s.LaunchGrace),
		DoubleSignSlashPpm: uint32(s.DoubleSignSlash), DowntimeWindow: s.DowntimeWindow,
		DowntimeSlashPpm: uint32(s.DowntimeSlash), DowntimeOutcome: s.DowntimeOutcome,
	}
}

// ParseSettings reads a network's settings.
func ParseSettings(m *harborv1.Settings) (chain.Settings, error) {
	var f fields
	settings := f.settings(m)
	return settings, f.err
}

func (f *fields) settings(m *harborv1.Settings) chain.Settings {
	return chain.Settings{
		BlockInterval: chain.Duration(m.GetBlockIntervalMs()), MaxValidators: m.GetMaxValidators(),
		UnbondingPeriod: chain.Duration(m.GetUnbondingPeriodMs()), MaturityPeriod: chain.Duration(m.GetMaturityPeriodMs()),
		TrustPeriod: chain.Duration(m.GetTrustPeriodMs()), RetireAfter: chain.Duration(m.GetRetireAfterMs()),
		ClockAllowance: chain.Duration(m.GetClockAllowanceMs()), LaunchGrace: chain.Duration(m.GetLaunchGraceMs()),
		DoubleSignSlash: chain.Fraction(m.GetDoubleSignSlashPpm()), DowntimeWindow: m.GetDowntimeWindow(),
		DowntimeSlash:   chain.Fraction(m.GetDowntimeSlashPpm()),
		DowntimeOutcome: f.text("downtime_outcome", m.GetDowntimeOutcome(), 8),
	}
}

// Terms makes the message for a ledger's terms.
func Terms(t chain.Terms) *harborv1.Terms {
	return &harborv1.Terms{Application: t.Application, Version: t.Version, Fee: t.Fee}
}

// ParseTerms reads a ledger's terms.
func ParseTerms(m *harborv1.Terms) (chain.Terms, error) {
	var f fields
	terms := f.terms(m)
	return terms, f.err
}

func (f *fields) terms(m *harborv1.Terms) chain.Terms {
	return chain.Terms{Application: f.text("application", m.GetApplication(), 32), Version: m.GetVersion(), Fee: m.GetFee()}
}

// Genesis makes the message for a ledger's genesis.
func Genesis(g *chain.Genesis) *harborv1.Genesis {
	m := &harborv1.Genesis{
		Network: g.Network.String(), LedgerId: uint32(g.Ledger), Name: g.Name, Slot: uint32(g.Slot),
		TimeMs: uint64(g.Time), ProviderHeight: g.ProviderHeight, Updates: LogEnd(g.Updates),
		Validators: Validators(g.Validators), Settings: Settings(&g.Settings), Terms: Terms(g.Terms),
		FirstState: g.FirstState.String(), Rules: g.Rules, StateLimitMib: g.StateTerms.LimitMiB, StatePrice: g.StateTerms.Price,
		BlockGapMs: uint64(g.BlockGap),
	}
	if g.Module != (chain.Hash{}) {
		m.Module = g.Module.String()
	}
	return m
}

// ParseGenesis reads a ledger's genesis.
func ParseGenesis(m *harborv1.Genesis) (*chain.Genesis, error) {
	var f fields
	g := &chain.Genesis{
		Domain: chain.Domain{Network: f.hash("network", m.GetNetwork()), Ledger: chain.LedgerID(m.GetLedgerId())},
		Name:   f.text("name", m.GetName(), 32), Slot: f.byte("slot", m.GetSlot()),
		Time: chain.Time(m.GetTimeMs()), ProviderHeight: m.GetProviderHeight(),
		Updates: f.logEnd("updates", m.GetUpdates()), Validators: f.validators(m.GetValidators()),
		Settings: f.settings(m.GetSettings()), Terms: f.terms(m.GetTerms()),
		FirstState: f.hash("first_state", m.GetFirstState()), Rules: m.GetRules(),
		StateTerms: chain.StateTerms{LimitMiB: m.GetStateLimitMib(), Price: m.GetStatePrice()},
		BlockGap:   chain.Duration(m.GetBlockGapMs()),
	}
	if m.GetModule() != "" {
		g.Module = f.hash("module", m.GetModule())
	}
	if f.err != nil {
		return nil, f.err
	}
	return g, nil
}
