package chain_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
)

func TestJointProofOfEverySubsetGivesEachResultsOwnProofAndTakesNoChange(t *testing.T) {
	for count := 1; count <= 9; count++ {
		var all [][]byte
		for i := range count {
			all = append(all, fmt.Append(nil, "result ", i))
		}
		tree := chain.NewResultTree(all)
		header := &chain.Header{TxCount: uint32(count - 1), Results: tree.Root()}
		refused := func(indexes []uint32, encoded [][]byte, proof []chain.Hash) {
			_, err := header.VerifyJointly(indexes, encoded, proof)
			require.Error(t, err, "%d results, of which %v", count, indexes)
			require.Error(t, header.CheckJointly(indexes, encoded, proof))
		}
		refused(nil, nil, nil)
		for subset := 1; subset < 1<<count; subset++ {
			var indexes []uint32
			var encoded [][]byte
			var own [][]chain.Hash
			for i := range uint32(count) {
				if subset>>i&1 == 1 {
					indexes, encoded, own = append(indexes, i), append(encoded, all[i]), append(own, tree.Prove(i))
				}
			}
			proof := tree.ProveJointly(indexes)
			proofs, err := header.VerifyJointly(indexes, encoded, proof)
			require.NoError(t, err)
			require.Equal(t, own, proofs)
			require.NoError(t, header.CheckJointly(indexes, encoded, proof))

			refused(indexes, encoded, append(slices.Clone(proof), chain.Hash{}))
			refused(indexes, encoded[1:], proof)
			for i := range proof {
				refused(indexes, encoded, proof[:i])
				refused(indexes, encoded, slices.Replace(slices.Clone(proof), i, i+1, chain.Hash{}))
			}
			for i, index := range indexes {
				refused(indexes, slices.Replace(slices.Clone(encoded), i, i+1, []byte("forged")), proof)
				refused(slices.Insert(slices.Clone(indexes), i, index), slices.Insert(slices.Clone(encoded), i, []byte("forged")), proof)
				for _, moved := range []uint32{index - 1, index + 1, index + 16} {
					refused(slices.Replace(slices.Clone(indexes), i, i+1, moved), encoded, proof)
				}
			}
		}
	}
}
