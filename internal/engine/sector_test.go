package engine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/knownbug"
)

const openSegment = "blocks-000000000001-000000000512.open"

func TestAPassingReadErrorOnMostValidatorsCostsOnlyARestart(t *testing.T) {
	for _, name := range []string{openSegment, "voted"} {
		c := newCluster(t, 4)
		c.restartAll(func() {
			for _, m := range c.members[:3] {
				files := must(m.disk.List())
				m.disk.Wear(name, 0, 1)
				_, err := c.openOn(m.disk, keyOf(m.index))
				require.ErrorContains(t, err, name)
				require.ErrorContains(t, err, "whole data folder")
				require.Equal(t, files, must(m.disk.List()))
				m.disk.Heal()
			}
		})
		require.EqualValues(t, 3, c.members[0].Blocks().Last())
		c.reach(6)
	}
}

func TestAValidatorStartsWithALastingBadSectorInItsOpenSegment(t *testing.T) {
	c := newCluster(t, 4)
	worn := c.members[0].disk.Clone()
	worn.Wear(openSegment, 0, 1)
	_, err := c.openOn(worn, keyOf(0))
	knownbug.Expect(t, "bad-sector-bricks-node", func(t require.TestingT) { require.NoError(t, err) })
}
