// Package votes counts the validators' votes on motions, and holds each motion that a quorum has
// passed until its height.
package votes

import (
	"crypto/sha256"
	"errors"
	"fmt"

	"harbor/chain"
	"harbor/codec"
)

// A Motion is one change that needs a quorum. Exactly one of Retire, Settings and Terms is set,
// except that Settings beside Terms change that ledger's state terms: see StateLimit.
// ForProposal makes the motion for a new module.
// Votes add up only if their motions are the same in every field.
type Motion struct {
	// Retire is the id of a consumer to give notice to.
	Retire   *chain.LedgerID `json:"retire,omitempty"`
	Settings []SettingChange `json:"settings,omitempty" max:"16"`
	Terms    *TermsChange    `json:"terms,omitempty"`
	// AtHeight is the provider block that makes the change. If the quorum comes later, or this is
	// 0, it is the block that completes the quorum.
	AtHeight uint64 `json:"at_height,omitempty"`
}

// A SettingChange is a setting's name and its new value, as chain.Settings.Set takes them.
type SettingChange struct {
	Name  string `json:"name" max:"32"`
	Value string `json:"value" max:"32"`
}

// A TermsChange changes the terms of a consumer or of the provider.
type TermsChange struct {
	Ledger chain.LedgerID `json:"ledger_id"`
	// Version is the application's new version, or 0 to keep it. It cannot fall.
	Version uint32 `json:"version,omitempty"`
	// Fee is the new fee, or absent to keep it.
	Fee *uint64 `json:"fee,omitempty"`
}

// Check refuses a motion that no state could accept.
func (m Motion) Check() error {
	kinds := 0
	for _, set := range []bool{m.Retire != nil, len(m.Settings) > 0 && m.Terms == nil, m.Terms != nil} {
		if set {
			kinds++
		}
	}
	switch {
	case kinds != 1:
		return errors.New("a motion is exactly one of a retirement, a change of settings and a change of terms")
	case m.AtHeight > chain.MaxAmount:
		return fmt.Errorf("the motion's height is over the limit of %d", chain.MaxAmount)
	case m.Retire != nil && *m.Retire == chain.ProviderID:
		return errors.New("the provider cannot be retired")
	case m.Terms != nil && m.Terms.Version == 0 && m.Terms.Fee == nil && !m.ChangesState():
		return errors.New("the change of terms has neither a version nor a fee, nor a limit or price of state")
	case m.Terms != nil && m.Terms.Fee != nil && *m.Terms.Fee > chain.MaxAmount:
		return fmt.Errorf("the fee is over the limit of %d", chain.MaxAmount)
	case m.Proposal() > 0:
		return nil
	case m.ChangesState():
		_, stateErr := m.AmendState(chain.StateTerms{})
		_, gapErr := m.AmendGap(0)
		return errors.Join(stateErr, gapErr)
	}
	return m.setAll(new(chain.Settings))
}

// ID names the motion.
func (m Motion) ID() chain.Hash { return sha256.Sum256(codec.Encode(&m)) }

func (m Motion) setAll(settings *chain.Settings) error {
	for _, change := range m.Settings {
		if err := settings.Set(change.Name, change.Value); err != nil {
			return err
		}
	}
	return nil
}

// Amend returns the settings after the motion, or the reason why they could not stand.
func (m Motion) Amend(settings chain.Settings) (chain.Settings, error) {
	if err := m.setAll(&settings); err != nil {
		return settings, err
	}
	return settings, settings.Check()
}

// Amend returns the terms after the change, or the reason why they could not stand.
func (t *TermsChange) Amend(terms chain.Terms) (chain.Terms, error) {
	if t.Version != 0 && t.Version < terms.Version {
		return terms, fmt.Errorf("the ledger runs version %d, and cannot go back to %d", terms.Version, t.Version)
	}
	terms.Version = max(terms.Version, t.Version)
	if t.Fee != nil {
		terms.Fee = *t.Fee
	}
	return terms, nil
}
