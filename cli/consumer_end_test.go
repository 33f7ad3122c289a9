package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/crosschain/provider"
)

// Once a ledger's last validators have been paid, the closings of all of them may not suffice.
func TestAnUndecidedEndIsNotBlamedOnTheNumberOfClosers(t *testing.T) {
	ending := provider.Ending{Awaited: true}
	for _, name := range []string{"v0", "v1", "v2", "v3"} {
		ending.Closers = append(ending.Closers, provider.Closer{Validator: name, Height: 6})
	}
	var shown strings.Builder
	describeEnding(&shown, 2, &ending)
	require.Contains(t, shown.String(), "v0, v1, v2, v3, at block 6")
	require.NotContains(t, shown.String(), "too few")
	require.Contains(t, shown.String(), "too little stake")
	require.Contains(t, shown.String(), "`harbor consumer end 2`")
}
