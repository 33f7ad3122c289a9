package peer

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/budget"
	"harbor/internal/knownbug"
)

// A crowd is a roster, and makes links that have no socket.
type crowd struct {
	*roster
	source netip.Prefix
	count  int
}

func newCrowd(source string) *crowd {
	return &crowd{roster: newRoster(), source: netip.MustParsePrefix(source)}
}

func (c *crowd) follower() *link {
	c.count++
	return &link{id: ID{byte(c.count), byte(c.count >> 8)}, source: c.source, greeted: time.Now(), caller: budget.NewCaller("", func() {})}
}

func (c *crowd) standby() *link {
	l := c.follower()
	l.keys = []chain.PublicKey{chain.NewPrivateKey().Public()}
	return l
}

// fill adds links until one is refused, and returns those that joined.
func (c *crowd) fill(t *testing.T, next func() *link) (joined []*link) {
	for l := next(); c.add(l) == nil; l = next() {
		joined = append(joined, l)
		require.LessOrEqual(t, len(joined), maxStrangers)
	}
	return joined
}

func (c *crowd) waitOutTheStay() {
	for _, l := range c.strangers {
		l.greeted = l.greeted.Add(-time.Minute)
	}
}

func TestValidatorsOnStandbyShutOutNeitherFollowersNorNewcomers(t *testing.T) {
	for source, places := range map[string]int{"127.0.0.1/32": maxStrangers, "192.0.2.1/32": maxStrangersPerSource} {
		c := newCrowd(source)
		standby := c.fill(t, c.standby)
		require.Len(t, standby, places)
		followers := c.fill(t, c.follower)
		require.Len(t, followers, places/4, "followers need not wait")

		for range 10 {
			c.waitOutTheStay()
			require.Len(t, c.fill(t, c.standby), places/4, "newcomers take turns")
			require.Len(t, c.strangers, places)
		}
		for _, l := range append(followers, standby[:places/2]...) {
			require.NoError(t, l.cause())
		}
		for _, l := range standby[places/2:] {
			require.ErrorIs(t, l.cause(), errCrowded)
		}
	}
}

func TestAFloodOfEitherKindLeavesTheOlderHalfOfTheStrangersLinked(t *testing.T) {
	c := newCrowd("127.0.0.1/32")
	first := c.fill(t, c.follower)
	for range 10 {
		require.NotEmpty(t, c.fill(t, c.standby))
		c.waitOutTheStay()
		require.NotEmpty(t, c.fill(t, c.follower))
	}
	require.Equal(t, first[:maxStrangers/2], c.strangers[:maxStrangers/2])
}

func TestAFollowerLinksToANodeThatIsFullOfValidatorsOnStandby(t *testing.T) {
	a := newNode(t, sweepingEvery(time.Hour))
	for range maxStrangers {
		linkImpostor(a, chain.NewPrivateKey())
	}
	linkUp(newFollower(t), a)
	await(t, "one has made room", func() bool { return a.unlinkedCount() == 1 && a.peerCount() == maxStrangers })
}

// besieged returns a roster whose places have all gone to so many hostile addresses, which take again whatever they can.
func besieged(t *testing.T, addresses int) (c *crowd, retake func()) {
	c = newCrowd("198.18.0.0/32")
	retake = func() {
		for i := range 4 * maxStrangers {
			c.source = netip.PrefixFrom(netip.AddrFrom4([4]byte{198, 18, 0, byte(i % addresses)}), 32)
			_ = c.add([]*link{c.follower(), c.standby()}[i%2])
		}
		require.Len(t, c.strangers, maxStrangers)
	}
	retake()
	return c, retake
}

func TestHostileStrangersKeepNoMorePlacesThanOtherAddressesGet(t *testing.T) {
	for _, addresses := range []int{8, 20, 40} {
		c, retake := besieged(t, addresses)
		for i := range 10 {
			c.source = netip.PrefixFrom(netip.AddrFrom4([4]byte{192, 0, 2, byte(i)}), 32)
			require.NoError(t, c.add([]*link{c.follower(), c.standby()}[i%2]))
			c.waitOutTheStay()
			retake()
		}
	}
}

func TestAValidatorOnStandbyGetsAPlaceAmongStrangersFromManyAddresses(t *testing.T) {
	c, _ := besieged(t, 2*maxStrangers)
	c.source = netip.MustParsePrefix("192.0.2.1/32")
	knownbug.Expect(t, "many-addresses-take-strangers-places", func(t require.TestingT) { require.NoError(t, c.add(c.standby())) })
}
