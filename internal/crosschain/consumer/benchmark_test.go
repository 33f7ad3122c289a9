package consumer_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/chain"
	"harbor/codec"
	"harbor/internal/crosschain/consumer"
	"harbor/internal/ledger"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/storage/state"
)

// BenchmarkQuietBlock is the role's own work in a block without deliveries, with 150 validators.
func BenchmarkQuietBlock(b *testing.B) {
	_, quill := start(b, 150)
	role := consumer.NewRole()
	c := app.NewRun(state.New().Draft()).Context(role.Namespace(), quill.Head().Moment())
	outcome, err := role.Start(c, quill.Genesis)
	require.NoError(b, err)
	block := &ledger.Block{Context: c, Previous: &outcome, Attendance: &ledger.Attendance{
		Height: 1, Time: c.Time, Signers: outcome.NextSigners, Certificate: &quill.Last().Certificate,
	}}
	b.ReportAllocs()
	for b.Loop() {
		role.Begin(block)
		outcome = role.End(block)
	}
}

// BenchmarkPacket is what each node pays for one packet, with 150 validators who all sign. In a storm
// every provider block changes the power of every one.
func BenchmarkPacket(b *testing.B) {
	for _, c := range []struct {
		name    string
		storm   int
		applied bool
	}{{"heartbeat", 0, false}, {"one-update", 1, false}, {"three-minute-storm", 180, false}, {"repeat", 1, true}} {
		b.Run(c.name, func(b *testing.B) {
			n, quill := start(b, 150)
			n.Consumers = nil
			for range c.storm {
				for i := range 150 {
					n.Provider.Send("alice", delegate(ledgertest.Validator(i), 1))
				}
				n.Step()
			}
			n.Step()
			packet, want := n.Provider.PacketFor(quill), error(nil)
			if c.applied {
				quill.Offer(packet)
				require.NoError(b, quill.MakeBlock())
				want = ledger.ErrRedundant
			}
			for b.Loop() {
				require.ErrorIs(b, quill.Try(packet), want)
			}
			b.ReportMetric(float64(len(codec.Encode[chain.Delivery](packet))), "bytes")
		})
	}
}
