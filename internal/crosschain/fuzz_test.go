package crosschain

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/chain"
	"harbor/codec"
	"harbor/internal/crosschain/provider"
	"harbor/internal/ledger/ledgertest"
)

// backlogged returns a network in which each ledger has something to deliver to the other, and
// those deliveries.
func backlogged(f *testing.F) (n *ledgertest.Network, quill *ledgertest.Ledger, genuine []*chain.Delivery) {
	n = ledgertest.New(f, ledgertest.Config{Consumers: []string{"quill"}})
	quill = n.Consumer("quill")
	n.Run(3 * chain.Second)
	quill.Cut = true
	quill.Offer(quill.DoubleSign("v1", 1))
	n.Do("alice", provider.Delegate.With(provider.StakeChange{Validator: "v2", Amount: 7}))
	n.Pass(provider.Motion{Settings: []provider.SettingChange{{Name: "trust_period", Value: "20s"}}})
	return n, quill, []*chain.Delivery{
		n.Provider.PacketFor(quill), quill.PacketFor(n.Provider),
		quill.DoubleSign("v2", 3), quill.DoubleSign("v2", quill.Head().Height+1), n.Provider.DoubleSign("v3", 2),
	}
}

// FuzzDeliver offers both roles what anyone could send. They must not panic, and may accept only
// what the validators really signed.
func FuzzDeliver(f *testing.F) {
	n, quill, genuine := backlogged(f)
	for _, delivery := range genuine {
		f.Add(codec.Encode(delivery))
	}
	f.Fuzz(func(t *testing.T, raw []byte) {
		delivery, err := codec.Decode[chain.Delivery](raw)
		if err != nil {
			return
		}
		for _, receiver := range []*ledgertest.Ledger{n.Provider, quill} {
			err := receiver.Try(&delivery)
			require.NotErrorIs(t, err, app.ErrPanic)
			if err == nil {
				require.True(t, slices.ContainsFunc(genuine, func(g *chain.Delivery) bool { return sameClaim(g, &delivery) }))
			}
		}
	})
}

func sameClaim(a, b *chain.Delivery) bool {
	if a.Packet != nil && b.Packet != nil {
		return a.Packet.Header == b.Packet.Header
	}
	return a.Evidence != nil && b.Evidence != nil && (a.Evidence.First == b.Evidence.First || a.Evidence.First == b.Evidence.Second)
}

// FuzzCertifiedEntry has a quorum certify any bytes as the next entry of its log, which a fuzzer
// could not do by itself. The provider must consume any report, and a consumer must not panic.
func FuzzCertifiedEntry(f *testing.F) {
	n, quill, genuine := backlogged(f)
	for _, delivery := range genuine[:2] {
		for _, entry := range delivery.Packet.Entries {
			f.Add([]byte(entry))
		}
	}
	f.Add(codec.Encode(&chain.Report{Downtime: &chain.Downtime{Validator: "v1", FirstTime: ledgertest.Epoch, ProviderHeight: 2}}))
	certify := func(from *ledgertest.Ledger, entry []byte) *chain.Delivery {
		block := from.Blocks[len(from.Blocks)-2]
		header := block.Header
		header.Log, header.NextSigners = chain.LogEnd{}.Append(entry), header.Signers
		return &chain.Delivery{Packet: &chain.Packet{CertifiedHeader: ledgertest.Certify(&header, block.Signers), Entries: []chain.Bytes{entry}}}
	}
	f.Fuzz(func(t *testing.T, entry []byte) {
		if len(entry) <= chain.MaxPacketBytes {
			require.NoError(t, n.Provider.Try(certify(quill, entry)))
			require.NotErrorIs(t, quill.Try(certify(n.Provider, entry)), app.ErrPanic)
		}
	})
}
