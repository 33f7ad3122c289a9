package provider_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/codec"
	"harbor/internal/crosschain/provider"
	"harbor/internal/ledger"
	"harbor/internal/ledger/ledgertest"
)

func TestAnAcknowledgementNeverOvertakesTheEvidenceBeforeIt(t *testing.T) {
	w := newWorld(t)
	w.follow()
	quill, evidence := w.Consumer("quill"), w.doubleSign("v1", "quill")
	exit := w.Do("v1", undelegate("v1", 200))
	quill.Offer(evidence)
	// Updates reach Quill, but nothing comes back until it has long since matured.
	quill.Cut = true
	for range 120 {
		w.Provider.Relay(quill)
		w.Step()
	}
	require.Greater(t, quill.Head().MaturedThrough, exit)
	bare := quill.PacketFor(w.Provider)
	bare.Packet.After, bare.Packet.Entries = bare.Packet.Header.Log, nil
	w.requireRefused(bare, "an acknowledgement without the outbox")

	quill.Cut = false
	w.runUntilPaid("v1")
	require.EqualValues(t, 190, w.paid("v1"))
}

func TestAForgedAlteredOrIncompletePacketIsRefused(t *testing.T) {
	w := newWorld(t)
	w.follow()
	quill := w.forge("quill")
	quill.add(w.outage("v1", 1))
	quill.add(w.outage("v2", 1))
	set := w.Provider.Head().NextSigners
	recertified := func(alter func(*chain.Header)) func(*chain.Packet) {
		return func(p *chain.Packet) {
			alter(&p.Header)
			p.CertifiedHeader = ledgertest.Certify(&p.Header, set)
		}
	}
	for about, alter := range map[string]func(*chain.Packet){
		"a raised acknowledgement": func(p *chain.Packet) { p.Header.MaturedThrough++ },
		"a missing entry":          func(p *chain.Packet) { p.Entries = p.Entries[1:] },
		"reordered entries":        func(p *chain.Packet) { p.Entries = []chain.Bytes{p.Entries[1], p.Entries[0]} },
		"no quorum":                func(p *chain.Packet) { p.CertifiedHeader = ledgertest.Certify(&p.Header, set, "v0", "v1", "v2") },
		"another network":          recertified(func(h *chain.Header) { h.Network[0]++ }),
		"an unknown ledger":        recertified(func(h *chain.Header) { h.Ledger = 9 }),
		"the provider's own":       recertified(func(h *chain.Header) { h.Ledger = chain.ProviderID }),
		"a P in the future":        recertified(func(h *chain.Header) { h.ProviderHeight++ }),
	} {
		delivery := quill.packet(0)
		alter(delivery.Packet)
		w.requireRefused(delivery, about)
	}
	require.NoError(t, w.Provider.Try(quill.packet(0)))
}

func TestOverlappingPacketsConsumeEachEntryOnceInvalidOnesIncluded(t *testing.T) {
	w := newWorld(t)
	w.follow()
	flawed := altered(w.doubleSign("v3", "quill"), func(e *chain.Evidence) { e.First.Signature[0]++ })
	quill := w.forge("quill")
	quill.addRaw([]byte("junk"))
	quill.add(chain.Report{})
	quill.add(chain.Report{DoubleSign: flawed.Evidence})
	first := quill.packet(0)
	quill.add(w.outage("nobody", 1))
	quill.add(w.outage("nul\x00", 1))
	quill.add(w.outage("v7", 1))
	quill.add(w.outage("v1", 1))
	w.Provider.Offer(first, quill.packet(1))
	w.Step()
	require.EqualValues(t, 7, w.ledger("quill").Reports)
	require.Equal(t, []chain.Event{{Kind: provider.EventBan, Subject: "v1"}}, w.events(provider.EventBan))
	require.ErrorIs(t, w.Provider.Try(first), ledger.ErrRedundant)
}

func TestASetSpeaksForAConsumerOnlyWithinItsOwnTime(t *testing.T) {
	w := newWorld(t)
	w.follow()
	late := w.Launch("late")
	w.Step()
	forged := w.forge("late")
	signedAs := func(providerHeight uint64) *chain.Delivery {
		delivery := forged.packet(0)
		delivery.Packet.Header.ProviderHeight = providerHeight
		delivery.Packet.CertifiedHeader = ledgertest.Certify(&delivery.Packet.Header, late.Head().Signers)
		return delivery
	}
	w.requireRefused(signedAs(late.Genesis.ProviderHeight-1), "a set from before the launch")

	forged.add(w.outage("v1", w.height()))
	w.Provider.Offer(signedAs(late.Genesis.ProviderHeight))
	w.Step()
	require.EqualValues(t, 1, w.ledger("late").Reports)
	require.Empty(t, w.validator("v1").Penalties, "a report about a later set than its signers")

	w.Provider.Offer(forged.packet(0))
	w.Step()
	w.requireRefused(signedAs(late.Genesis.ProviderHeight), "a set that the consumer has left behind")
}

func TestAConsumerCannotAcknowledgeStakeThatItHasNotSignedWith(t *testing.T) {
	w := newWorld(t)
	w.follow()
	quill := w.forge("quill")
	quill.header.MaturedThrough = 1 << 60
	w.Provider.Offer(quill.packet(0))
	w.Step()
	require.Equal(t, w.height()-1, w.ledger("quill").MaturedThrough)
	quill.header.MaturedThrough = 0
	w.Provider.Offer(quill.packet(0))
	w.Step()
	require.Equal(t, w.height()-2, w.ledger("quill").MaturedThrough, "nor take an acknowledgement back")
}

func TestAFloodOfReportsFromOneConsumerIsReadInStepsAndDelaysNoOther(t *testing.T) {
	w := newWorld(t)
	w.follow()
	quill := w.forge("quill")
	for range chain.MaxPacketEntries - 1 {
		quill.add(w.outage("v7", 1))
	}
	quill.add(w.outage("v2", 1))
	quill.header.MaturedThrough = 1
	flood := quill.packet(0)

	w.Consumer("tessel").Offer(w.doubleSign("v1", "tessel"))
	w.Step()
	for range 100_000 {
		w.Provider.Offer(&chain.Delivery{Packet: &chain.Packet{CertifiedHeader: w.Consumer("quill").Blocks[0].CertifiedHeader}})
	}
	w.Provider.Offer(flood, flood, flood)
	w.Step()
	require.Equal(t, provider.StatusBanned, w.validator("v1").Status)
	require.Len(t, w.Provider.Last().Body.Deliveries, 3, "the first old packet, one flood and Tessel's")

	for read := w.ledger("quill").Reports; read < chain.MaxPacketEntries; read = w.ledger("quill").Reports {
		require.Zero(t, w.ledger("quill").MaturedThrough)
		w.Provider.Offer(flood)
		w.Step()
		require.Greater(t, w.ledger("quill").Reports, read)
	}
	require.EqualValues(t, 1, w.ledger("quill").MaturedThrough)
	require.Equal(t, provider.StatusBanned, w.validator("v2").Status)
}

func TestAnOutboxLongerThanAPacketPassesInSeveral(t *testing.T) {
	w := newWorld(t)
	w.follow()
	quill := w.forge("quill")
	for step := range 3 {
		for i := range chain.MaxPacketEntries {
			quill.addRaw(fmt.Appendf(nil, "junk %d", i))
		}
		w.Provider.Offer(quill.packet(step * chain.MaxPacketEntries))
	}
	w.requireRefused(quill.packet(0), "all at once")
	w.Step()
	require.EqualValues(t, 3*chain.MaxPacketEntries, w.ledger("quill").Reports)
}

// A consumer's quorum can certify any bytes as a report, so the provider must consume them all.
func FuzzAnyReportIsConsumed(f *testing.F) {
	f.Add([]byte{})
	f.Add(codec.Encode(&chain.Report{Downtime: &chain.Downtime{Validator: "v1", FirstTime: ledgertest.Epoch, ProviderHeight: 1}}))
	seed := ledgertest.New(f, ledgertest.Config{Consumers: []string{"quill"}})
	seed.Step()
	f.Add(codec.Encode(&chain.Report{DoubleSign: seed.Consumer("quill").DoubleSign("v1", 1).Evidence}))
	f.Fuzz(func(t *testing.T, report []byte) {
		w := &world{ledgertest.New(t, ledgertest.Config{Consumers: []string{"quill"}}), t}
		supply := w.overview().Supply
		w.follow()
		quill := w.forge("quill")
		quill.addRaw(report[:min(len(report), chain.MaxPacketBytes)])
		w.Provider.Offer(quill.packet(0))
		w.Run((1 + provider.SlashDelay) * chain.Second)
		require.EqualValues(t, 1, w.ledger("quill").Reports)
		w.checkBooks(supply)
	})
}
