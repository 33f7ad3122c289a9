package nodes

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/internal/sleep"
	"harbor/internal/storage/snapshot"
)

// A holder is a node that sends a file at just the rate that is asked, for hours if the file is false.
type holder struct {
	isFalse bool
	// lacksFor is how long it has no file yet.
	lacksFor time.Duration
}

// delayBy returns how long a file of 8 MiB takes to come, in simulated time.
func delayBy(t *testing.T, holders ...holder) (took time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		p := &Pool{Config: Config{Patience: patience}}
		conduct, listed := map[*Node]holder{}, new(Roster)
		p.roster.Store(listed)
		for i, h := range holders {
			service := new(lateNode)
			listed.Nodes = append(listed.Nodes, &Node{Service: func() harborv1.LedgerServiceClient { return service }})
			conduct[listed.Nodes[i]] = h
		}
		began := time.Now()
		require.NoError(t, p.InTurn(t.Context(), 1, func(ctx context.Context, n *Node, moved func(int)) error {
			if time.Since(began) < conduct[n].lacksFor {
				return errors.New("it has no such file")
			}
			for sent := int64(0); sent < snapshot.MaxFileBytes; sent += api.FilePartBytes {
				if sent >= 8<<20 && !conduct[n].isFalse {
					return nil
				}
				if !sleep.For(ctx, api.FilePartBytes*time.Second/firstRate) {
					return ctx.Err()
				}
				moved(api.FilePartBytes)
			}
			return errors.New("it sent a false state")
		}))
		took = time.Since(began)
	})
	return took
}

func TestAFalseFileThatComesSteadilyHoldsUpNoTrueOne(t *testing.T) {
	liar := holder{isFalse: true}
	require.Less(t, delayBy(t, liar, holder{}), 2*time.Minute)
	require.Less(t, delayBy(t, liar, liar, holder{}), 5*time.Minute)
	require.Less(t, delayBy(t, holder{lacksFor: 90 * time.Second}, liar), 3*time.Minute, "the true one came later")
	require.Less(t, delayBy(t, liar, liar, liar, liar, liar, liar, holder{}), 30*time.Minute, "liars held every lane")
}
