package consumer_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/ledger"
	"harbor/internal/ledger/ledgertest"
	"harbor/light"
)

func TestAStakeChangeSignsTheBlockAfterItsPacket(t *testing.T) {
	n, _ := start(t, 150)
	before := n.Provider.Head().NextSigners.Hash()
	height := n.Do("alice", delegate("v7", 500))
	for _, c := range n.Consumers {
		header := c.Head().Header
		require.Equal(t, []any{height - 1, before}, []any{header.ProviderHeight, header.Signers})
		require.Equal(t, height, header.NextProviderHeight)
		requireCaughtUp(t, n, c)
	}
}

func TestTheSetIsNotRebuiltWhileItStaysTheSame(t *testing.T) {
	n, quill := start(t, 4)
	set := quill.Head().NextSigners
	n.Run(5 * chain.Second)
	require.Same(t, set, quill.Head().NextSigners)
}

func TestAValidatorAddedAndRemovedWithinOneConsumerBlockLeavesTheSetAsItWas(t *testing.T) {
	for _, packets := range []int{1, 2} {
		n, quill := start(t, 150, "max_validators", "151")
		before := quill.Head().NextSigners.Hash()
		quill.Stopped = true
		key := provider.ProveKey(ledgertest.SigningKey("new"), quill.Genesis.Network, "new", ledgertest.Address("alice"))
		n.Do("alice", provider.Register.With(provider.Registration{Name: "new", SigningKey: key, Address: "new.example:7000", Stake: 5000}))
		if packets == 2 {
			n.Provider.Relay(quill)
		}
		n.Do("alice", undelegate("new", 5000))
		n.Provider.Relay(quill)
		require.NoError(t, quill.MakeBlock())

		require.Len(t, quill.Last().Body.Deliveries, packets)
		require.Equal(t, uint64(2), n.Provider.Head().Log.Length)
		requireCaughtUp(t, n, quill)
		require.Equal(t, before, quill.Head().NextSigners.Hash())
	}
}

func TestEveryUpdateIsAppliedOnceThoughRelaysDropRepeatAndReorder(t *testing.T) {
	n, quill := start(t, 7, "trust_period", "90s")
	quill.Stopped = true
	var packets []*chain.Delivery
	for i := range 36 {
		before := n.Provider.Head().Log
		n.Do("alice", delegate(ledgertest.Validator(i%7), 1))
		entries, err := n.Provider.Entries(t.Context(), before.Length)
		require.NoError(t, err)
		packets = append(packets, &chain.Delivery{Packet: &chain.Packet{CertifiedHeader: n.Provider.Last().CertifiedHeader, After: before, Entries: entries}})
	}
	applied := func() uint64 {
		require.NoError(t, quill.MakeBlock())
		inbox, _ := quill.Inbox(chain.ProviderID)
		return inbox.Log.Length
	}

	quill.Offer(packets[:3]...)
	quill.Offer(packets[4:]...)
	require.Equal(t, uint64(3), applied(), "nothing passes the packet that was dropped")
	require.ErrorIs(t, quill.Try(packets[4]), light.ErrGap)

	quill.Offer(packets[20], packets[3], packets[3], packets[1])
	require.Equal(t, uint64(4), applied())
	require.Len(t, quill.Last().Body.Deliveries, 1)

	quill.Offer(packets...)
	quill.Offer(packets...)
	require.Equal(t, uint64(36), applied())
	require.Len(t, quill.Last().Body.Deliveries, 32)
	requireCaughtUp(t, n, quill)

	repeat := copyOf(t, packets[35])
	repeat.Packet.Certificate.Signatures[0][0]++
	require.ErrorIs(t, quill.Try(repeat), ledger.ErrRedundant, "a repeat is turned away before its signatures are read")
}

func TestAForgedOrForeignPacketChangesNothing(t *testing.T) {
	n, quill := start(t, 4)
	twin, twinQuill := start(t, 4)
	quill.Stopped, twinQuill.Stopped = true, true
	n.Do("alice", delegate("v1", 10))
	twin.Do("alice", delegate("v1", 10))
	genuine, signers := n.Provider.PacketFor(quill), n.Provider.Last().Signers

	for name, alter := range map[string]func(*chain.Packet){
		"an altered update": func(p *chain.Packet) { p.Entries[0][len(p.Entries[0])-3]++ },
		"no update":         func(p *chain.Packet) { p.Entries = nil },
		"a later time":      func(p *chain.Packet) { p.Header.Time = p.Header.Time.Add(365 * chain.Day) },
		"a later time that a quarter signs": func(p *chain.Packet) {
			p.Header.Time = p.Header.Time.Add(365 * chain.Day)
			p.CertifiedHeader = ledgertest.Certify(&p.Header, signers, "v1", "v2", "v3")
		},
		"another network": func(p *chain.Packet) {
			p.Header.Network[0]++
			p.CertifiedHeader = ledgertest.Certify(&p.Header, signers)
		},
		"another consumer": func(p *chain.Packet) { *p = chain.Packet{CertifiedHeader: n.Consumer("tessel").Last().CertifiedHeader} },
	} {
		forged := copyOf(t, genuine)
		alter(forged.Packet)
		err := quill.Try(forged)
		require.Error(t, err, name)
		require.NotErrorIs(t, err, ledger.ErrRedundant, name)
		quill.Offer(forged)
	}
	require.NoError(t, quill.MakeBlock())
	require.NoError(t, twinQuill.MakeBlock())
	require.Equal(t, twinQuill.Head().Hash, quill.Head().Hash)
	require.NoError(t, quill.Try(genuine))
}

func TestSettingsReachAllConsumersAndTermsOnlyTheirOwn(t *testing.T) {
	n, quill := start(t, 4)
	n.Pass(provider.Motion{Settings: []provider.SettingChange{{Name: "trust_period", Value: "10s"}}})
	n.Pass(provider.Motion{Terms: &provider.TermsChange{Ledger: quill.ID(), Fee: new(uint64(3))}})
	for _, c := range n.Consumers {
		require.Equal(t, n.Now.Add(10*chain.Second), c.Head().LeaseEnd)
		require.Equal(t, c == quill, c.Head().Terms.Fee == 3)
	}
}

func TestAConsumerLaunchedLaterStartsFromItsPlaceInTheLog(t *testing.T) {
	n, _ := start(t, 4)
	n.Do("alice", delegate("v1", 10))
	late := n.Launch("late")
	require.Equal(t, n.Provider.Head().Height, late.Head().MaturedThrough)
	n.Do("alice", delegate("v2", 10))
	requireCaughtUp(t, n, late)
}
