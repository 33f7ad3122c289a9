package provider_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/ledger/ledgertest"
)

func TestEachOperatorCanCastAllItsVotesBeforeTheNextBegins(t *testing.T) {
	const motions = 12
	for rules, passed := range map[uint32]int{chain.FairRules: 8, chain.StrictRules: motions} {
		w := foundWorld(t, consumers(), stakes(1000, 1000, 1000), func(c *ledgertest.Config) { c.Rules = rules })
		for _, validator := range w.seated() {
			for i := range motions {
				w.vote(change("downtime_window", fmt.Sprint(100+i)), validator)
			}
		}
		require.Len(t, w.events(provider.EventEnacted), passed, "under version %d", rules)
	}
}

func TestVotesAreBoundedInBytesAndARefusedOneCostsNoOther(t *testing.T) {
	w := newWorld(t, consumers())
	large := func(i int) (m provider.Motion) {
		for range 16 {
			m.Settings = append(m.Settings, provider.SettingChange{Name: "downtime_window", Value: strings.Repeat("0", 29) + fmt.Sprint(100+i)})
		}
		return m
	}
	const fit = 10
	for i := range fit {
		w.vote(large(i), "v0")
	}
	open := w.votes().Open
	require.Len(t, open, fit)
	w.requireFails(provider.ErrTooManyVotes, "v0", provider.Vote.With(provider.Ballot{Validator: "v0", Motion: large(fit)}))
	require.Equal(t, open, w.votes().Open)

	w.vote(large(0), "v0")
	w.Do("v0", provider.Vote.With(provider.Ballot{Validator: "v0", Motion: large(1), Withdraw: true}))
	w.vote(large(fit), "v0")
}
