package lanes

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyOnOrNothingAllowsVectorCode(t *testing.T) {
	for _, setting := range []string{"", "on", " ON\r"} {
		require.NoError(t, refusal(setting))
	}
	require.EqualError(t, refusal("Off "), "HARBOR_VECTOR is off")
	require.EqualError(t, refusal("0"), `HARBOR_VECTOR is "0", which is neither on nor off`)
}
