package signer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
)

func TestARecordWithoutAVoteSpeaksForNoKeyFromElsewhere(t *testing.T) {
	first, second, third, brought := keyOf(0), keyOf(5), keyOf(6), keyOf(7)
	for name, c := range map[string]struct {
		keys             []chain.PrivateKey
		hasVoted, isLost bool
	}{
		"in place of its own":        {keys: []chain.PrivateKey{brought}, isLost: true},
		"beside its own":             {keys: []chain.PrivateKey{brought, first}, isLost: true},
		"over its own, once rotated": {keys: []chain.PrivateKey{second, brought}, isLost: true},
		"older than its own":         {keys: []chain.PrivateKey{first, brought}},
		"a rotation":                 {keys: []chain.PrivateKey{second, first}},
		"two rotations":              {keys: []chain.PrivateKey{third, second}},
		"damage after a vote":        {keys: []chain.PrivateKey{brought}, hasVoted: true},
	} {
		b, _ := newBench(t)
		if c.hasVoted {
			b.commit(1)
		}
		b.meets(&Request{Follow: new(after(1))})
		b.config.Keys = c.keys
		b.config.MadeHere = func(key chain.PublicKey) bool { return key != brought.Public() }
		require.Equal(t, c.isLost, b.restart().Lost, name)
		require.Equal(t, c.isLost, b.restart().Lost, "%s, at the next start", name)
		b.meets(&Request{Recover: &Recover{}})
		require.False(t, b.restart().Lost, "%s, once it has recovered", name)
	}
}
