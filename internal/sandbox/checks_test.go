package sandbox

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
)

func TestAnOperationIsCheckedOnceOnItsWayIntoABlockAndPaysAllTheSame(t *testing.T) {
	calls := map[string]int{}
	a := compiled(t).Observed(func(call Usage) { calls[call.Part]++ })
	body := slip("loop-in-hint").Body
	for range 2 {
		step, err := a.Operation("slip").Decode(body)
		require.NoError(t, err)
		require.EqualValues(t, CheckWork, step.DecodingWork())
	}
	n, l := found(t, a)
	sent := l.Send("alice", slip("loop-in-hint"))
	n.Step()
	require.NotZero(t, sent.Height)
	require.Equal(t, 1, calls["check of slip"])

	_, err := a.Operation("mint").Decode(body)
	require.Error(t, err, "another operation's check does not count")
	for range 2 {
		_, err = a.Operation("slip").Decode(slip("loop-in-check").Body)
		require.ErrorIs(t, err, app.ErrTooMuchWork)
	}
}

func TestOnlyRecentChecksAreKept(t *testing.T) {
	const size, count = 1000, 5 * generationBytes / 1000
	var recent recentChecks
	body := func(n uint32) []byte { return binary.BigEndian.AppendUint32(make([]byte, size), n) }
	for n := range uint32(count) {
		recent.keep(0, body(n), &checked{rules: n})
		require.Less(t, (len(recent.newer)+len(recent.older))*size, 2*generationBytes)
		earlier := n - min(n, generationBytes/size/2)
		require.Equal(t, earlier, recent.find(0, body(earlier)).rules)
	}
}
