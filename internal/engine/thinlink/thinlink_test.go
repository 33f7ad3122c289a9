package thinlink

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/consensus"
	"harbor/internal/engine/height"
)

func TestABlockWhosePartsTheNodeDroppedDoesNotMakeItsLinkThin(t *testing.T) {
	link := Link{partsFrom: 8}
	link.OnAskedInVain(&height.Height{Rules: consensus.New(consensus.Height{Number: 7}, 0)})
	require.Zero(t, link.thinUntil)
}
