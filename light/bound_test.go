package light_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/ledger/ledgertest"
)

func TestBoundPreparesConvictOnlyOnTheFinalParent(t *testing.T) {
	h := drifting(t, 5, 1)
	for _, evidence := range []*chain.Evidence{h.doubleSign(4, 3), h.doubleSign(4, 4)} {
		final, dead := evidence.Anchor.Header.Hash(), chain.Hash{9}
		if evidence.Anchor.Header.Height == 4 {
			final = evidence.Anchor.Header.Parent
		}
		for _, parents := range [][2]chain.Hash{{final, final}, {final, dead}, {dead, final}, {dead, dead}, {dead, {}}} {
			for i, vote := range []*chain.Vote{&evidence.First, &evidence.Second} {
				vote.Kind = chain.KindPrepare
				*vote = ledgertest.Sign(vote.DomainOn(provider, parents[i]), h.sets[3], int(vote.Signer), vote.Statement)
			}
			charge, err := h.judge(evidence, 0)
			require.Equal(t, parents == [2]chain.Hash{final, final}, err == nil, "%v", err)
			if err == nil && final != (chain.Hash{}) {
				require.Error(t, charge.VerifyUnder(chain.StrictRules))
			}
		}
	}
}
