package peer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFurtherSendsDoNotHideAStallAndAnAcknowledgementEndsIt(t *testing.T) {
	const ms = time.Millisecond
	var u unanswered
	start := time.Now()
	require.Equal(t, 10*ms, u.age(start, 10*ms, 7))
	require.Equal(t, 310*ms, u.age(start.Add(300*ms), 20*ms, 7))
	require.Equal(t, 120*ms, u.age(start.Add(400*ms), 120*ms, 8))
	require.Equal(t, 30*ms, u.age(start.Add(time.Minute), 30*ms, 0))
	require.Equal(t, 30*ms, u.age(start.Add(time.Hour), 30*ms, 0))
}
