package signer

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
)

// A hijacker is a hostile node with a quorum behind it. It asks for votes on the final parent, on dead ones and on none,
// and goes only by the signatures that it gets.
type hijacker struct {
	*bench
	random *rand.Rand
	// signed has the block of each signature, by its domain and all else that it says.
	signed   map[subject]chain.Hash
	onDead   int
	refusals int
}

type subject struct {
	domain chain.Domain
	kind   chain.Kind
	at     chain.Position
}

func (h *hijacker) ask(proof Proof, s chain.Statement) (isSigned bool) {
	reply := must(h.Do(voteFor(proof, s)))
	if reply.Refusal != nil {
		h.refusals++
		return false
	}
	about := subject{s.DomainOn(domain, proof.Binding), s.Kind, s.Position}
	require.True(h.t, keyOf(0).Public().Verify(s.Digest(about.domain), reply.Signatures[0]))
	if earlier, found := h.signed[about]; found {
		require.Equal(h.t, earlier, s.Block, "it has signed two of a %v at %v", s.Kind, s.Position)
	}
	h.signed[about] = s.Block
	return true
}

func (h *hijacker) act() {
	own := h.Status().Position
	height := max(own.Height+h.random.Uint64N(3), 2)
	header := plain(height, fmt.Sprint(h.random.IntN(2)))
	final, dead := plain(height-1, "x").Hash(), plain(height-1, "dead").Hash()
	binding := []chain.Hash{{}, final, dead}[h.random.IntN(3)]
	round := h.random.Uint32N(4) / 3
	proof := Proof{}
	if h.random.IntN(4) == 0 {
		proof = after(height - 1)
	}
	if proof.Binding = binding; round > 0 {
		proof = proof.in(height, round)
	}
	prepare := say(chain.KindPrepare, header, round)
	switch choice := h.random.IntN(40); {
	case choice < 3:
		h.restart()
	case choice < 4:
		must(h.Do(&Request{Follow: new(after(own.Height))}))
	case choice < 5:
		// A signer that made room for these would forget a vote.
		for i := range mostEarlyVotes + 2 {
			h.ask(Proof{Binding: chain.Hash{1, byte(i)}}, say(chain.KindPrepare, header, 0))
		}
	case choice < 9:
		proof.Lock, proof.Locked = certifyOn(binding, founders, prepare), header
		h.ask(proof, say(chain.KindCommit, header, round))
	case h.ask(proof, prepare) && binding == dead:
		h.onDead++
	}
}

func TestNoOrderOfVotesOnDeadAndFinalParentsGetsADoubleSign(t *testing.T) {
	onDead, refusals, seeds := 0, 0, uint64(60)
	if testing.Short() {
		seeds = 10
	}
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			b, _ := newBench(t)
			b.commit(1)
			h := &hijacker{bench: b, random: rand.New(rand.NewPCG(seed, 0)), signed: map[subject]chain.Hash{}}
			for range 80 {
				h.act()
			}
			onDead, refusals = onDead+h.onDead, refusals+h.refusals
		})
	}
	t.Logf("%d prepares on a dead parent, and %d refusals", onDead, refusals)
	require.Positive(t, onDead)
}
