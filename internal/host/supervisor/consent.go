package supervisor

import (
	"errors"
	"io/fs"
	"time"

	"harbor/chain"
	"harbor/internal/host/home"
	"harbor/internal/node"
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
	return *consent, nil
}
