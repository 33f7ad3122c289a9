package standing

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAFollowerThatABoastKeepsOutOfTouchAsksForEchoesThoughNobodyReads(t *testing.T) {
	for _, asks := range []bool{false, true} {
		f := Proof{Touch: &Touch{lost: true, isGainsaid: asks, hearing: hearing{height: 7, isLevel: true}}}
		_, isWanted := f.wanted(7)
		require.Equal(t, asks, isWanted)
	}
}
