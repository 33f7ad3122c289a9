package light_test

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/ledger/ledgertest"
	"harbor/light"
)

func TestSignersMustHoldMoreThanAThirdOfTheTrustedSet(t *testing.T) {
	trusted := equals(t, 0, 6)
	half, third := equals(t, 3, 6), equals(t, 4, 6)
	require.NoError(t, light.Verify(quill, trusted, consumerHeader(1, 0, half), half))
	require.ErrorIs(t, light.Verify(quill, trusted, consumerHeader(1, 0, third), third), light.ErrTooFar)
	require.ErrorIs(t, light.Verify(quill, trusted, consumerHeader(1, 0, half, "v3"), half), light.ErrTooFar,
		"a member who did not sign vouches for nothing")
}

func TestATrustedNameOrAnInflatedPowerEarnsNoTrust(t *testing.T) {
	trusted := equals(t, 0, 4)
	var impostors []chain.Validator
	for _, member := range trusted.Members() {
		member.Key = ledgertest.SigningKey("impostor " + member.Name).Public()
		impostors = append(impostors, member)
	}
	for _, forged := range []*chain.Set{setOf(t, impostors...), setOf(t, validator("v0", 1_000_000))} {
		require.ErrorIs(t, light.Verify(quill, trusted, consumerHeader(1, 0, forged), forged), light.ErrTooFar)
	}
}

func TestAHeaderNeedsAGenuineQuorumOnItsOwnLedger(t *testing.T) {
	set := equals(t, 0, 6)
	require.NoError(t, light.Verify(quill, set, consumerHeader(1, 0, set, "v0"), set))
	require.ErrorContains(t, light.Verify(quill, set, consumerHeader(1, 0, set, "v0", "v1"), set), "no quorum")
	require.ErrorContains(t, light.Verify(provider, set, consumerHeader(1, 0, set), set), "another ledger")
	require.ErrorContains(t, light.Verify(quill, set, consumerHeader(1, 0, set), equals(t, 0, 7)), "another validator set")
	junk := consumerHeader(1, 0, set)
	junk.Certificate.Signatures[5][0]++
	require.ErrorContains(t, light.Verify(quill, set, junk, set), "bad signature")
}

func TestReachCrossesManyGenerationsOfValidatorsBothWays(t *testing.T) {
	h := drifting(t, 400, 20)
	require.NoError(t, light.Reach(provider, 1, h.sets[0], &h.headers[400], h.sets[399], h.fetch))
	require.Less(t, h.fetches, 20, "it bisects, and does not walk")
	require.NoError(t, light.Reach(provider, 400, h.sets[399], &h.headers[1], h.sets[0], h.fetch))

	h.fetches = 0
	require.NoError(t, light.Reach(provider, 1, h.sets[0], &h.headers[50], h.sets[49], h.fetch))
	require.Zero(t, h.fetches)
}

func TestReachCrossesABlockThatReplacesTheWholeSet(t *testing.T) {
	a, b, c := equals(t, 0, 4), equals(t, 4, 4), equals(t, 8, 4)
	h := newHistory(a, a, b, c, c, c)
	for from := uint64(1); from <= 5; from++ {
		for to := 1; to <= 5; to++ {
			require.NoError(t, light.Reach(provider, from, h.sets[from-1], &h.headers[to], h.sets[to-1], h.fetch), "%d to %d", from, to)
		}
	}
}

func TestReachRefusesAHistoryThatStrangersMadeUp(t *testing.T) {
	genuine := drifting(t, 40, 5)
	// The source tells the truth up to block 20, and then of a set that never was.
	sets := append([]*chain.Set{}, genuine.sets[:20]...)
	for range 21 {
		sets = append(sets, equals(t, 100, 4))
	}
	forged := newHistory(sets...)
	copy(forged.headers, genuine.headers[:21])
	require.ErrorContains(t, light.Reach(provider, 1, genuine.sets[0], &forged.headers[40], forged.sets[39], forged.fetch), "does not belong")

	wrongHeight := func(uint64) (*chain.CertifiedHeader, *chain.Set, error) { return genuine.fetch(1) }
	require.ErrorContains(t, light.Reach(provider, 1, genuine.sets[0], &forged.headers[40], forged.sets[39], wrongHeight), "asked for header")
}

func TestReachGivesUpAtItsBound(t *testing.T) {
	var sets []*chain.Set
	for p := range light.MaxFetches + 10 {
		sets = append(sets, equals(t, p, 1))
	}
	h, last := newHistory(sets...), len(sets)-1
	require.ErrorIs(t, light.Reach(provider, 1, sets[0], &h.headers[last], sets[last-1], h.fetch), light.ErrTooFar)
	require.Equal(t, light.MaxFetches, h.fetches)
}

func TestACheckpointFollowsTheProviderToAConsumersHeader(t *testing.T) {
	h := drifting(t, 100, 5)
	moved, err := h.checkpoint(0).Advance(quill.Ledger, consumerHeader(9, 100, h.sets[100]), h.sets[100], h.fetch)
	require.NoError(t, err, "the provider has no block 101 yet")
	require.Equal(t, light.Checkpoint{Network: network, ProviderHeight: 100, Time: 5000, Set: h.sets[100]}, moved)

	for _, p := range []uint64{0, 30} {
		same, err := moved.Advance(quill.Ledger, consumerHeader(1, p, h.sets[p]), h.sets[p], h.fetch)
		require.ErrorIs(t, err, light.ErrOldSet)
		require.Equal(t, moved, same, "a checkpoint never moves back")
		require.NoError(t, moved.VerifyLiable(p, h.sets[p], p, h.fetch))
		require.ErrorContains(t, moved.VerifyLiable(p, h.sets[p], p+1, h.fetch), "no longer liable")
		require.ErrorContains(t, moved.VerifyLiable(p+60, h.sets[p], p+1, h.fetch), "not the provider's set")
	}

	strangers := equals(t, 100, 4)
	kept, err := h.checkpoint(0).Advance(quill.Ledger, consumerHeader(9, 50, strangers), strangers, h.fetch)
	require.ErrorContains(t, err, "not the provider's set")
	require.Equal(t, h.checkpoint(0), kept)
}

func TestAHandOverDoesNotMakeItsOldSetLookYoung(t *testing.T) {
	h := drifting(t, 100, 5)
	start := h.checkpoint(1)
	handOver := consumerHeader(9, 2, h.sets[2]).Header
	handOver.TxCount, handOver.NextProviderHeight, handOver.NextSigners = 0, 100, h.sets[100].Hash()
	moved, err := start.Advance(quill.Ledger, new(ledgertest.Certify(&handOver, h.sets[2])), h.sets[2], h.fetch)
	require.NoError(t, err)
	require.Equal(t, start.Time, moved.Time)
	require.Less(t, moved.Time, handOver.Time)
}

func TestACheckpointSurvivesJSON(t *testing.T) {
	checkpoint, err := light.CheckpointOf(&chain.Genesis{Domain: quill, ProviderHeight: 3, Time: 1000, Validators: equals(t, 0, 4).Members()})
	require.NoError(t, err)
	text, err := json.Marshal(checkpoint)
	require.NoError(t, err)
	var read light.Checkpoint
	require.NoError(t, json.Unmarshal(text, &read))
	require.Equal(t, checkpoint, read)
}
