package compatibility

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/apps/payments"
	"harbor/chain"
	"harbor/internal/compatibility/testdata/guestbook"
	"harbor/internal/crosschain/provider"
	"harbor/internal/genesis/grants"
	"harbor/internal/host/home"
	"harbor/internal/host/payouts"
	"harbor/internal/host/supervisor"
	"harbor/internal/ledger"
)

// The homes are from scripts/keep-unfinished.sh.
func TestWorkThatAnOlderReleaseLeftUnfinishedGoesOn(t *testing.T) {
	for _, release := range []string{"0.3.0", "0.4.0", "0.5.0"} {
		t.Run(release, func(t *testing.T) { testUnfinishedWork(t, unpack(t, "unfinished/"+release)) })
	}
}

func testUnfinishedWork(t *testing.T, h home.Home) {
	const retiredID, buildersID = 1, 2
	operator, err := h.Key("v0")
	require.NoError(t, err)
	replayed := func(t *testing.T, id chain.LedgerID, application *app.Application) (*chain.Genesis, replayedLedger) {
		genesis, err := h.Genesis(id)
		require.NoError(t, err)
		return genesis, replay(t, nodeOf(t, h, genesis, application))
	}

	t.Run("a ban under the old rules is slashed under the new", func(t *testing.T) {
		_, l := replayed(t, chain.ProviderID, nil)
		penalty := func() provider.Penalty {
			penalties := ask(t, l.machine, provider.ValidatorQuery, provider.ValidatorName{Validator: "v1"}).Penalties
			require.Len(t, penalties, 1)
			return penalties[0]
		}
		require.Zero(t, penalty().Burned)
		requireNewestRules(t, l)
		// The machine leaves signatures to consensus, so v0's can be blank.
		commit := chain.Certificate{Statement: l.last.Certificate.Statement, Signers: chain.Bytes{1}, Signatures: make([]chain.Signature, 1)}
		for l.machine.Head().Height <= penalty().SlashHeight {
			commit.Height, commit.Block = l.machine.Head().Height, l.machine.Head().Hash
			addBlock(t, l.machine, ledger.Offer{Attendance: &commit})
		}
		require.True(t, penalty().Settled)
		require.EqualValues(t, 1_004_000/20, penalty().Burned)
		ending := ask(t, l.machine, provider.EndingQuery, provider.LedgerRequest{Name: "quill"})
		isRecorded := rulesOf(t) >= chain.ProvenRules
		require.Equal(t, isRecorded, ending.End != nil, "the provider has recorded the retired ledger's end")
		require.Equal(t, !isRecorded, ending.Awaited, "the retired ledger can still get an end")
	})

	t.Run("a retired ledger replays to the state that was closed", func(t *testing.T) {
		genesis, l := replayed(t, retiredID, payments.Application)
		closed, err := supervisor.ReadLastState(h, genesis.Domain)
		require.NoError(t, err)
		require.Equal(t, closed.Header.Hash(), l.machine.Head().Hash)
	})

	t.Run("a builder's rebuilt program keeps its state and its transfer", func(t *testing.T) {
		_, l := replayed(t, buildersID, guestbook.Application)
		requireNewestRules(t, l)
		require.Equal(t, operator.Address(), ask(t, l.machine, guestbook.Author, "hello"))
		require.Equal(t, waiting{transfers: []uint64{13}}, waitingIn(t, l.machine))
	})

	t.Run("a killed batch knows the transactions that were saved", func(t *testing.T) {
		genesis, l := replayed(t, buildersID, guestbook.Application)
		order := payouts.Order{Network: genesis.Network, Currency: buildersID, Asset: buildersID, From: operator.Address(), Payments: rowsOf(t, h)}
		batch, err := payouts.Open(t.Context(), h, order, func() {})
		require.NoError(t, err)
		closeAfter(t, batch.Close)
		require.Len(t, batch.Unpaid(), 2)
		for _, payment := range batch.Payments {
			require.True(t, payment.MayBePaid(), "row %d would be paid twice", payment.Row)
			require.Contains(t, l.transactions, payment.ID)
		}
	})
}

func requireNewestRules(t *testing.T, l replayedLedger) {
	if rulesOf(t) < chain.NewestRules {
		requireMovesToNewestRules(t, l.machine, &l.last.Certificate)
	}
	require.Equal(t, chain.NewestRules, l.machine.Head().Rules)
}

func rowsOf(t *testing.T, h home.Home) (all []payouts.Payment) {
	file, err := os.Open(h.Path("payouts.csv"))
	require.NoError(t, err)
	closeAfter(t, file.Close)
	rows, err := grants.ReadRows(file, h.Account)
	require.NoError(t, err)
	for _, row := range rows {
		all = append(all, payouts.Payment{Row: row.Number, To: row.Account, Amount: row.Amount})
	}
	return all
}

func ask[Request, Answer any](t *testing.T, machine *ledger.Machine, query *app.Query[Request, Answer], request Request) Answer {
	version := machine.Pin()
	defer version.Release()
	answer, err := query.Answer(app.NewView(version, app.Namespace, machine.Head().Moment()), request)
	require.NoError(t, err)
	return answer
}
