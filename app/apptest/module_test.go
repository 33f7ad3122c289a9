package apptest_test

import (
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/app/apptest"
	"harbor/chain"
	"harbor/internal/sandbox/testdata/sampler"
)

type overheard struct {
	*testing.T
	log *strings.Builder
}

func (o overheard) Output() io.Writer { return o.log }

func TestTheKitRunsOnAModuleAndShowsItsFuel(t *testing.T) {
	if testing.Short() {
		t.Skip("it builds a module")
	}
	var log strings.Builder
	t.Run("a builder's test", func(t *testing.T) {
		alice := apptest.Address("alice")
		ledger := apptest.NewModule(overheard{t, &log}, "../../internal/sandbox/testdata/sampler/program", apptest.Funds{"alice": 100})
		ledger.Must("alice", sampler.Do.With(sampler.Act{Name: "send", To: alice, Asset: apptest.Own, Amount: 30}))
		require.NoError(t, ledger.Return(ledger.Sent()[0], app.ErrNotAllowed).Err)
		require.Equal(t, "unlucky", app.FailureCode(ledger.Arrive(chain.Transfer{Origin: 2, To: alice, Asset: 2, Amount: 2}).Err))
		require.True(t, strings.HasPrefix(apptest.Ask(ledger, sampler.Survey, alice), "100 100 true"))

		loop := ledger.Send("alice", sampler.Slip.With(sampler.Mistake{Name: "loop"}))
		require.ErrorIs(t, loop.Err, app.ErrTooMuchWork)
		require.EqualValues(t, app.TxWork, loop.Work)
		_, err := apptest.TryAsk(ledger, sampler.AskSlip, sampler.Mistake{Name: "deadlock"})
		require.ErrorIs(t, err, app.ErrPanic)
	})
	require.Regexp(t, `operation slip +\d+ +9[89]\.\d%\n`, log.String())
	require.Regexp(t, `query survey +\d+ +0\.\d%\n`, log.String())
}
