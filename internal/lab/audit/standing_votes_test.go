package audit

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/ledger/ledgertest"
)

func voteOf(validator string, motion provider.Motion) chain.Operation {
	return provider.Vote.With(provider.Ballot{Validator: validator, Motion: motion})
}

func TestAVoteThatWasLostMakesNoQuorum(t *testing.T) {
	smaller := motionFor("max_validators", "3")
	others := func(count int) func(*ledgertest.Network) {
		return func(n *ledgertest.Network) {
			for i := range uint64(count) {
				n.Do("v0", voteOf("v0", provider.Motion{Terms: &provider.TermsChange{Fee: new(1 + i)}}))
			}
		}
	}
	wait := func(period chain.Duration) func(*ledgertest.Network) {
		return func(n *ledgertest.Network) { n.Now = n.Now.Add(period) }
	}
	for name, c := range map[string]struct {
		rules     uint32
		meanwhile func(*ledgertest.Network)
		seats     int
	}{
		"lapsed":                    {chain.StrictRules, wait(7 * chain.Day), 4},
		"about to lapse":            {chain.StrictRules, wait(7*chain.Day - 2*chain.Second), 3},
		"displaced":                 {chain.FairRules, others(8), 4},
		"about to be displaced":     {chain.FairRules, others(7), 3},
		"kept by the present rules": {chain.StrictRules, others(8), 3},
	} {
		t.Run(name, func(t *testing.T) {
			r := found(t, ledgertest.Config{Stakes: ledgertest.Equal(4, 1000), Rules: c.rules})
			n := r.net
			n.Do("v0", voteOf("v0", smaller))
			c.meanwhile(n)
			n.Do("v1", voteOf("v1", smaller))
			n.Do("v2", voteOf("v2", smaller))
			n.Step()
			require.Equal(t, c.seats, n.Provider.Head().NextSigners.Len())
			r.take(t)
			_, err := r.audit()
			require.NoError(t, err)
		})
	}
}

func TestAVotePastTheLimitIsCaught(t *testing.T) {
	r := found(t, ledgertest.Config{Stakes: ledgertest.Equal(4, 1000)})
	vote := func(i int) chain.Operation { return voteOf("v0", motionFor("max_validators", fmt.Sprint(10+i))) }
	for i := range 64 {
		r.net.Do("v0", vote(i))
	}
	require.NotEmpty(t, r.net.Attempt("v0", vote(64)))
	r.take(t)
	_, err := r.audit()
	require.NoError(t, err)

	r.take(t)
	own := r.ledgers[chain.ProviderName]
	r.certified, own.history.Txs, own.all[len(own.all)-1].results[0].Failure = true, nil, ""
	r.requireViolation(t, Stake, "votes open")
}

// Each case gives v0's votes in turn. The provider takes as many as it has room for, and the audit must mind one more.
func TestAVoteOnTermsOrOfManyBytesPastTheLimitIsCaught(t *testing.T) {
	const quill = 1
	onTerms := func(name, value string) provider.Motion {
		motion := motionFor(name, value)
		motion.Terms = &provider.TermsChange{Ledger: quill}
		return motion
	}
	for name, motionOf := range map[string]func(i int) provider.Motion{
		"fees": func(i int) provider.Motion {
			return provider.Motion{Terms: &provider.TermsChange{Fee: new(uint64(100 + i))}}
		},
		"prices": func(i int) provider.Motion { return onTerms("state_price", fmt.Sprint(100+i)) },
		"gaps":   func(i int) provider.Motion { return onTerms("block_gap", fmt.Sprint(100+i, "ms")) },
		"bytes": func(i int) provider.Motion {
			return provider.Motion{Settings: slices.Repeat(motionFor("max_validators", fmt.Sprint(10+i)).Settings, 16)}
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := found(t, ledgertest.Config{Stakes: ledgertest.Equal(4, 1000), Consumers: []string{"quill"}})
			r.net.Pass(onTerms("block_gap", "50ms"))
			failure := ""
			for i := 0; failure == "" && i <= mostVotes; i++ {
				// The provider takes a vote for what is already so, and it needs no room.
				r.net.Do("v0", voteOf("v0", onTerms("block_gap", "50ms")))
				failure = r.net.Attempt("v0", voteOf("v0", motionOf(i)))
			}
			require.Equal(t, app.FailureCode(provider.ErrTooManyVotes), failure)
			r.take(t)
			_, err := r.audit()
			require.NoError(t, err)

			r.take(t)
			own := r.ledgers[chain.ProviderName]
			r.certified, own.history.Txs, own.all[len(own.all)-1].results[0].Failure = true, nil, ""
			r.requireViolation(t, Stake, "votes open")
		})
	}
}

// The third rules keep eight votes of a validator, and the provider keeps none for what is already so.
func TestAVoteForWhatIsAlreadySoDisplacesNone(t *testing.T) {
	feeOf := func(l *ledgertest.Ledger, fee uint64) provider.Motion {
		return provider.Motion{Terms: &provider.TermsChange{Ledger: l.ID(), Fee: &fee}}
	}
	priceOf := func(l *ledgertest.Ledger, price string) provider.Motion {
		motion := motionFor("state_price", price)
		motion.Terms = &provider.TermsChange{Ledger: l.ID()}
		return motion
	}
	for name, alreadySo := range map[string]func(*recording) provider.Motion{
		"the provider's fee": func(r *recording) provider.Motion { return feeOf(r.net.Provider, r.net.Provider.Genesis.Terms.Fee) },
		"a founded ledger's fee": func(r *recording) provider.Motion {
			return feeOf(r.net.Consumer("quill"), r.net.Consumer("quill").Genesis.Terms.Fee)
		},
		"a launched ledger's fee": func(r *recording) provider.Motion {
			launch := r.net.NewLedger("tessel")
			launch.Terms.Fee = 17
			tessel := r.net.LaunchAs(launch)
			r.firsts["tessel"] = stateOf(t, tessel)
			return feeOf(tessel, 17)
		},
		"a price from before the last change": func(r *recording) provider.Motion {
			quill := r.net.Consumer("quill")
			r.net.Pass(priceOf(quill, "5"))
			r.net.Pass(feeOf(quill, 17))
			return priceOf(quill, "5")
		},
		"the retirement of an overdue ledger": func(r *recording) provider.Motion {
			quill := r.net.Consumer("quill")
			quill.Stopped = true
			r.net.RunUntil(chain.Minute, func() bool {
				return ledgertest.Ask(r.net.Provider, provider.LedgerQuery, provider.LedgerRequest{Name: "quill"}).State != provider.StateRunning
			})
			return provider.Motion{Retire: new(quill.ID())}
		},
	} {
		t.Run(name, func(t *testing.T) {
			config := withShortPeriods(chain.FairRules)
			config.Consumers = []string{"quill"}
			r := found(t, config)
			n, idle, smaller := r.net, alreadySo(r), motionFor("max_validators", "3")
			n.Do("v0", voteOf("v0", smaller))
			for i := range 7 {
				n.Do("v0", voteOf("v0", motionFor("max_validators", fmt.Sprint(10+i))))
			}
			n.Do("v0", voteOf("v0", idle))
			n.Do("v1", voteOf("v1", smaller))
			n.Do("v2", voteOf("v2", smaller))
			n.Step()
			require.Equal(t, 3, n.Provider.Head().NextSigners.Len())
			r.take(t)
			_, err := r.audit()
			require.NoError(t, err)
		})
	}
}
