package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
)

func TestOnlyAnIdleQuorumAtTheNodesOwnPositionEndsALoss(t *testing.T) {
	set, level := testSet(t, equalPowers(4)...), Answer{Position: at(9, 0)}
	lost, first := Answer{Position: at(9, 0), Lost: true}, Answer{Position: at(1, 0)}
	for name, each := range map[string]struct {
		own     chain.Position
		idle    []Answer
		settles bool
	}{
		"all the others":         {at(9, 0), []Answer{level, level, lost}, true},
		"two of three":           {at(9, 0), []Answer{level, level}, false},
		"too few intact":         {at(9, 0), []Answer{level, lost, lost}, false},
		"one a round further":    {at(9, 0), []Answer{level, level, {Position: at(9, 1)}}, false},
		"one at an older height": {at(9, 0), []Answer{level, level, first}, false},
		"empty disks":            {at(1, 0), []Answer{first, first, first}, false},
	} {
		r := answered(at(1, 0))
		r.LoseData()
		for i, answer := range each.idle {
			r.OnIdle(testKey(i+1).Public(), answer)
		}
		require.Equal(t, each.settles, r.Settles(each.own, set), name)
		require.Equal(t, each.settles, !r.HasLostData(), name)
		if own, _ := r.AnswerOf(testKey(0).Public()); each.settles {
			require.Equal(t, each.own, own.Position, "its empty disk no longer answers")
		}
	}
}
