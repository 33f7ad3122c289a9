package provider_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/ledger"
	"harbor/internal/ledger/ledgertest"
)

func altered(original *chain.Delivery, alter func(*chain.Evidence)) *chain.Delivery {
	evidence := *original.Evidence
	if evidence.Anchor != nil {
		evidence.Anchor = new(*evidence.Anchor)
	}
	alter(&evidence)
	return &chain.Delivery{Evidence: &evidence}
}

func swapped(original *chain.Delivery) *chain.Delivery {
	return altered(original, func(e *chain.Evidence) { e.First, e.Second = e.Second, e.First })
}

func (w *world) requireRefused(delivery *chain.Delivery, about string) {
	w.t.Helper()
	err := w.Provider.Try(delivery)
	require.Error(w.t, err, about)
	require.NotErrorIs(w.t, err, ledger.ErrRedundant, about)
}

func TestEvidenceBelowTheHorizonIsRefusedAsTooOld(t *testing.T) {
	w := newWorld(t)
	w.follow()
	evidence := w.doubleSign("v1", "quill")
	p := evidence.Evidence.Anchor.Header.ProviderHeight
	w.RunUntil(2*chain.Minute, func() bool { return w.overview().Horizon == p })
	require.NoError(t, w.Provider.Try(evidence))
	w.Step()
	require.ErrorIs(t, w.Provider.Try(evidence), provider.ErrTooOld)
	w.Provider.Offer(evidence)
	w.Run(10 * chain.Second)
	require.Empty(t, w.validator("v1").Penalties)
}

func TestNobodyIsPunishedOnAJunkSignatureOrForVotesOfDifferentRounds(t *testing.T) {
	w := newWorld(t)
	w.follow()
	quill, genuine := w.Consumer("quill"), w.doubleSign("v1", "quill")
	resigned := func(alter func(*chain.Statement)) func(*chain.Evidence) {
		return func(e *chain.Evidence) {
			alter(&e.Second.Statement)
			e.Second = ledgertest.Sign(quill.Genesis.Domain, quill.Last().Signers, int(e.Second.Signer), e.Second.Statement)
		}
	}
	for about, alter := range map[string]func(*chain.Evidence){
		"a junk signature":          func(e *chain.Evidence) { e.Second.Signature[3]++ },
		"another round":             resigned(func(s *chain.Statement) { s.Round++ }),
		"another kind":              resigned(func(s *chain.Statement) { s.Kind = chain.KindCommit }),
		"one vote twice":            func(e *chain.Evidence) { e.Second = e.First },
		"another's place":           func(e *chain.Evidence) { e.First.Signer, e.Second.Signer = 2, 2 },
		"a place past the set":      func(e *chain.Evidence) { e.First.Signer, e.Second.Signer = 7, 7 },
		"no anchor":                 func(e *chain.Evidence) { e.Anchor = nil },
		"an anchor with another P":  func(e *chain.Evidence) { e.Anchor.Header.ProviderHeight = 0 },
		"an anchor from the future": func(e *chain.Evidence) { e.Anchor.Header.ProviderHeight = 1 << 62 },
		"an unknown ledger":         func(e *chain.Evidence) { e.Ledger = 99 },
	} {
		w.requireRefused(altered(genuine, alter), about)
	}
	require.NoError(t, w.Provider.Try(genuine))
}

func TestVotesOfTwoLedgersOrOfAnEarlierLedgerOfTheSameNameAreRefused(t *testing.T) {
	w := newWorld(t)
	w.follow()
	onQuill, onTessel, atLaunch := w.doubleSign("v1", "quill"), w.doubleSign("v1", "tessel"), w.Consumer("quill").DoubleSign("v1", 1)
	w.requireRefused(altered(onQuill, func(e *chain.Evidence) { e.Second = onTessel.Evidence.Second }), "two ledgers")

	w.Pass(retire(w.Consumer("quill")))
	w.RunUntil(2*chain.Minute, func() bool { return w.ledger("quill").State == provider.StateRetired })
	successor := w.Launch("quill")
	w.Step()
	w.requireRefused(altered(atLaunch, func(e *chain.Evidence) { e.Ledger, e.Anchor = successor.ID(), nil }), "its successor")
}

func TestEveryValidatorReportingOnePairBeforeItsHeightIsFinalGivesOneSlash(t *testing.T) {
	w := newWorld(t, stakes(append(ledgertest.Equal(150, 1000), 100)...), setting("max_validators", "150"))
	w.follow()
	evidence := w.Consumer("quill").DoubleSign("v77", w.Consumer("quill").Head().Height+1)
	for range 75 {
		w.Provider.Offer(evidence, swapped(evidence))
	}
	w.Step()
	require.Len(t, w.Provider.Last().Body.Deliveries, 1)
	require.ErrorIs(t, w.Provider.Try(swapped(evidence)), ledger.ErrRedundant, "a repeat is nobody's fault")
	w.Run(provider.SlashDelay * chain.Second)
	require.EqualValues(t, 50, w.onlyPenalty("v77").Burned)
	require.Len(t, w.seated(), 150)
}

func TestARepeatIsTurnedAwayBeforeAnySignatureIsChecked(t *testing.T) {
	w := newWorld(t)
	w.follow()
	evidence := w.doubleSign("v1", "quill")
	w.Provider.Offer(evidence)
	w.Step()
	unsigned := altered(evidence, func(e *chain.Evidence) {
		e.First.Signature, e.Anchor.Certificate = chain.Signature{}, chain.Certificate{}
	})
	require.ErrorIs(t, w.Provider.Try(unsigned), ledger.ErrRedundant)
}

func TestAShuffledFloodFromFiveConsumersAcrossARestartEndsAsOneCopyOfEachDoes(t *testing.T) {
	t.Parallel()
	names := []string{"a", "b", "c", "d", "e"}
	run := func(copies int, seed uint64) (provider.Penalty, provider.AccountStake) {
		w := foundWorld(t, consumers(names...))
		var flood []*chain.Delivery
		for i, step := range []chain.Operation{delegate("v1", 100), delegate("v1", 300), undelegate("v1", 150), delegate("v1", 150), redelegate("v1", "v2", 333)} {
			w.Do("alice", step)
			w.follow()
			evidence := w.doubleSign("v1", names[i])
			flood = append(flood, slices.Repeat([]*chain.Delivery{evidence, swapped(evidence)}, copies)...)
		}
		rand.New(rand.NewPCG(seed, 0)).Shuffle(len(flood), func(i, j int) { flood[i], flood[j] = flood[j], flood[i] })
		for part := range slices.Chunk(flood, len(flood)/5) {
			w.Provider.Restart()
			w.Provider.Offer(part...)
			w.Step()
		}
		w.Run(10 * chain.Second)
		require.Len(t, w.events(provider.EventBan), 1)
		require.Len(t, w.events(provider.EventSlash), 1)
		penalty := w.onlyPenalty("v1")
		penalty.Votes = nil
		return penalty, w.stake("alice")
	}
	wantPenalty, wantStake := run(1, 0)
	require.Equal(t, "b", wantPenalty.Ledger, "of the two largest stakes, the lower P")
	require.EqualValues(t, 70, wantPenalty.Burned)
	for seed, copies := range []int{1, 1, 1, 500} {
		penalty, stake := run(copies, uint64(seed+1))
		require.Equal(t, wantPenalty, penalty)
		require.Equal(t, wantStake, stake)
	}
}

func TestEvidenceJoinsTheSlashUpToItsBlockAndRaisesItAfter(t *testing.T) {
	w := newWorld(t)
	var evidence []*chain.Delivery
	for range 3 {
		w.Do("alice", delegate("v1", 100))
		w.follow()
		evidence = append(evidence, w.doubleSign("v1", "quill"))
	}
	w.Provider.Offer(evidence[0])
	w.Run(provider.SlashDelay * chain.Second)
	w.Provider.Offer(evidence[1])
	w.Step()
	require.EqualValues(t, 60, w.onlyPenalty("v1").Burned)
	w.punish(evidence[2])
	require.Equal(t, []chain.Event{{Kind: provider.EventRaise, Amount: 5, Subject: "v1"}}, w.events(provider.EventRaise))
}

func TestEvidenceCountsOnTheProviderItselfAndAtAConsumersFirstHeight(t *testing.T) {
	w := newWorld(t)
	w.Do("alice", delegate("v2", 1000))
	late := w.Launch("late")
	w.Do("alice", delegate("v2", 1000))
	w.punish(w.Provider.DoubleSign("v1", w.height()+1), altered(late.DoubleSign("v2", 1), func(e *chain.Evidence) { e.Anchor = nil }))
	require.Equal(t, chain.ProviderName, w.onlyPenalty("v1").Ledger)
	require.Equal(t, late.Genesis.ProviderHeight, w.onlyPenalty("v2").ProviderHeight)
	require.EqualValues(t, 100, w.onlyPenalty("v2").Burned)
	newest := ledgertest.Ask(w.Provider, provider.PenaltiesQuery, provider.PenaltiesRequest{}).Penalties
	require.Equal(t, []string{"v2", "v1"}, []string{newest[0].Validator, newest[1].Validator})
}

func TestEvidenceUnderARotatedKeyStillFindsItsValidatorAfterManyUpdates(t *testing.T) {
	w := newWorld(t)
	for range 40 {
		w.Do("alice", delegate("v1", 1))
	}
	w.follow()
	evidence := w.doubleSign("v1", "quill")
	w.Do("v1", w.rotate("v1", ledgertest.Key("second key of v1")))
	for range 40 {
		w.Do("alice", delegate("v1", 1))
	}
	w.Provider.Restart()
	w.punish(evidence)
	require.EqualValues(t, 1040, w.onlyPenalty("v1").Stake)
}
