package provider_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/apps/payments"
	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/crosschain/provider/ending"
	"harbor/internal/ledger"
	lt "harbor/internal/ledger/ledgertest"
)

// retiredWorld has retired quill, whose last set is liable for two more minutes. The provider has read all but its last three blocks.
func retiredWorld(t *testing.T, options ...option) (*world, *lt.Ledger) {
	w := foundWorld(t, append([]option{consumers("quill"), stakes(lt.Equal(4, 1000)...), setting("unbonding_period", "240s")}, options...)...)
	quill := w.Consumer("quill")
	w.Run(5 * chain.Second)
	w.Provider.Offer(&chain.Delivery{Packet: &chain.Packet{CertifiedHeader: quill.Last().CertifiedHeader}})
	quill.Cut = true
	for range 3 {
		w.Step()
	}
	quill.Stopped = true
	retireFully(w.Network, quill)
	require.Equal(t, quill.Head().Height-3, w.ledger("quill").ReportedHeight)
	return w, quill
}

// closes reports whether the provider takes a closing.
func (w *world) closes(closing provider.Closing) bool {
	sent := w.SendClosing(closing)
	w.Step()
	w.Provider.Restart()
	require.Empty(w.t, sent.Failure)
	return sent.Height > 0
}

func (w *world) closeAt(l *lt.Ledger, height uint64, validators ...string) {
	for _, validator := range validators {
		require.True(w.t, w.closes(l.Closing(lt.SigningKey(validator), height)), validator)
	}
}

func (w *world) endAt(l *lt.Ledger, height uint64, by string) *provider.End {
	last := l.HeaderAt(height)
	return &provider.End{Height: height, Hash: last.Hash(), State: last.State, By: by, At: w.height()}
}

func voteEnd(validator string, l *lt.Ledger, height uint64) chain.Operation {
	return provider.VoteEnd.With(provider.EndBallot{Validator: validator, Ledger: l.ID(), Last: l.HeaderAt(height)})
}

func TestAQuorumsClosingsOfOneBlockEndALedgerForGood(t *testing.T) {
	w, quill := retiredWorld(t, func(c *lt.Config) { c.Fee = 3 })
	last := quill.Head().Height
	w.closeAt(quill, last, "v0", "v1")
	w.closeAt(quill, last-1, "v2")
	require.Nil(t, quill.End())
	require.False(t, w.closes(quill.Closing(lt.SigningKey("v0"), last)), "a repeat")
	require.False(t, w.closes(quill.Closing(lt.SigningKey("v0"), last-1)), "an older closing")

	w.closeAt(quill, last, "v2")
	end := w.endAt(quill, last, provider.EndedByClosings)
	require.Equal(t, end, quill.End())
	require.Equal(t, lastOf(quill), w.tip(quill))
	require.False(t, w.closes(quill.Closing(lt.SigningKey("v3"), last)))
	w.requireFails(provider.ErrLedgerEnded, "v0", voteEnd("v0", quill, last-1))
	w.Do("v0", voteEnd("v0", quill, last))
	w.Run(5 * chain.Minute)
	require.Equal(t, end, quill.End())
	w.Provider.Replay(func(height uint64) bool { return height%7 == 0 })
}

func TestClosingsThatDoNotCount(t *testing.T) {
	w, quill := retiredWorld(t)
	last, key := quill.Head().Height, lt.SigningKey("v0")
	altered := func(height uint64, alter func(*chain.Header)) provider.Closing {
		c := quill.Closing(key, height)
		alter(c.Last)
		c.Signature = key.Sign(chain.ClosingDigest(quill.Genesis.Domain, c.Last.Hash()))
		return c
	}
	forged := quill.Closing(lt.SigningKey("v1"), last)
	forged.Key = key.Public()
	alone, err := chain.NewSet(quill.Head().NextSigners.Members()[:1])
	require.NoError(t, err)
	ownSet := altered(last, func(h *chain.Header) { h.NextSigners = alone.Hash() })
	ownSet.Signers = ending.NewPastSet(alone, w.Provider.Head().NextSigners, w.height())
	running := w.Launch("tessel")
	w.Step()
	for name, closing := range map[string]provider.Closing{
		"below the tip":            quill.Closing(key, last-4),
		"with no block":            quill.Closing(key, 0),
		"a rival of the tip":       altered(last-3, func(h *chain.Header) { h.Time++ }),
		"a stranger's":             quill.Closing(lt.Key("alice"), last),
		"forged":                   forged,
		"naming a set of its own":  ownSet,
		"naming a set yet to come": altered(last, func(h *chain.Header) { h.NextProviderHeight = 1 << 40 }),
		"of a running ledger":      running.Closing(key, running.Head().Height),
	} {
		require.False(t, w.closes(closing), name)
		require.NotEmpty(t, w.Attempt("alice", provider.Close.With(closing)), name)
	}
	require.Empty(t, lt.Ask(w.Provider, provider.EndingQuery, provider.LedgerRequest{ID: quill.ID()}).Closers)

	taken := 0
	for i := range uint64(20) {
		if w.closes(altered(last, func(h *chain.Header) { h.Height += i })) {
			taken++
		}
	}
	require.Equal(t, 16, taken, "one key's free transactions are bounded")
}

func TestOnlyItsCourierSendsAClosingForFree(t *testing.T) {
	w, quill := retiredWorld(t)
	closing := quill.Closing(lt.SigningKey("v0"), quill.Head().Height)
	from := func(key chain.PrivateKey) *chain.Tx {
		tx, err := chain.SignTx(quill.Genesis.Network, key, chain.TxBody{
			Operations: []chain.Operation{provider.Close.With(closing)}, Guard: chain.Guard{Expiry: w.Now.Add(chain.Minute)},
		})
		require.NoError(t, err)
		return tx
	}
	before := w.Provider.Machine().OpenGate(w.Now)
	_, err := before.Admit(from(lt.Key("nobody")))
	require.ErrorIs(t, err, ledger.ErrUnknownSender)
	second := from(provider.Courier(&closing))
	pledge, err := before.Admit(second)
	require.NoError(t, err)
	require.True(t, before.Renew(second, &pledge))
	before.Close()

	require.True(t, w.closes(closing))
	after := w.Provider.Machine().OpenGate(w.Now)
	defer after.Close()
	require.False(t, after.Renew(second, &pledge), "a pool drops a copy once the closing is saved")
}

func TestValidatorsOfAPaidSetCloseOnlyWithTheStakeAndKeysThatTheyStillHave(t *testing.T) {
	w, quill := retiredWorld(t)
	last, rotated := quill.Head().Height, lt.Key("v0's second")
	w.Do("v0", w.rotate("v0", rotated))
	w.Do("alice", provider.Delegate.With(provider.StakeChange{Validator: "v3", Amount: 3000}))
	w.Run(5 * chain.Minute)
	require.Greater(t, w.overview().Horizon, quill.Head().NextProviderHeight)

	require.False(t, w.closes(quill.Closing(lt.SigningKey("v0"), last)), "no stake is behind the old key")
	require.True(t, w.closes(quill.Closing(rotated, last)))
	w.closeAt(quill, last, "v1", "v2")
	require.Nil(t, quill.End(), "the closers within one quorum of the old set hold under a third of the stake")
	w.closeAt(quill, last, "v3")
	require.Equal(t, w.endAt(quill, last, provider.EndedByClosings), quill.End())
}

func TestALedgerThatMadeNoBlockEndsAtItsGenesis(t *testing.T) {
	w := newWorld(t, consumers("quill"))
	quill := w.Consumer("quill")
	quill.Stopped = true
	retireFully(w.Network, quill)
	w.Close("quill")
	require.Equal(t, &provider.End{Hash: quill.Genesis.Hash(), State: quill.Genesis.FirstState, By: provider.EndedByClosings, At: w.height()}, quill.End())
	w.LaunchAs(w.NewSuccessor("heir", quill))
	require.True(t, lineageOf(w.Network, quill).Successor.NoBlocks)
}

func TestTheLargestSetClosesALedgerWithinATransactionsWork(t *testing.T) {
	n := lt.New(t, lt.Config{Consumers: []string{"quill"}, Stakes: lt.Equal(chain.MaxValidators, 1000), Settings: func() chain.Settings {
		s := lt.Settings()
		s.MaxValidators, s.UnbondingPeriod, s.MaturityPeriod, s.TrustPeriod = chain.MaxValidators, 20*chain.Second, 5*chain.Second, 10*chain.Second
		return s
	}()})
	quill := n.Consumer("quill")
	n.Step()
	quill.Stopped = true
	retireFully(n, quill)
	// Every power changes in every block, up to the longest replay of the log.
	for n.Provider.Head().Log.Length < 31 {
		n.SendFromEach(func(validator string) chain.Operation {
			return provider.Delegate.With(provider.StakeChange{Validator: validator, Amount: 1})
		})
		n.Step()
	}
	n.RunUntil(chain.Minute, func() bool { return n.Provider.Head().MaturedThrough > quill.Head().NextProviderHeight })
	n.Close("quill")
	n.RunUntil(10*chain.Second, func() bool { return quill.End() != nil })
}

func TestAVoteEndsALedgerThatTooFewCanClose(t *testing.T) {
	w, quill := retiredWorld(t)
	last := quill.Head().Height
	w.closeAt(quill, last-1, "v0", "v1")
	w.requireFails(app.ErrNotAllowed, "v0", voteEnd("v0", quill, last-4))
	w.requireFails(provider.ErrNotOperator, "alice", voteEnd("v0", quill, last))
	w.Do("v0", voteEnd("v0", quill, last-1))
	w.Do("v1", voteEnd("v1", quill, last-1))
	w.Do("v2", voteEnd("v2", quill, last))
	w.Do("v1", provider.VoteEnd.With(provider.EndBallot{Validator: "v1", Ledger: quill.ID(), Withdraw: true}))
	w.Do("v2", voteEnd("v2", quill, last-1))
	ending := lt.Ask(w.Provider, provider.EndingQuery, provider.LedgerRequest{Name: "quill"})
	require.True(t, ending.Awaited)
	require.Len(t, ending.Votes, 1)
	require.Equal(t, []string{"v0", "v2"}, ending.Votes[0].Voters)

	w.Do("v3", voteEnd("v3", quill, last-1))
	end := w.endAt(quill, last-1, provider.EndedByVote)
	require.Equal(t, end, quill.End())
	require.Nil(t, lineageOf(w.Network, quill).Successor)
	w.Provider.Offer(&chain.Delivery{Packet: &chain.Packet{CertifiedHeader: quill.Last().CertifiedHeader}})
	w.Step()
	require.Equal(t, provider.Tip{Height: end.Height, Hash: end.Hash}, w.tip(quill), "a block that was given up is no tip")
}

func TestAVoteIsLostWhenTheProviderReadsALaterBlock(t *testing.T) {
	w, quill := retiredWorld(t)
	early := quill.Head().Height - 1
	w.Do("v0", voteEnd("v0", quill, early))
	w.Do("v1", voteEnd("v1", quill, early))
	w.Provider.Offer(&chain.Delivery{Packet: &chain.Packet{CertifiedHeader: quill.Last().CertifiedHeader}})
	w.Do("alice", provider.Delegate.With(provider.StakeChange{Validator: "v0", Amount: 9000}))
	w.Step()
	require.Nil(t, quill.End())
}

func TestATakeoverStartsFromTheEnd(t *testing.T) {
	w, quill := retiredWorld(t)
	stale := w.NewSuccessor("stale", quill)
	stale.HandoverHeight--
	w.Do("alice", provider.Launch.With(stale))
	w.Close("quill")
	require.Len(t, w.events(provider.EventLapsed), 1)
	w.requireFails(provider.ErrLedgerEnded, "alice", provider.Launch.With(stale))
	stale.HandoverHeight = 0
	w.requireFails(provider.ErrLedgerEnded, "alice", provider.Launch.With(stale))
	end := quill.End()
	w.LaunchAs(w.NewSuccessor("heir", quill))
	require.Equal(t, end, quill.End())
}

func TestATakeoverEndsALedgerAlsoIfItCameUnderEarlierRules(t *testing.T) {
	for _, rules := range []uint32{chain.StrictRules, chain.ProvenRules} {
		w, quill := retiredWorld(t, func(c *lt.Config) { c.Rules = rules })
		w.LaunchAs(w.NewSuccessor("heir", quill))
		if rules < chain.ProvenRules {
			require.Nil(t, quill.End())
			w.Provider.MoveTo = chain.ProvenRules
			w.Step()
		}
		require.Equal(t, &provider.End{Height: quill.Head().Height, By: provider.EndedByTakeover, At: w.height()}, quill.End())
	}
}

func TestASlotIsReusedOnlyOnceItsLedgerHasEnded(t *testing.T) {
	for _, rules := range []uint32{chain.StrictRules, chain.ProvenRules} {
		w, quill := retiredWorld(t, func(c *lt.Config) { c.Rules = rules })
		w.Provider.MoveTo = chain.ProvenRules
		for i := range chain.MaxLedgers - 2 {
			w.Launch(fmt.Sprintf("filler%d", i)).Stopped = true
		}
		w.requireFails(provider.ErrNoRoom, "alice", provider.Launch.With(w.NewLedger("last")))
		w.Close("quill")
		require.Equal(t, quill.Genesis.Slot, w.Launch("last").Genesis.Slot)
		w.requireFails(provider.ErrNoRoom, "alice", provider.Launch.With(w.NewLedger("extra")))
	}
}

func TestALedgerWhoseSlotWasReusedUnderEarlierRulesDoesNotFreeItAgain(t *testing.T) {
	w, quill := retiredWorld(t, func(c *lt.Config) { c.Rules = chain.StrictRules })
	require.False(t, w.closes(quill.Closing(lt.SigningKey("v0"), quill.Head().Height)))
	for i := range chain.MaxLedgers - 1 {
		w.Launch(fmt.Sprintf("filler%d", i)).Stopped = true
	}
	w.Provider.MoveTo = chain.ProvenRules
	w.Step()
	w.Close("quill")
	require.NotNil(t, quill.End())
	w.requireFails(provider.ErrNoRoom, "alice", provider.Launch.With(w.NewLedger("extra")))
}

func TestTheProviderReadsNoBlockPastALedgersEnd(t *testing.T) {
	for rules, later := range map[uint32]uint64{chain.ProvenRules: 3, chain.GuardedRules: 0} {
		w, quill := retiredWorld(t, func(c *lt.Config) { c.Rules = rules })
		end := quill.Head().Height - 3
		w.VoteEnd("quill", end)
		w.Provider.Offer(&chain.Delivery{Packet: &chain.Packet{CertifiedHeader: quill.Last().CertifiedHeader}})
		w.Step()
		require.Equal(t, end, quill.End().Height)
		require.Equal(t, end+later, w.ledger("quill").ReportedHeight, "version %d", rules)
	}
}

func TestAClosingIsTakenThoughAStrangerHasReplacedItsCouriersKey(t *testing.T) {
	for rules, isTaken := range map[uint32]bool{chain.ProvenRules: false, chain.GuardedRules: true} {
		w, quill := retiredWorld(t, func(c *lt.Config) { c.Rules = rules })
		closing := quill.Closing(lt.SigningKey("v0"), quill.Head().Height)
		courier := provider.Courier(&closing)
		w.Do("alice", payments.Pay.With(payments.Payment{To: courier.Address(), Amount: 1}))
		sent := w.SendAsCourier(closing, app.SetKeys.With(lt.Keychain(1, "alice")))
		w.Step()
		require.NotZero(t, sent.Height)
		require.Empty(t, sent.Failure)

		require.Equal(t, isTaken, w.closes(closing), "version %d", rules)
		sent = w.SendAsCourier(closing, payments.Pay.With(payments.Payment{To: lt.Address("alice"), Amount: 1}))
		w.Step()
		require.Zero(t, sent.Height, "the replaced key can do nothing else")
	}
}
