package signer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
)

func TestABoundPrepareIsSignedOnceForEachParent(t *testing.T) {
	b, _ := newBench(t)
	b.commit(1)
	onX, onY := Proof{Binding: plain(2, "x").Hash()}, Proof{Binding: plain(2, "y").Hash()}
	first, second := say(chain.KindPrepare, plain(3, "a"), 0), say(chain.KindPrepare, plain(3, "b"), 0)
	signature := b.meets(voteFor(onX, first)).Signatures[0]
	require.True(t, keyOf(0).Public().Verify(first.Digest(first.DomainOn(domain, onX.Binding)), signature))
	require.False(t, keyOf(0).Public().Verify(first.Digest(domain), signature))
	require.Equal(t, at(1, 0), b.restart().Position)
	b.refuses(Unsafe, voteFor(onX, second))
	b.meets(voteFor(onY, second))
	b.refuses(Unproven, voteFor(onX, say(chain.KindPrepare, plain(4, "a"), 0)))
	b.refuses(Unproven, voteFor(onX, say(chain.KindPrepare, plain(3, "a"), 1)))
	b.refuses(Unproven, voteFor(onX, say(chain.KindCommit, plain(3, "a"), 0)))

	b.meets(&Request{Follow: new(after(2))})
	b.restart()
	b.refuses(Unsafe, voteFor(onX, second))
}

func TestABoundCertificateIsALockOnlyOnTheFinalParent(t *testing.T) {
	b, _ := newBench(t)
	b.commit(1)
	header := plain(2, "a")
	commitOn := func(parent string, proof Proof) *Request {
		proof.Binding = plain(1, parent).Hash()
		proof.Lock, proof.Locked = certifyOn(proof.Binding, founders, say(chain.KindPrepare, header, 0)), header
		return voteFor(proof, say(chain.KindCommit, header, 0))
	}
	b.refuses(Unproven, commitOn("x", Proof{}))
	b.refuses(Malformed, commitOn("y", after(1)))
	unbound := commitOn("y", Proof{})
	unbound.Vote.Proof.Binding = chain.Hash{}
	b.refuses(Malformed, unbound)
	b.meets(commitOn("x", after(1)))
}

// A signer cannot see whether a height's prepares are bound, so it gives one of each sort.
func TestAPlainPrepareIsNoWayToASecondBoundOne(t *testing.T) {
	b, _ := newBench(t)
	b.commit(1)
	b.meets(&Request{Follow: new(after(1))})
	bound := Proof{Binding: plain(1, "x").Hash()}
	first, second := say(chain.KindPrepare, plain(2, "a"), 0), say(chain.KindPrepare, plain(2, "b"), 0)
	b.meets(voteFor(bound, first))
	b.meets(voteFor(Proof{}, second))
	b.refuses(Unsafe, voteFor(bound, second))
	b.refuses(Unsafe, voteFor(Proof{}, first))
	b.meets(voteFor(bound, first))
}

// Its trust has moved on to the heirs, who cannot vouch for the parent a second time.
func TestARestartAfterAHandOverKeepsTheFinalParent(t *testing.T) {
	b, _ := newBench(t)
	heirs := setOf(0, 4, 5, 6)
	parent := block(1, "x", founders, heirs)
	proof := final(parent, founders, heirs)
	b.meets(&Request{Follow: &proof})
	b.restart()

	header := block(2, "a", heirs, heirs)
	proof.Binding, proof.Locked = parent.Hash(), header
	proof.Lock = certifyOn(proof.Binding, heirs, say(chain.KindPrepare, header, 0))
	b.meets(voteFor(proof, say(chain.KindCommit, header, 0)))
}

// A quorum of hostile nodes can make a plain and a bound certificate in round 0. If their signers committed the one and
// stayed locked on the other, round 1 would make that final too.
func TestARivalOfTheLockInItsOwnRoundIsNotCommitted(t *testing.T) {
	b, _ := newBench(t)
	b.commit(1)
	first, rival := plain(2, "a"), plain(2, "b")
	bound := after(1)
	bound.Binding = plain(1, "x").Hash()
	bound.Lock = certifyOn(bound.Binding, founders, say(chain.KindPrepare, first, 0))
	b.meets(voteFor(bound, skip(2, 0)))
	b.refuses(Unproven, voteFor(locked(rival, 0), say(chain.KindCommit, rival, 0)))
	b.meets(voteFor(bound, say(chain.KindCommit, first, 0)))
}
