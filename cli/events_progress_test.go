package cli

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/client"
	"harbor/internal/ledger/ledgertest"
)

func TestAQuietReaderResumesAtANodeThatHasPruned(t *testing.T) {
	w := newWorld(t)
	var kept uint64
	w.Edit(func(n *ledgertest.Network) {
		n.Consumer("quill").Send("alice", payBob(1))
		n.Run(3 * chain.Minute)
		kept = n.Consumer("quill").Head().Height - 5
	})
	read := func(after string) (events []client.Event) {
		for line := range strings.Lines(mustRunOffline(t, w.home, "events --ledger 1 --account "+bob.String()+" --after "+after)) {
			events = append(events, client.Event{})
			require.NoError(t, json.Unmarshal([]byte(line), &events[len(events)-1]))
		}
		return events
	}
	first := read("0:0")
	w.Edit(func(n *ledgertest.Network) {
		n.Consumer("quill").Send("alice", payBob(2))
		n.Step()
	})
	w.quill = w.NewNode("quill", kept).Serve()
	w.join()
	second := read(first[len(first)-1].Cursor.String())
	require.Len(t, first, 2)
	require.Equal(t, "reader:progress", first[1].Kind)
	require.Len(t, second, 1)
	require.EqualValues(t, 2, second[0].Deposit.Amount)
}

func TestAFollowerGetsACursorForEachQuietMinute(t *testing.T) {
	var quiet quietSpell
	var heights []uint64
	start := chain.TimeOf(time.Now())
	for height := uint64(1); height <= 200; height++ {
		page := client.EventPage{Cursor: client.Cursor{Height: height + 1, Ledger: 1}, Time: start.Add(chain.Duration(height) * chain.Second)}
		if height == 100 {
			page.Events = make([]client.Event, 1)
		}
		quiet.pass(page)
		require.True(t, quiet.isCaughtUp())
		for _, line := range quiet.end() {
			require.Equal(t, page.Cursor, line.Cursor)
			heights = append(heights, line.Height)
		}
	}
	require.Equal(t, []uint64{61, 160}, heights)
}
