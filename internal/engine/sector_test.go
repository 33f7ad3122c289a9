package engine_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/internal/storage/disk/memdisk"
)

const openSegment = "blocks-000000000001-000000000512.open"

func contentOf(disk *memdisk.Disk, name string) []byte {
	file := must(disk.Clone().Open(name))
	content := make([]byte, must(file.Size()))
	must(file.ReadAt(content, 0))
	return content
}

// restartOnceHealed restarts all, once some members have asked for that.
func (c *cluster) restartOnceHealed(worn []*member) {
	for _, m := range worn {
		m.disk.Heal()
	}
	for end := c.now + time.Minute; slices.ContainsFunc(worn, func(m *member) bool { return m.Err() == nil }); c.step() {
		require.Less(c.t, c.now, end, "the nodes did not notice")
	}
	require.ErrorContains(c.t, worn[0].Err(), "can be read again")
	c.restartAll(func() {})
}

func TestAReadErrorOnEveryValidatorLosesNoBlockAndEndsWhenItPasses(t *testing.T) {
	for _, validators := range []int{1, 4} {
		c := newCluster(t, validators)
		saved := c.members[0].Head()
		c.restartAll(func() {
			for _, m := range c.members {
				m.disk.Wear(openSegment, 0, 1)
				m.disk.Wear("voted", 0, 1)
			}
		})
		c.pass(30 * time.Second)
		require.Less(t, c.members[0].Head().Height, saved.Height, "no other block takes the place of one that cannot be read")
		c.restartOnceHealed(c.members)
		c.reach(saved.Height + 3)
		for _, m := range c.members {
			require.Equal(t, saved.Hash, must(m.Blocks().Header(saved.Height)).Header.Hash())
			require.EqualValues(t, 1, m.Blocks().First())
		}
	}
}

func TestALockedBlockComesBackFromAFileThatWasSetAside(t *testing.T) {
	// A large block is kept in the log, and a small one in the journal.
	for name, payments := range map[string]int{"voted": 1, openSegment: 300} {
		c := newCluster(t, 4)
		c.comingLeader().take(c.payments(payments)...)
		lock := c.untilLocked()
		c.restartAll(func() {
			for _, m := range c.members {
				size := int64(len(contentOf(m.disk, name)))
				m.disk.Wear(name, size-1, size)
			}
		})
		c.pass(30 * time.Second)
		require.Less(t, c.members[0].Head().Height, lock.Height, name)
		c.restartOnceHealed(c.members)
		c.reach(lock.Height + 1)
		require.Equal(t, lock.Block, must(c.members[0].Blocks().Header(lock.Height)).Header.Hash())
	}
}

func TestValidatorsWithALastingBadSectorStartAndFetchWhatTheyLack(t *testing.T) {
	for _, name := range []string{openSegment, "voted"} {
		for quarters := range int64(5) {
			c := newCluster(t, 4)
			before := contentOf(c.members[0].disk, name)
			c.restartAll(func() {
				for _, m := range c.members[:3] {
					offset := int64(len(contentOf(m.disk, name))-1) * quarters / 4
					m.disk.Wear(name, offset, offset+1)
				}
			})
			c.reach(6)
			c.restartAll(func() {})
			c.reach(8)
			for _, m := range c.members {
				c.until(func() bool { return m.Blocks().First() == 1 })
				require.False(t, m.signer.Status().Lost)
			}
			require.Equal(t, before, contentOf(c.members[0].disk, name+".unreadable-1"))
		}
	}
}
