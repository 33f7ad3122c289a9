package signer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
)

func TestARecordSpeaksForNoKeyFromElsewhere(t *testing.T) {
	first, second, third, brought := keyOf(0), keyOf(5), keyOf(6), keyOf(7)
	for name, c := range map[string]struct {
		keys   []chain.PrivateKey
		isLost bool
	}{
		"in place of its own":        {keys: []chain.PrivateKey{brought}, isLost: true},
		"beside its own":             {keys: []chain.PrivateKey{brought, first}, isLost: true},
		"over its own, once rotated": {keys: []chain.PrivateKey{second, brought}, isLost: true},
		"older than its own":         {keys: []chain.PrivateKey{first, brought}, isLost: true},
		"a rotation":                 {keys: []chain.PrivateKey{second, first}},
		"two rotations":              {keys: []chain.PrivateKey{third, second}},
	} {
		for _, hasVoted := range []bool{false, true} {
			b, _ := newBench(t)
			if hasVoted {
				b.commit(1)
			}
			b.meets(&Request{Follow: new(after(1))})
			b.config.Keys = c.keys
			b.config.MadeHere = func(key chain.PublicKey) bool { return key != brought.Public() }
			require.Equal(t, c.isLost, b.restart().Lost, "%s, voted: %v", name, hasVoted)
			require.Equal(t, c.isLost, b.restart().Lost, "%s, at the next start", name)
			b.meets(&Request{Recover: &Recover{}})
			require.False(t, b.restart().Lost, "%s, once it has recovered", name)
		}
	}
}

func TestTakingAWrongKeyAwayEndsOnlyTheLossThatItCaused(t *testing.T) {
	for _, isCopy := range []bool{false, true} {
		b, _ := newBench(t)
		b.commit(1)
		own := b.config.Keys
		b.config.Keys, b.config.MadeHere = []chain.PrivateKey{keyOf(7)}, func(chain.PublicKey) bool { return false }
		require.True(t, b.restart().Lost)
		require.NoError(t, Consent(b.config.Disk, false))
		require.True(t, b.restart().Lost, "a key that has moved has not brought its record")
		if isCopy {
			require.NoError(t, TakeForCopy(b.config.Disk))
			require.True(t, b.restart().Lost)
		}
		b.config.Keys = own
		require.Equal(t, isCopy, b.restart().Lost)
	}
}

func TestOnlyItsOwnVoteThatItLacksOutdatesARecord(t *testing.T) {
	b, _ := newBench(t)
	b.commit(1)
	b.commit(2)
	shown := func(key int, height uint64) *Request {
		return &Request{Outdate: new(chain.SignVote(domain, keyOf(key), key, say(chain.KindCommit, plain(height, "x"), 0)))}
	}
	b.meets(shown(0, 1))
	b.meets(shown(0, 2))
	require.NotNil(t, must(b.Do(shown(1, 3))).Refusal)
	require.False(t, b.restart().Lost)

	b.meets(shown(0, 3))
	require.True(t, b.restart().Lost)
	require.NoError(t, Consent(b.config.Disk, false))
	require.True(t, b.restart().Lost, "it is known not to be the newest")
}
