package relay_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/crosschain/relay"
	"harbor/internal/ledger/ledgertest"
	"harbor/light"
)

// start founds a network whose own relays are cut, so that a test carries every packet itself.
func start(t *testing.T, validators int, settings chain.Settings) (*ledgertest.Network, *ledgertest.Ledger) {
	n := ledgertest.New(t, ledgertest.Config{Settings: settings, Stakes: ledgertest.Equal(validators, 1000), Consumers: []string{"quill", "tessel", "brightwater"}})
	n.Provider.Cut = true
	n.Step()
	return n, n.Consumer("quill")
}

func delegate(validator int, amount uint64) chain.Operation {
	return ledgertest.Delegate(ledgertest.Validator(validator), amount)
}

// carry makes one trip and one block of the receiver, and returns the packet that the block took.
func carry(t *testing.T, from, to *ledgertest.Ledger) *chain.Packet {
	require.NoError(t, relay.Carry(t.Context(), from.ID(), from, to))
	require.NoError(t, to.MakeBlock())
	if deliveries := to.Last().Body.Deliveries; len(deliveries) > 0 {
		return deliveries[0].Packet
	}
	return nil
}

// storm changes the power of every validator in each of so many provider blocks.
func storm(n *ledgertest.Network, blocks int) {
	for range blocks {
		for i := range n.Provider.Head().NextSigners.Len() {
			n.Provider.Send("alice", delegate(i, 1))
		}
		n.Step()
	}
}

func TestUpdatesGoAtOnceAndHeartbeatsOnlyNowAndThen(t *testing.T) {
	for interval, settings := range map[chain.Duration]chain.Settings{2 * chain.Second: chain.DevnetSettings(), 30 * chain.Second: chain.DefaultSettings()} {
		n, quill := start(t, 4, settings)
		n.Do("alice", delegate(1, 5))
		require.Len(t, carry(t, n.Provider, quill).Entries, 1)
		n.Run(interval - chain.Second)
		require.Nil(t, carry(t, n.Provider, quill))
		n.Step()
		require.Empty(t, carry(t, n.Provider, quill).Entries)
		require.Nil(t, carry(t, n.Provider, quill), "there is nothing newer to bring")
	}
}

func TestALargeSetsHeartbeatsAreRarer(t *testing.T) {
	n, quill := start(t, 75, chain.DevnetSettings())
	n.Do("alice", delegate(1, 5))
	require.Len(t, carry(t, n.Provider, quill).Entries, 1)
	n.Run(3 * chain.Second)
	require.Nil(t, carry(t, n.Provider, quill))
	n.Step()
	require.Empty(t, carry(t, n.Provider, quill).Entries)
}

func TestTheLastAcknowledgementOfAStoppedConsumerStillArrives(t *testing.T) {
	n, quill := start(t, 4, ledgertest.Settings())
	require.Nil(t, carry(t, quill, n.Provider), "it has nothing to acknowledge")
	n.RunUntil(2*chain.Minute, func() bool {
		n.Provider.Relay(quill)
		return quill.Head().MaturedThrough > 0
	})
	require.NotNil(t, carry(t, quill, n.Provider))
	n.Step()
	quill.Stopped = true
	require.Nil(t, carry(t, quill, n.Provider), "the last one is too recent")
	n.Step()
	require.Equal(t, quill.Head().MaturedThrough, carry(t, quill, n.Provider).Header.MaturedThrough)
}

func TestAThreeMinuteStormIsOnePacket(t *testing.T) {
	n, quill := start(t, 150, ledgertest.Settings())
	n.Consumers = nil
	storm(n, 180)
	require.Len(t, carry(t, n.Provider, quill).Entries, 180)
	require.Equal(t, n.Provider.Head().NextSigners.Hash(), quill.Head().NextSigners.Hash())
}

// stingy is a source that gives a few entries at a time, as one does whose page is full.
type stingy struct {
	*ledgertest.Ledger
	page int
}

func (s stingy) Entries(ctx context.Context, after uint64) ([]chain.Bytes, error) {
	entries, err := s.Ledger.Entries(ctx, after)
	return entries[:min(len(entries), s.page)], err
}

func TestALongBacklogTakesSeveralHandOversAndPMovesWithTheLast(t *testing.T) {
	n, quill := start(t, 4, ledgertest.Settings())
	storm(n, 100)
	n.Run(chain.Minute)
	for _, p := range []uint64{0, 0, n.Provider.Head().Height} {
		require.NoError(t, relay.Carry(t.Context(), chain.ProviderID, stingy{n.Provider, 40}, quill))
		require.NoError(t, quill.MakeBlock())
		require.Equal(t, p, quill.Head().NextProviderHeight)
	}
	require.False(t, quill.Halted())
}

func TestStepsShrinkWhereTheSetsOverlapTooLittle(t *testing.T) {
	n, quill := start(t, 8, func() chain.Settings { s := ledgertest.Settings(); s.MaxValidators = 2; return s }())
	// Three times, two outsiders take both seats.
	for first := 2; first < 8; first += 2 {
		storm(n, 3)
		n.Do("alice", delegate(first, uint64(first)*1000), delegate(first+1, uint64(first)*1000))
	}
	n.Step()
	entries, err := n.Provider.Entries(t.Context(), 0)
	require.NoError(t, err)
	whole := &chain.Packet{CertifiedHeader: n.Provider.Last().CertifiedHeader, Entries: entries}
	require.ErrorIs(t, quill.Try(&chain.Delivery{Packet: whole}), light.ErrTooFar)

	trips := 0
	for ; quill.Head().NextSigners.Hash() != n.Provider.Head().NextSigners.Hash(); trips++ {
		require.NotEmpty(t, carry(t, n.Provider, quill).Entries)
	}
	require.Equal(t, 3, trips, "each step goes as far as trust does")
}

func TestALargeOutboxGoesInPacketsThatEndAtHeaders(t *testing.T) {
	n, quill := start(t, 150, ledgertest.Settings())
	n.Consumers = []*ledgertest.Ledger{quill}
	for offender := range 64 {
		if quill.Offer(quill.DoubleSign(ledgertest.Validator(offender), 1)); offender%16 == 15 {
			n.Run(2 * chain.Second)
		}
	}
	require.Len(t, carry(t, quill, n.Provider).Entries, 48, "a fourth block's reports would pass the limit in bytes")
	require.Len(t, carry(t, quill, n.Provider).Entries, 16)
	require.Equal(t, 150-64, n.Provider.Head().NextSigners.Len())
}

// liar is a source that alters its entries.
type liar struct{ *ledgertest.Ledger }

func (l liar) Entries(ctx context.Context, after uint64) ([]chain.Bytes, error) {
	entries, err := l.Ledger.Entries(ctx, after)
	entries[0] = append(chain.Bytes{}, entries[1]...)
	return entries, err
}

func TestASourceThatLiesOrLacksEntriesGivesAnErrorAndNoPacket(t *testing.T) {
	n, quill := start(t, 4, ledgertest.Settings())
	storm(n, 3)
	place, err := quill.Place(t.Context(), chain.ProviderID)
	require.NoError(t, err)
	for _, source := range []relay.Source{liar{n.Provider}, stingy{n.Provider, 0}} {
		packet, err := relay.NextPacket(t.Context(), source, &place)
		require.Error(t, err)
		require.Nil(t, packet)
	}
}

func TestALargeSetsAcknowledgementsAreRarerStill(t *testing.T) {
	n, quill := start(t, 75, chain.DevnetSettings())
	pass := func(span chain.Duration) {
		for range span / chain.Second {
			n.Provider.Relay(quill)
			n.Step()
		}
	}
	pass(40 * chain.Second)
	require.NotNil(t, carry(t, quill, n.Provider))
	pass(7 * chain.Second)
	require.Nil(t, carry(t, quill, n.Provider))
	pass(2 * chain.Second)
	require.NotNil(t, carry(t, quill, n.Provider))
}
