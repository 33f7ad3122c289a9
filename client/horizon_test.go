package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/node/server/servertest"
)

// amongLiars pays the founders, and returns a check of their liability at five lying nodes, with or without an honest one.
// The client's clock is slow by lag.
func amongLiars(t *testing.T, lag time.Duration) (verify func(withHonest bool) error) {
	w := serveWorld(t, servertest.NewUnder(t, 2*time.Minute, ledgertest.Settings()))
	founders := w.Checkpoint().Set
	w.Edit(func(n *ledgertest.Network) {
		foundersLeave(n)
		n.Run(90 * chain.Second)
	})
	// The liars show a true header and a true proof of standing of 25 s ago, when the founders were still liable.
	profile := w.freshProfile()
	before := w.headerAt(profile.Checkpoint.ProviderHeight)
	proof, err := w.provider.ProveStanding(t.Context(), chain.Hash{}, time.Minute)
	require.NoError(t, err)
	w.Edit(func(n *ledgertest.Network) {
		n.Run(20 * chain.Second)
		require.Greater(t, n.Provider.Head().MaturedThrough, uint64(10))
	})
	w.Run()
	profile.Providers = nil
	for range 5 {
		liar := w.Serve(chain.ProviderName)
		liar.Lie(func(answer proto.Message) {
			switch r := answer.(type) {
			case *harborv1.GetHeaderResponse:
				if r.Block.Header.Height > before.Header.Height {
					r.Block = before
				}
			case *harborv1.GetStandingResponse:
				proto.Reset(r)
				proto.Merge(r, api.StandingProof(proof))
			}
		})
		profile.Providers = append(profile.Providers, liar.URL)
	}
	return func(withHonest bool) error {
		profile := profile
		if withHonest {
			profile.Providers = append(profile.Providers, w.provider.URL)
		}
		c := w.connect(profile, client.Options{})
		c.SetClock(func() time.Time { return time.Now().Add(-lag) })
		c.Provider().Prefer(0)
		return c.VerifyLiable(t.Context(), 0, founders)
	}
}

func TestOneHonestNodeShowsThatASetHasJustBeenPaid(t *testing.T) {
	t.Parallel()
	require.ErrorContains(t, amongLiars(t, 0)(true), "no longer liable")
}

func TestOneHonestNodeShowsASlowClockThatASetHasJustBeenPaid(t *testing.T) {
	t.Parallel()
	require.ErrorContains(t, amongLiars(t, 5*time.Minute)(true), "no longer liable")
}

func TestLiarsAloneCannotShowAPaidSetAsLiable(t *testing.T) {
	t.Parallel()
	err := amongLiars(t, 0)(false)
	require.Error(t, err)
}
