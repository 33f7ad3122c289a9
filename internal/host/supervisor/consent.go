package supervisor

import (
	"errors"
	"io/fs"
	"os"
	"time"

	"harbor/chain"
	"harbor/client"
	"harbor/internal/host/home"
	"harbor/internal/node"
	"harbor/light"
)

const consentFile = "standstill.json"

// ConsentToResume lets a validator's provider node start from a block that is older than its trust.
func ConsentToResume(h home.Home, block chain.Hash) (node.Consent, error) {
	consent := node.Consent{Block: block, Time: chain.TimeOf(time.Now())}
	return consent, home.WriteJSON(h.Path(consentFile), consent)
}

// WithdrawConsent ends any consent to resume.
func WithdrawConsent(h home.Home) error {
	if err := os.Remove(h.Path(consentFile)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// A keptConsent never enters the stored profile, whose date cannot be taken back, and by which commands verify receipts.
type keptConsent struct {
	node.Consent
	// Renewed is what it amounts to, once the provider's node has found the block.
	Renewed *light.Checkpoint `json:"checkpoint,omitempty"`
}

// readConsent returns none with an error. That is safe to go by: a node that needs one then refuses to start, and asks for it.
func readConsent(h home.Home) (keptConsent, error) {
	kept, err := home.ReadJSON[keptConsent](h.Path(consentFile))
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return keptConsent{}, nil
	case err != nil:
		return keptConsent{}, err
	// It was given by a clock that was ahead. Left alone, it would come into force when its time came.
	case kept.Time > chain.TimeOf(time.Now()):
		return keptConsent{}, WithdrawConsent(h)
	}
	// The provider's node makes a damaged checkpoint anew.
	if kept.Renewed != nil && (kept.Renewed.Set == nil || kept.Renewed.Time != kept.Time) {
		kept.Renewed = nil
	}
	kept.Keep = func(renewed light.Checkpoint) error {
		return home.WriteJSON(h.Path(consentFile), keptConsent{kept.Consent, &renewed})
	}
	return *kept, nil
}

// renew moves a checkpoint up to the consent's, and reports whether that is newer.
func (c keptConsent) renew(checkpoint *light.Checkpoint) bool {
	isNewer := c.Renewed != nil && c.Renewed.Network == checkpoint.Network && c.Renewed.Time > checkpoint.Time
	if isNewer {
		*checkpoint = checkpoint.Merge(*c.Renewed)
	}
	return isNewer
}

// ProfileAtStandstill returns the home's profile, renewed, if a consent is what makes it good, and otherwise nil.
// The provider may then answer nothing until more validators have that profile.
func ProfileAtStandstill(h home.Home) (*client.Profile, error) {
	consent, _ := readConsent(h) // Nodes log the damage.
	if consent.Renewed == nil {
		return nil, nil
	}
	profile, err := h.Profile()
	if err != nil || !profile.TooOld() || !consent.renew(&profile.Checkpoint) || profile.TooOld() {
		return nil, err
	}
	return profile, nil
}
