package audit

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/ledger/ledgertest"
)

func withShortPeriods(rules uint32) ledgertest.Config {
	settings := ledgertest.Settings()
	settings.UnbondingPeriod, settings.MaturityPeriod, settings.TrustPeriod, settings.RetireAfter = 12*chain.Second, 4*chain.Second, 6*chain.Second, 11*chain.Second
	return ledgertest.Config{Settings: settings, Stakes: ledgertest.Equal(4, 1000), Consumers: []string{"quill", "tessel"}, Rules: rules}
}

func motionFor(name, value string) provider.Motion {
	return provider.Motion{Settings: []provider.SettingChange{{Name: name, Value: value}}}
}

func TestVotesAmidARetirementRaiseNoFalseAlarm(t *testing.T) {
	values := map[string][]string{
		"block_interval": {"300ms", "1s", "1500ms"}, "maturity_period": {"2s", "7s"}, "trust_period": {"5s", "9s"},
		"clock_allowance": {"1s", "4s"}, "retire_after": {"6s", "20s", "never"},
	}
	names := slices.Sorted(maps.Keys(values))
	for seed := range uint64(24) {
		random, r := rand.New(rand.NewPCG(seed, 0)), found(t, withShortPeriods(chain.FairRules+uint32(min(seed%4, 1))))
		n := r.net
		n.Consumer("quill").Stopped = true
		n.Do("v1", undelegate("v1", 100))
		n.Provider.MoveTo = chain.StrictRules
		for range 12 {
			name := names[random.IntN(len(names))]
			motion := motionFor(name, values[name][random.IntN(len(values[name]))])
			// Motions that wait can make each other void.
			motion.AtHeight = n.Provider.Head().Height + random.Uint64N(7)
			n.Pass(motion)
			n.Run(2 * chain.Second)
		}
		r.take(t)
		_, err := r.audit()
		require.NoError(t, err, "seed %d", seed)
		require.Equal(t, provider.StateRunning, ledgertest.Ask(n.Provider, provider.LedgerQuery, provider.LedgerRequest{Name: "tessel"}).State, "seed %d", seed)
	}
}

func TestARetirementThatIgnoresAVoteIsCaught(t *testing.T) {
	for name, value := range map[string]string{"block_interval": "250ms", "maturity_period": "7s"} {
		r := found(t, withShortPeriods(chain.StrictRules))
		r.net.Pass(provider.Motion{Retire: new(r.net.Consumer("quill").ID())})
		r.net.Pass(motionFor(name, value))
		// The clock alone is satisfied long before.
		r.net.Now = r.net.Now.Add(chain.Minute)
		r.net.Run(20 * chain.Second)
		r.take(t)
		_, err := r.audit()
		require.NoError(t, err)

		r.take(t)
		r.certified = true
		own := r.ledgers[chain.ProviderName]
		b, retirement := own.find(t, provider.EventRetired)
		own.all[b.Height-2].add(*retirement)
		r.requireViolation(t, Release, "was retired before")
	}
}
