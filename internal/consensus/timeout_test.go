package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTheWaitGrowsByHalfInEachRoundUpToItsLimit(t *testing.T) {
	r := &Rules{Height: Height{Patience: 2 * time.Second}}
	for round, want := range map[uint32]string{0: "2s", 1: "3s", 2: "4.5s", 3: "6.75s", 4: "10s", 1<<32 - 1: "10s"} {
		r.round = round
		require.Equal(t, want, r.wait().String())
	}
}
