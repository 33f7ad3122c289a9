package supervisor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/host/home"
	"harbor/internal/node"
)

func TestAConsentFromAFastClockDoesNotWaitForItsTime(t *testing.T) {
	h := home.Home(t.TempDir())
	require.NoError(t, home.WriteJSON(h.Path(consentFile), node.Consent{Block: chain.Hash{1}, Time: chain.TimeOf(time.Now()).Add(chain.Day)}))
	consent, err := readConsent(h)
	require.NoError(t, err)
	require.Zero(t, consent)
	require.NoFileExists(t, h.Path(consentFile))
}
