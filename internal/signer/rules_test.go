package signer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/light"
)

func TestACalmBlockTakesTwoFlushesAndNoProofButItsLock(t *testing.T) {
	b, folder := newBench(t)
	before := folder.Flushes()
	for height := range uint64(10) {
		b.commit(height + 1)
	}
	b.commit(10)
	require.Equal(t, before+20, folder.Flushes(), "votes that are repeated take none")
}

func TestNoSecondBlockIsSignedAtAPosition(t *testing.T) {
	b, _ := newBench(t)
	b.commit(1)
	x, y := plain(2, "x"), plain(2, "y")
	b.refuses(Unsafe, voteFor(Proof{}, say(chain.KindPrepare, x, 0), say(chain.KindPrepare, y, 0)))
	b.meets(voteFor(Proof{}, say(chain.KindProposal, x, 0), say(chain.KindPrepare, x, 0)))
	for _, step := range []func(){func() {}, func() { b.restart() }, func() { b.meets(&Request{Follow: new(after(1))}) }} {
		step()
		b.refuses(Unsafe, voteFor(Proof{}, say(chain.KindProposal, y, 0)))
		b.refuses(Unsafe, voteFor(Proof{}, say(chain.KindPrepare, y, 0)))
	}
	b.signs(skip(2, 1), Proof{}.in(2, 1))
	b.refuses(Unsafe, voteFor(Proof{}, say(chain.KindPrepare, y, 0)))
	require.True(t, new(b.Status()).HasVoted(2))
}

func TestOnlyANewerCertificateMovesTheLock(t *testing.T) {
	b, _ := newBench(t)
	x, y := plain(1, "x"), plain(1, "y")
	b.refuses(Unproven, voteFor(Proof{}, say(chain.KindCommit, x, 0)))
	b.refuses(Unproven, voteFor(locked(y, 0), say(chain.KindCommit, x, 0)))
	b.refuses(Unproven, voteFor(locked(x, 0).in(1, 1), say(chain.KindCommit, x, 1)))
	b.signs(say(chain.KindCommit, x, 1), locked(x, 1).in(1, 1))
	b.signs(say(chain.KindPrepare, plain(2, "early"), 0), Proof{})
	b.restart()

	b.refuses(Unsafe, voteFor(Proof{}.in(1, 3), say(chain.KindPrepare, y, 3)))
	b.refuses(Unsafe, voteFor(locked(y, 0).in(1, 3), say(chain.KindProposal, y, 3)))
	forged := locked(y, 2).in(1, 3)
	forged.Lock.Signatures[1][0]++
	b.refuses(Malformed, voteFor(forged, say(chain.KindPrepare, y, 3)))
	b.signs(say(chain.KindPrepare, y, 3), locked(y, 2).in(1, 3))
}

func TestAHostileNodeCannotPushTheSignerPastItsLedger(t *testing.T) {
	b, _ := newBench(t)
	b.commit(1)
	forgers := setOf(0, 8, 9)
	far := block(1000, "x", forgers, forgers)
	b.refuses(Unproven, voteFor(Proof{}, skip(1, 1)))
	b.refuses(Unproven, voteFor(Proof{}.in(1, 1), skip(1, 2)))
	b.refuses(Unproven, voteFor(Proof{}, skip(2, 0)))
	b.refuses(Unproven, voteFor(after(1), say(chain.KindPrepare, plain(3, "x"), 0)))
	b.refuses(Unproven, &Request{Follow: new(final(far, forgers, forgers))})
	b.refuses(Unproven, voteFor(Proof{Lock: certify(forgers, say(chain.KindPrepare, far, 0)), Locked: far, Sets: [][]byte{forgers.Encode()}}, skip(1000, 0)))
	b.refuses(Malformed, &Request{Follow: &Proof{Parent: &chain.CertifiedHeader{Header: *plain(1, "x"), Certificate: *locked(plain(1, "x"), 0).Lock}}})

	b.signs(say(chain.KindPrepare, plain(2, "garbage"), 0), Proof{})
	b.signs(say(chain.KindPrepare, plain(1, "x"), 1), Proof{}.in(1, 1))
}

func TestTheCertificateThatEndedAHeightIsHandedToTheNextNode(t *testing.T) {
	b, _ := newBench(t)
	proof := after(5)
	b.meets(&Request{Follow: &proof})
	b.restart()
	require.Equal(t, &proof.Parent.Certificate, b.meets(&Request{Recall: &Recall{}}).Memory.Opening)
}

func TestTrustFollowsASetThatChangesWholeAndOutlastsARestart(t *testing.T) {
	b, _ := newBench(t)
	heirs := setOf(0, 4, 5, 6)
	later := final(block(9, "x", heirs, heirs), heirs, heirs)
	b.refuses(Unproven, voteFor(later, skip(10, 0)))
	b.meets(&Request{Follow: new(final(block(5, "x", founders, heirs), founders, heirs))})
	b.restart()
	b.refuses(Unproven, &Request{Follow: new(after(1000))})
	b.signs(skip(10, 0), later)
}

func TestASetThatIsOlderThanTheCheckpointCountsOnlyWhileItIsLiable(t *testing.T) {
	heirs := setOf(4, 5, 6, 7)
	for _, isLiable := range []bool{false, true} {
		b, _ := newBench(t)
		b.config.Checkpoint = func() *light.Checkpoint { return &light.Checkpoint{ProviderHeight: 50, Set: heirs} }
		b.config.Liable = func(_ uint64, set *chain.Set) bool { return isLiable && set.Hash() == founders.Hash() }
		if b.restart(); isLiable {
			b.signs(skip(10, 0), after(9))
		} else {
			b.refuses(Unproven, voteFor(after(9), skip(10, 0)))
			b.refuses(Unproven, voteFor(Proof{}.in(1, 9), skip(1, 9)))
		}
		b.signs(skip(61, 0), final(block(60, "x", heirs, heirs), heirs, heirs))
	}
}

func TestALedgerIsClosedOnlyOnceRetiredAndNeverBelowALock(t *testing.T) {
	b, _ := newBench(t)
	b.commit(1)
	b.commit(2)
	b.refuses(Unproven, &Request{Close: new(after(2))})
	b.config.Retired = func() bool { return true }
	b.restart()
	b.refuses(Unsafe, &Request{Close: &Proof{}})
	b.refuses(Unsafe, &Request{Close: new(after(1))})
	others := setOf(1, 2, 3)
	b.refuses(Unsafe, &Request{Close: new(final(block(2, "x", founders, others), founders, others))})
	b.meets(&Request{Close: new(after(2))})

	b.config.Retired, b.config.Keys = nil, []chain.PrivateKey{keyOf(9), keyOf(0)}
	b.restart()
	b.refuses(Unsafe, voteFor(Proof{}, say(chain.KindPrepare, plain(3, "x"), 0)))
	closings := b.meets(&Request{Close: new(after(2))}).Signatures
	require.True(t, keyOf(9).Public().Verify(chain.ClosingDigest(domain, plain(2, "x").Hash()), closings[0]), "a later key signs it again")
}

func TestAPositionIsNeverUnderstatedNorALockHidden(t *testing.T) {
	b, _ := newBench(t)
	b.commit(1)
	b.commit(2)
	for claimed, want := range map[chain.Position]Standing{
		at(1, 0): {Position: at(2, 0), Locked: true}, at(2, 7): {Position: at(2, 7), Locked: true}, at(3, 0): {Position: at(3, 0)},
	} {
		reply := b.meets(&Request{Whereabouts: &Position{Nonce: chain.Hash{1}, At: claimed}})
		require.True(t, keyOf(0).Public().Verify(chain.WhereaboutsDigest(domain, chain.Hash{1}, want.Position, !want.Locked), reply.Signatures[0]))
	}
	require.Equal(t, at(2, 0), b.Status().Position)
}

func TestALostRecordSaysSoUntilItsNodeHasRecovered(t *testing.T) {
	b, folder := newBench(t)
	require.NoError(t, folder.Remove(recordName))
	b.config.Retired = func() bool { return true }
	b.restart()
	require.NoError(t, Consent(folder, false), "that is only for a copy")
	b.restart()
	require.True(t, b.meets(&Request{Position: &Position{}}).Standing.Lost)
	b.refuses(Unsafe, &Request{Whereabouts: &Position{}})
	b.refuses(Unsafe, &Request{Close: new(after(7))})
	b.refuses(Unproven, &Request{Recover: &Recover{At: at(8, 0)}})
	b.meets(&Request{Recover: &Recover{At: at(8, 0), Proof: after(7)}})
	status := b.restart()
	require.Equal(t, []any{false, at(8, 0), uint64(7)}, []any{status.Lost, status.Position, status.RecoveredAt})
}

func TestAnImportBindsTheSignerAndNeverMovesItBack(t *testing.T) {
	b, folder := newBench(t)
	x, y := plain(5, "x"), plain(5, "y")
	require.NoError(t, Import(folder, &Memory{Position: at(5, 0), Statements: []chain.Statement{say(chain.KindProposal, y, 0)}, Lock: locked(x, 0).Lock}))
	require.NoError(t, Import(folder, &Memory{Position: at(4, 9)}))
	b.restart()
	b.refuses(Unsafe, voteFor(after(4), say(chain.KindProposal, x, 0)))
	b.refuses(Unsafe, voteFor(after(4).in(5, 1), say(chain.KindPrepare, y, 1)))
	b.signs(say(chain.KindPrepare, x, 1), after(4).in(5, 1))
}
