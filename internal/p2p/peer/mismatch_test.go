package peer

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestATargetOnAnotherNetworkIsAMismatchUntilItIsPutRight(t *testing.T) {
	a := newNode(t)
	stray := newNode(t, func(c *Config, _ *timing) { c.Domain.Network[0]++ })
	target := stray.target()
	a.want(stray)
	await(t, "the mismatch is on record", func() bool { return a.Mismatches()[target] != nil })
	require.ErrorIs(t, a.Mismatches()[target], errNetwork)

	stray.Close()
	awaitLink(a, newNode(t, listeningOn(target.Address)))
	require.Empty(t, a.Mismatches())
}
