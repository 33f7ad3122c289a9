package supervisor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/host/home"
	"harbor/internal/node"
	"harbor/light"
)

func TestAConsentFromAFastClockDoesNotWaitForItsTime(t *testing.T) {
	h := home.Home(t.TempDir())
	require.NoError(t, home.WriteJSON(h.Path(consentFile), node.Consent{Block: chain.Hash{1}, Time: chain.TimeOf(time.Now()).Add(chain.Day)}))
	consent, err := readConsent(h)
	require.NoError(t, err)
	require.Zero(t, consent)
	require.NoFileExists(t, h.Path(consentFile))
}

func TestADamagedCheckpointInAConsentRenewsNothing(t *testing.T) {
	h := home.Home(t.TempDir())
	given, err := ConsentToResume(h, chain.Hash{1})
	require.NoError(t, err)
	require.NoError(t, home.WriteJSON(h.Path(consentFile), keptConsent{given, &light.Checkpoint{ProviderHeight: 1, Time: given.Time}}))
	consent, err := readConsent(h)
	require.NoError(t, err)
	require.Equal(t, given.Block, consent.Block)
	require.False(t, consent.renew(new(light.Checkpoint)))
}
