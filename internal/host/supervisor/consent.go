package supervisor

import (
	"errors"
	"io/fs"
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

func readConsent(h home.Home) (node.Consent, error) {
	consent, err := home.ReadJSON[node.Consent](h.Path(consentFile))
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return node.Consent{}, nil
	case err != nil:
		return node.Consent{}, err
	}
	consent.Keep = func(renewed light.Checkpoint) error {
		return h.EditProfile(func(stored *client.Profile) { stored.Checkpoint = stored.Checkpoint.Merge(renewed) })
	}
	return *consent, nil
}

// ProfileAtStandstill returns the home's profile if a consent is what keeps it good, and otherwise nil.
// The provider may then answer nothing until more validators have that profile.
func ProfileAtStandstill(h home.Home) (*client.Profile, error) {
	consent, err := readConsent(h)
	if err != nil || consent.Time == 0 {
		return nil, err
	}
	profile, err := h.Profile()
	if err != nil || profile.Checkpoint.Time != consent.Time || profile.TooOld() {
		return nil, err
	}
	return profile, nil
}
