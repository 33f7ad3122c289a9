package provider

import (
	"cmp"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/attendance"
	"harbor/internal/crosschain/provider/history"
	"harbor/internal/crosschain/provider/ledgers"
	"harbor/internal/crosschain/provider/votes"
)

// news is what a block has to tell the consumers, apart from the set.
type news struct {
	settings *chain.Settings
	notices  []chain.Notice
}

// prepare checks a motion against the state, and returns the step that would carry it out now, or
// nil if it would change nothing.
func prepare(c *app.Context, m Motion) (carryOut func(*news), err error) {
	switch {
	case m.Retire != nil:
		return prepareRetirement(c, *m.Retire)
	case m.Proposal() > 0:
		return prepareUpgrade(c, m.Terms.Ledger, m.Proposal())
	case m.Terms != nil:
		return prepareTerms(c, m)
	default:
		return prepareSettings(c, m)
	}
}

func prepareRetirement(c *app.Context, id chain.LedgerID) (func(*news), error) {
	r, err := ledgers.Get(c, id)
	switch {
	case err != nil:
		return nil, err
	case r.State == ledgers.Launching:
		return nil, app.ErrNotAllowed.Because("%s has not launched; it lapses if it is not approved", r.Name)
	case r.State != ledgers.Running:
		return nil, nil
	}
	return func(n *news) {
		n.notices = append(n.notices, r.GiveNotice(c, ledgers.DeadlinesUnder(c, settingsOf(c))))
	}, nil
}

func prepareTerms(c *app.Context, m Motion) (func(*news), error) {
	r, err := ledgers.Get(c, m.Terms.Ledger)
	if err != nil {
		return nil, err
	}
	if !r.IsSecured() {
		return nil, app.ErrNotAllowed.Because("%s is %s, so its terms cannot change", r.Name, r.State)
	}
	if c.Rules >= chain.StrictRules && r.ID == chain.ProviderID && m.Terms.Version > r.Terms.Version {
		return nil, app.ErrInvalid.Because("no program has version %d of the provider's application, so every node would stop", m.Terms.Version)
	}
	if err := checkVersionVote(c, r, m.Terms.Version); err != nil {
		return nil, err
	}
	var oldState chain.StateTerms
	// A read costs work, which must stay the same for a vote under the first rules.
	if m.ChangesState() {
		oldState = r.StateTerms(c)
	}
	terms, termsErr := m.Terms.Amend(r.Terms)
	state, stateErr := m.AmendState(oldState)
	oldGap := r.BlockGap(&c.View)
	gap, gapErr := m.AmendGap(oldGap)
	if err := cmp.Or(termsErr, stateErr, gapErr); err != nil {
		return nil, app.ErrInvalid.Because("%v", err)
	}
	if err := checkStateLimit(c, state); err != nil && state.LimitMiB != oldState.LimitMiB {
		return nil, err
	}
	if terms == r.Terms && state == oldState && gap == oldGap {
		return nil, nil
	}
	return func(n *news) {
		var notices []chain.Notice
		if terms != r.Terms {
			notices = append(notices, r.ChangeTerms(c, terms))
		}
		if state != oldState {
			notices = append(notices, r.ChangeStateTerms(c, state))
		}
		if gap != oldGap {
			notices = append(notices, r.ChangeBlockGap(c, gap))
		}
		if r.ID != chain.ProviderID {
			n.notices = append(n.notices, notices...)
		}
	}, nil
}

func prepareSettings(c *app.Context, m Motion) (func(*news), error) {
	before := settingsOf(c)
	after, err := m.Amend(*before)
	if err == nil && c.Rules >= chain.StrictRules {
		err = after.CheckMargins(before)
	}
	if err == nil && c.Rules >= chain.GuardedRules {
		err = after.CheckTrustFor(before)
	}
	if err != nil {
		return nil, app.ErrInvalid.Because("%v", err)
	}
	if after == *before {
		return nil, nil
	}
	return func(n *news) {
		ledgers.ChangePeriods(c, before, &after)
		history.EndEra(c, before)
		attendance.ChangeWindow(c, before.DowntimeWindow, after.DowntimeWindow)
		settingsCell.Set(c, after)
		c.Emit(chain.Event{Kind: EventSettings})
		n.settings = &after
	}, nil
}

// enact carries out the motions that are due. Each is checked again, as others may have come first.
func enact(c *app.Context, signers *chain.Set) (n news) {
	for _, motion := range votes.Decide(c, signers) {
		event := chain.Event{Kind: EventEnacted, Subject: motion.ID().String()}
		if carryOut, err := prepare(c, motion); err != nil || !quorumCanPay(c, motion, signers) {
			event.Kind = EventVoid
		} else if carryOut != nil {
			carryOut(&n)
		}
		c.Emit(event)
	}
	return n
}
