package signer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/knownbug"
)

func TestANodeGetsNoSecondVoteFromASignerThatHasLostItsRecord(t *testing.T) {
	b, folder := newBench(t)
	b.signs(say(chain.KindPrepare, plain(1, "x"), 0), Proof{})
	require.NoError(t, folder.Remove(recordName))
	require.True(t, b.restart().Lost)
	must(b.Do(&Request{Recover: &Recover{At: at(1, 0)}}))
	reply := must(b.Do(voteFor(Proof{}, say(chain.KindPrepare, plain(1, "y"), 0))))
	knownbug.Expect(t, "hostile-node-after-lost-record", func(t require.TestingT) { require.Empty(t, reply.Signatures) })
}
