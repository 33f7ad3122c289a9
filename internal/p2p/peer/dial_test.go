package peer

import (
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
	"pgregory.net/rapid"

	"harbor/chain"
)

// quietSpell is long enough for several retries, had there been any.
const quietSpell = 10 * firstBackOff

func fullMesh(t testing.TB, size int, options ...option) []*node {
	nodes := make([]*node, size)
	for index := range nodes {
		nodes[index] = newNode(t, options...)
	}
	for _, n := range nodes {
		go n.want(nodes...)
	}
	for _, n := range nodes {
		await(t, "the mesh is full", func() bool { return n.peerCount() == size-1 })
	}
	return nodes
}

func TestNodesThatStartTogetherShakeHandsOnce(t *testing.T) {
	const size = 24
	// A starved machine can miss either deadline, and a link that is made again would count twice.
	nodes := fullMesh(t, size, func(_ *Config, t *timing) { t.sweep, t.handshake = time.Hour, time.Hour })
	time.Sleep(quietSpell)
	var handshakes uint64
	for _, n := range nodes {
		handshakes += n.Stats().Handshakes
		require.Zero(t, n.unlinkedCount())
		require.Empty(t, n.warnings())
	}
	// Both ends count a handshake, and each node has one with itself.
	require.InEpsilon(t, size*(size-1)+2*size, handshakes, 0.2)
}

func TestSeedsThatDialEachOtherKeepTheSameLink(t *testing.T) {
	for range 20 {
		a, b := newNode(t), newNode(t)
		a.Want([]Target{{Address: b.Address()}})
		b.Want([]Target{{Address: a.Address()}})
		awaitLink(a, b)
		a.Send(b.ID(), []byte("there"))
		b.Send(a.ID(), []byte("back"))
		a.awaitMessages(1)
		b.awaitMessages(1)
		require.Zero(t, a.unlinkedCount()+b.unlinkedCount())
	}
}

func TestRestartedNodeIsRelinkedByItsOwnDials(t *testing.T) {
	key := chain.NewPrivateKey()
	before := newNode(t, withKeys(key))
	others := fullMesh(t, 6)
	for _, other := range others {
		other.want(before)
		awaitLink(other, before)
	}
	before.Close()
	after := newNode(t, withKeys(key)) // on a port that the others never hear of
	after.want(others...)
	for _, other := range others {
		awaitLink(other, after)
	}
}

func TestPeerThatWasDownIsReachedQuietlyWhenItReturns(t *testing.T) {
	key := chain.NewPrivateKey()
	a, before := newFollower(t), newNode(t, withKeys(key))
	linkUp(a, before)
	before.Close()
	await(t, "it is tried again", func() bool { return a.Stats().Dials >= 3 })
	awaitLink(a, newNode(t, withKeys(key), listeningOn(before.Address())))
	require.Empty(t, a.warnings())
}

func TestChangedAddressIsPickedUp(t *testing.T) {
	mute, err := net.Listen("tcp", anyPort)
	require.NoError(t, err)
	t.Cleanup(func() { _ = mute.Close() })
	a, b := newNode(t), newNode(t)
	a.Want([]Target{{Key: b.key, Address: mute.Addr().String()}})
	stale, err := mute.Accept()
	require.NoError(t, err)
	linkUp(a, b)
	awaitHangUp(t, stale)
}

func TestDialThatHangsDoesNotShutOutThePeersOwn(t *testing.T) {
	mute, err := net.Listen("tcp", anyPort)
	require.NoError(t, err)
	t.Cleanup(func() { _ = mute.Close() })
	forever := func(_ *Config, t *timing) { t.handshake = time.Hour }
	a, b := newNode(t, forever), newNode(t, forever)
	if !dialsFirst(tagOf(a.key), tagOf(b.key)) {
		a, b = b, a
	}
	a.Want([]Target{{Key: b.key, Address: mute.Addr().String()}})
	hung, err := mute.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _ = hung.Close() })
	linkUp(b, a)
}

func TestTargetServedByAnInboundLinkIsNotDialled(t *testing.T) {
	a, b := newNode(t), newNode(t)
	linkUp(a, b)
	b.want(a)
	time.Sleep(quietSpell)
	require.Zero(t, b.Stats().Dials)
}

func TestOwnAddressCostsOneDial(t *testing.T) {
	a := newNode(t)
	a.want(a)
	await(t, "it reaches itself", func() bool { return a.Stats().Handshakes == 2 })
	a.want(a)
	time.Sleep(quietSpell)
	require.Equal(t, Stats{Dials: 1, Handshakes: 2}, a.Stats())
	require.Empty(t, a.warnings())
}

func TestTwinAtOurPublishedAddressIsReported(t *testing.T) {
	key := chain.NewPrivateKey()
	first, second := newNode(t, withKeys(key)), newNode(t, withKeys(key))
	first.want(first)
	linkUp(second, first)
	keys, _ := first.keysOf(second.ID())
	require.Equal(t, []chain.PublicKey{key.Public()}, keys)
}

func TestEitherKeyOfARotationServesATarget(t *testing.T) {
	older, newer := chain.NewPrivateKey(), chain.NewPrivateKey()
	a, b := newNode(t), newNode(t, withKeys(older, newer))
	linkUp(b, a)
	keys, _ := a.keysOf(b.ID())
	require.Equal(t, []chain.PublicKey{older.Public(), newer.Public()}, keys)
	a.Want([]Target{{Key: newer.Public(), Address: b.Address()}})
	time.Sleep(quietSpell)
	require.Zero(t, a.Stats().Dials)
}

func TestLinkEndsOnceItIsNeitherWantedNorKnown(t *testing.T) {
	a, seed, member := newFollower(t), newNode(t), newNode(t)
	a.Know([]chain.PublicKey{member.key})
	a.Want([]Target{{Address: seed.Address()}, member.target()})
	awaitLink(a, seed)
	awaitLink(a, member)
	a.Want(nil)
	await(t, "the seed is unlinked", func() bool { return !a.has(seed.ID()) })
	require.True(t, a.has(member.ID()))
}

// Listening on the port would be a better proof, but any other program may hold that port too.
func TestOutboundLinkSharesItsPort(t *testing.T) {
	a, b := newNode(t), newNode(t)
	linkUp(a, b)
	require.NoError(t, a.link(b.ID()).socket.raw.Control(func(fd uintptr) {
		shared, err := unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_REUSEADDR)
		require.NoError(t, err)
		require.NotZero(t, shared)
	}))
}

func TestExactlyOneOfTwoKeysDialsFirst(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		a, b := rapid.Make[tag]().Draw(t, "a"), rapid.Make[tag]().Draw(t, "b")
		require.True(t, a == b || dialsFirst(a, b) != dialsFirst(b, a))
	})
}

func FuzzKnock(f *testing.F) {
	f.Add(knock{process: tag{1}, key: tag{2}}.serverName())
	f.Add(knock{insists: true}.serverName())
	f.Add("example.org")
	f.Fuzz(func(t *testing.T, serverName string) {
		k := parseKnock(serverName)
		require.Equal(t, k, parseKnock(k.serverName()))
		if !k.insists {
			require.Equal(t, strings.ToLower(serverName), k.serverName())
		}
	})
}
