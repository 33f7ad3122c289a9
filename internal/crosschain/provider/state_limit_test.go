package provider_test

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/ledger/ledgertest"
)

func TestALimitThatNoSnapshotCouldHoldIsRefused(t *testing.T) {
	w := newWorld(t)
	launch := w.NewLedger("new")
	launch.StateTerms.LimitMiB = chain.MaxStateLimitMiB + 1
	w.requireFails(app.ErrInvalid, "alice", provider.Launch.With(launch))
	w.requireFails(app.ErrInvalid, "v0", provider.Vote.With(provider.Ballot{Validator: "v0", Motion: limitOf(1, strconv.Itoa(chain.MaxStateLimitMiB+1))}))
	w.Pass(limitOf(1, strconv.Itoa(chain.MaxStateLimitMiB)))
	w.follow()
	require.EqualValues(t, chain.MaxStateLimitMiB<<20, w.Consumer("quill").Head().Room.Limit())
}

func TestALargerLimitFromEarlierRulesIsLoweredAtTheMove(t *testing.T) {
	w := newWorld(t, func(c *ledgertest.Config) { c.Rules = chain.FairRules })
	w.Pass(limitOf(chain.ProviderID, "20000"))
	require.EqualValues(t, 20000<<20, w.Provider.Head().Room.Limit())
	w.Provider.MoveTo = chain.StrictRules
	w.follow()
	require.EqualValues(t, 8<<30, w.Provider.Head().Room.Limit())
	w.Provider.Restart()
	w.follow()
	require.EqualValues(t, 8<<30, w.Provider.Head().Room.Limit())
	w.requireFails(app.ErrInvalid, "v0", provider.Vote.With(provider.Ballot{Validator: "v0", Motion: limitOf(1, "8193")}))

	w.Provider.MoveTo = chain.ProvenRules
	w.follow()
	require.EqualValues(t, 20000<<20, w.Provider.Head().Room.Limit(), "the newer rules allow what was voted for")
}
