package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/apps/payments"
	"harbor/chain"
	"harbor/codec"
	"harbor/internal/crosschain/provider"
	"harbor/internal/crosschain/provider/votes"
	"harbor/internal/ledger"
	"harbor/internal/ledger/ledgertest"
)

// heightsSeen has the Height of each operation and of each call of EveryBlock, in order.
var heightsSeen = app.NewCell[[]uint64]("seen")

func noteHeight(c *app.Context) error {
	heightsSeen.Set(c, append(heightsSeen.Get(c), c.Height))
	return nil
}

var (
	note = app.NewOperation("note", func(c *app.Context, _ struct{}) error { return noteHeight(c) })
	toil = app.NewOperation("toil", func(c *app.Context, _ struct{}) error { c.Spend(app.TxWork / 2); return nil })
)

// A quickNetwork has one consumer, with a gap of 100 ms.
type quickNetwork struct {
	*ledgertest.Network
	quick *ledgertest.Ledger
	t     *testing.T
}

func newQuickNetwork(t *testing.T) quickNetwork {
	settings := ledgertest.Settings()
	settings.DowntimeWindow = 40
	n := ledgertest.New(t, ledgertest.Config{Settings: settings, Stakes: ledgertest.Equal(5, 1000), Application: &app.Application{
		Name: "payments", Version: 1, Operations: []app.AnyOperation{payments.Pay, note, toil}, EveryBlock: noteHeight,
	}})
	launch := n.NewLedger("quick")
	launch.BlockGap = 100
	q := quickNetwork{n, n.LaunchAs(launch), t}
	n.Run(3 * chain.Second)
	return q
}

// turn makes so many quick blocks, and a full one.
func (q quickNetwork) turn(quickBlocks int) {
	for range quickBlocks {
		require.NoError(q.t, q.quick.MakeQuickBlock())
	}
	q.Step()
}

func (q quickNetwork) gapMotion(gap string) provider.Motion {
	return provider.Motion{Terms: &provider.TermsChange{Ledger: q.quick.ID()}, Settings: []provider.SettingChange{{Name: votes.BlockGap, Value: gap}}}
}

func TestAnApplicationCountsTurns(t *testing.T) {
	q := newQuickNetwork(t)
	turn := q.quick.Head().NextTurn()
	for range 2 {
		for range 2 {
			q.quick.Send("alice", note.With(struct{}{}))
			require.NoError(t, q.quick.MakeQuickBlock())
		}
		q.Step()
	}
	require.NoError(t, q.quick.MakeQuickBlock())
	q.quick.Read(app.Namespace, func(v *app.View) {
		require.Equal(t, []uint64{turn, turn, turn, turn + 1, turn + 1, turn + 1}, heightsSeen.Get(v)[turn-1:])
		require.Equal(t, turn+2, v.Height)
	})
	head, version := q.quick.Machine().PinHead()
	defer version.Release()
	require.Equal(t, turn+6, head.Height)
	require.Equal(t, turn+2, head.Height-app.QuickBlocksOf(version), "as a client finds it")
}

func TestALedgerResumesFromAnyBlockOfATurnThoughTheSetChanges(t *testing.T) {
	q := newQuickNetwork(t)
	for i := range 6 {
		q.Provider.Send("alice", ledgertest.Delegate(ledgertest.Validator(i%5), 10))
		q.quick.Absent = []string{ledgertest.Validator(i % 5)}
		q.turn(i % 3)
	}
	require.NoError(t, q.quick.MakeQuickBlock())
	before := q.quick.Head()
	require.NotEqual(t, before.Signers.Hash(), before.FullSigners().Hash())
	q.quick.Restart()
	require.Equal(t, before.LastFull(), q.quick.Head().LastFull())
	require.Equal(t, before.FullSigners().Hash(), q.quick.Head().FullSigners().Hash())
	q.quick.Replay(func(uint64) bool { return true })
}

func TestAQuickBlockIsTheFirstLeadersAndHoldsNoPacket(t *testing.T) {
	q := newQuickNetwork(t)
	require.NoError(t, q.Provider.MakeBlock())
	head := q.quick.Head()
	offer := ledger.Offer{Time: head.Time + 1, Deliveries: []*chain.Delivery{q.Provider.PacketFor(q.quick)}}
	offer.Leader = head.NextSigners.Members()[head.Schedule(0).Leader(1)].Name
	_, err := q.quick.Machine().Build(offer)
	require.ErrorContains(t, err, "first leader")

	offer.Leader = head.NextSigners.Members()[head.Schedule(0).Leader(0)].Name
	built, err := q.quick.Machine().Build(offer)
	require.NoError(t, err)
	require.Empty(t, built.Body.Deliveries)
	built.Discard()

	for range 20 {
		require.NoError(t, q.quick.MakeQuickBlock())
	}
	require.ErrorContains(t, q.quick.MakeQuickBlock(), "at most 20")
	offer.Time, offer.Attendance = q.quick.Head().Time+1, &q.quick.Last().Certificate
	_, err = q.quick.Machine().Build(offer)
	require.ErrorContains(t, err, "last full block")
}

func TestNoQuickBlockComesPastTheLease(t *testing.T) {
	q := newQuickNetwork(t)
	q.Now = q.quick.Head().LeaseEnd + 1
	require.ErrorIs(t, q.quick.MakeQuickBlock(), ledger.ErrHalted)
}

func TestTheLimitOfWorkHoldsForAWholeTurn(t *testing.T) {
	q := newQuickNetwork(t)
	var last *ledgertest.Sent
	for blocks := 0; last == nil || last.Height > 0; blocks++ {
		require.Less(t, blocks, 6)
		for range 600_000 / (app.TxWork / 2) / 4 {
			last = q.quick.Send("alice", toil.With(struct{}{}))
		}
		require.NoError(t, q.quick.MakeQuickBlock())
		q.quick.Restart()
	}
	last = q.quick.Send("alice", toil.With(struct{}{}))
	q.Step()
	require.Zero(t, last.Height)
	require.NoError(t, q.quick.MakeQuickBlock())
	require.NotZero(t, last.Height)
}

func TestAWindowOfDowntimeCountsTurns(t *testing.T) {
	q := newQuickNetwork(t)
	q.quick.Absent = []string{"v1"}
	for range 40 {
		q.turn(3)
	}
	require.Zero(t, q.quick.Head().Log.Length)
	last := q.quick.Head().Height
	q.turn(3)
	entries, err := q.quick.Entries(t.Context(), 0)
	require.NoError(t, err)
	require.NotEmpty(t, entries)
	report, err := codec.Decode[chain.Report](entries[0])
	require.NoError(t, err)
	require.Equal(t, last, report.Downtime.Height)
}

func TestQuickBlocksDoNotHastenMaturity(t *testing.T) {
	q := newQuickNetwork(t)
	matured := q.quick.Head().MaturedThrough
	for range 5 {
		q.Now = q.Now.Add(20 * chain.Second)
		q.turn(20)
	}
	require.Equal(t, matured, q.quick.Head().MaturedThrough, "after 100 s and 105 blocks, but 5 turns")
	q.Run(chain.Minute)
	require.Greater(t, q.quick.Head().MaturedThrough, matured)
}

func TestAVoteSwitchesQuickBlocksOffAndOn(t *testing.T) {
	q := newQuickNetwork(t)
	q.turn(2)
	q.Pass(q.gapMotion("0s"))
	q.Step()
	require.ErrorContains(t, q.quick.MakeQuickBlock(), "attendance")
	q.Pass(q.gapMotion("70ms"))
	q.Step()
	require.EqualValues(t, 70, ledgertest.Ask(q.Provider, provider.LedgerDetailQuery, provider.LedgerRequest{Name: "quick"}).BlockGap)
	q.turn(28)
	require.Equal(t, q.quick.Head().Height-30, q.quick.Head().Turn())

	require.ErrorContains(t, q.gapMotion("5ms").Check(), "from 10ms")
	ofProvider := q.gapMotion("70ms")
	ofProvider.Terms.Ledger = chain.ProviderID
	require.ErrorContains(t, ofProvider.Check(), "only a consumer")
	require.Equal(t, chain.ProvenRules, provider.Ballot{Motion: q.gapMotion("0s")}.FirstRules())
}
