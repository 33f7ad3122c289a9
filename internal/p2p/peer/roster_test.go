package peer

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
)

func TestStrangersAreLimitedAndNeverCrowdOutKnownKeys(t *testing.T) {
	a, member := newNode(t, sweepingEvery(time.Hour)), newNode(t)
	a.Know([]chain.PublicKey{member.key})
	first := linkImpostor(a)
	for range maxStrangers - 1 {
		linkImpostor(a, chain.NewPrivateKey())
	}
	late := newNode(t)
	late.want(a)
	await(t, "the refusal is logged", func() bool { return a.warnings() != "" })
	require.Contains(t, a.warnings(), errCrowded.Error())
	require.Zero(t, late.peerCount()+late.unlinkedCount())

	linkUp(member, a)
	require.Equal(t, maxStrangers, a.Stats().Strangers)
	require.NoError(t, first.Close())
	awaitLink(late, a)

	a.Know(nil)
	await(t, "the one stranger too many is unlinked", func() bool { return a.peerCount() == maxStrangers })
}

func TestStrangersAreLimitedBySource(t *testing.T) {
	r, count := newRoster(), byte(0)
	from := func(address string) *link {
		count++
		return &link{id: ID{count}, greeted: time.Now(), source: sourceOf(net.TCPAddrFromAddrPort(netip.MustParseAddrPort(address)))}
	}
	for _, address := range []string{"192.0.2.1:1", "[2001:db8::1]:1", "127.0.0.1:1"} {
		for range maxStrangersPerSource {
			require.NoError(t, r.add(from(address)))
		}
	}
	require.ErrorIs(t, r.add(from("[::ffff:192.0.2.1]:2")), errCrowded)
	require.ErrorIs(t, r.add(from("[2001:db8::2]:1")), errCrowded)
	require.NoError(t, r.add(from("127.0.0.1:2")))

	rude := from("192.0.2.2:1")
	require.NoError(t, r.add(rude))
	r.shun(rude, time.Now().Add(time.Hour))
	require.ErrorIs(t, r.add(from("192.0.2.2:2")), errDropped)
	r.forgive(time.Now().Add(2 * time.Hour))
	require.Empty(t, r.shunned)
}

func TestStrangersShareABoundOnMemory(t *testing.T) {
	a := newNode(t, sweepingEvery(time.Hour))
	const strangers = 2 * strangerMessageSizes
	piece := append(appendHeader(nil, byte(bulk)|continued, maxPieceBytes), make([]byte, maxPieceBytes)...)
	for range strangers {
		far := linkImpostor(a)
		for range testMaxMessage / maxPieceBytes {
			if _, err := far.Write(piece); err != nil {
				break
			}
		}
	}
	await(t, "the excess is unlinked", func() bool { return a.peerCount() <= strangerMessageSizes })
	require.Positive(t, a.peerCount())
}

func TestFourthProcessOfAKeyEvictsTheOldest(t *testing.T) {
	a, key := newNode(t, sweepingEvery(time.Hour)), chain.NewPrivateKey()
	oldest := linkImpostor(a, key)
	for range maxLinksPerKey {
		require.True(t, a.has(oldest.id))
		linkImpostor(a, key)
	}
	await(t, "the oldest is unlinked", func() bool { return !a.has(oldest.id) })
	require.Equal(t, maxLinksPerKey, a.peerCount())
}

func TestBlockedKeyHasNoLinkUntilUnblocked(t *testing.T) {
	a, b := newNode(t), newNode(t)
	a.want(b)
	linkUp(b, a)
	a.Block([]chain.PublicKey{b.key})
	await(t, "both see the end", func() bool { return a.peerCount()+b.peerCount() == 0 })
	before := b.Stats().Handshakes
	await(t, "the blocked peer tries again", func() bool { return b.Stats().Handshakes >= before+2 })
	require.EqualValues(t, 1, a.Stats().Linked)
	require.EqualValues(t, 1, b.Stats().Linked)
	b.Want(nil)
	a.Block(nil)
	awaitLink(a, b)
}

func TestPeerDroppedForGarbageIsRefusedForAWhile(t *testing.T) {
	const shun = 700 * time.Millisecond
	key := chain.NewPrivateKey()
	a := newNode(t, func(_ *Config, t *timing) { t.shun = shun })
	b := newNode(t, withKeys(key))
	linkUp(b, a)
	sent := time.Now()
	b.Send(a.ID(), []byte("garbage"))
	await(t, "it is dropped", func() bool { return a.unlinkedCount() == 1 })
	require.Contains(t, a.warnings(), "that is garbage")
	newNode(t, withKeys(key)).want(a)
	await(t, "it is taken back, under either ID", func() bool { return a.peerCount() > 0 })
	require.GreaterOrEqual(t, time.Since(sent), shun)
}

func TestConnectionsThatSayNothingShutNobodyOut(t *testing.T) {
	a := newNode(t, func(_ *Config, t *timing) { t.handshake = time.Hour })
	var mute []net.Conn
	for range maxArrivals + 1 {
		conn, err := net.Dial("tcp", a.Address())
		require.NoError(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		mute = append(mute, conn)
	}
	awaitHangUp(t, mute[0])
	linkUp(newNode(t), a)
}

func TestFloodOfHandshakesPushesOutItsOwn(t *testing.T) {
	honest, flood := netip.MustParsePrefix("192.0.2.1/32"), netip.MustParsePrefix("192.0.2.2/32")
	arrivals := []*arrival{{source: honest}, {source: flood}, {source: flood}}
	require.Same(t, arrivals[1], greediest(arrivals))
}

func TestHandshakeHasATimeLimit(t *testing.T) {
	a := newNode(t, func(_ *Config, t *timing) { t.handshake = 50 * time.Millisecond })
	conn, err := net.Dial("tcp", a.Address())
	require.NoError(t, err)
	awaitHangUp(t, conn)
	require.NoError(t, conn.Close())
}

func afterFlood(until time.Time) (r *roster, last netip.Prefix) {
	r = newRoster()
	for i := range 5000 {
		last = netip.PrefixFrom(netip.AddrFrom4([4]byte{198, 18, byte(i >> 8), byte(i)}), 32)
		r.suspects.mark(last, until)
	}
	return r, last
}

func TestAPeerIsShunnedDuringAHandshakeFlood(t *testing.T) {
	until := time.Now().Add(time.Hour)
	r, _ := afterFlood(until)
	rude := &link{id: ID{1}}
	r.shun(rude, until)
	require.ErrorIs(t, r.add(rude), errDropped)
}

func TestEverySourceOfAHandshakeFloodBecomesASuspect(t *testing.T) {
	until := time.Now().Add(time.Hour)
	r, last := afterFlood(until)
	require.True(t, r.isSuspect(last, time.Now()))
	require.True(t, r.isSuspect(netip.MustParsePrefix("192.0.2.1/32"), time.Now()), "one that it has yet to use")
	r.forgive(until.Add(time.Second))
	require.False(t, r.isSuspect(last, time.Now()))
}

func TestAValidatorsAddressesAreNoSuspectsInAHandshakeFlood(t *testing.T) {
	r, _ := afterFlood(time.Now().Add(time.Hour))
	key := chain.NewPrivateKey().Public()
	r.known = setOf([]chain.PublicKey{key})
	published := &link{id: ID{1}, keys: []chain.PublicKey{key}, source: netip.MustParsePrefix("192.0.2.1/32"), dialled: "validator:1"}
	outgoing := &link{id: ID{2}, keys: []chain.PublicKey{key}, source: netip.MustParsePrefix("192.0.2.2/32")}
	for _, l := range []*link{published, outgoing} {
		require.NoError(t, r.add(l))
		r.remove(l)
	}
	require.False(t, r.isSuspect(published.source, time.Now()) || r.isSuspect(outgoing.source, time.Now()))
	r.known = nil
	r.review()
	require.True(t, r.isSuspect(outgoing.source, time.Now()), "it has left the set")
}
