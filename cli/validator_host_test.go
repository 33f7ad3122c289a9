package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/crosschain/provider"
)

func TestAValidatorIsRegisteredWithTheStakeThatItWasMadeWith(t *testing.T) {
	w := newWorld(t)
	record := w.json("validator init north --address 127.0.0.1:26000 --stake 5000")["record"].(string)
	require.EqualValues(t, 5000, w.json("validator record")["stake"])
	for flags, stake := range map[string]uint64{"": 5000, "--record " + record: 5000, "--stake 7000": 7000} {
		require.Equal(t, stake, signedOperation[provider.Registration](w, "validator register "+flags).Stake, flags)
	}
}
