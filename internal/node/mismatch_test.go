package node

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/p2p/peer"
)

func TestPeersOfAnotherVersionAreAProblemOnlyIfNoQuorumIsLeft(t *testing.T) {
	var members []chain.Validator
	for i, name := range []string{"a", "b", "c", "d"} {
		members = append(members, chain.Validator{Name: name, Key: chain.KeyFromSeed([32]byte{byte(i)}).Public(), Power: 1, Address: name + ":1"})
	}
	set, err := chain.NewSet(members)
	require.NoError(t, err)
	mismatches := map[peer.Target]error{}
	require.Empty(t, mismatchProblem(set, mismatches, 0))
	mismatches[peer.Target{Key: members[2].Key, Address: "c:1"}] = errors.New("it is newer")
	require.Empty(t, mismatchProblem(set, mismatches, 2))
	require.Contains(t, mismatchProblem(set, mismatches, 0), "At c:1, it is newer")
	mismatches[peer.Target{Key: members[3].Key, Address: "d:1"}] = errors.New("it is newer")
	require.Contains(t, mismatchProblem(set, mismatches, 1), "2, with 50% of the power")
}
