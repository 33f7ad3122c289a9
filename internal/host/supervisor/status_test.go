package supervisor

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/client/staking"
	"harbor/codec"
	"harbor/internal/engine"
	"harbor/internal/host/home"
	"harbor/internal/storage/disk"
	"harbor/light"
)

// keepClosings writes what a node leaves in its folder once it has closed its ledger.
func keepClosings(t *testing.T, dir string, closings []chain.Closing, holders ...string) {
	kept := codec.Encode(&struct {
		Ending  engine.Ending
		Claimed uint64
		Holders []string `max:"256" codec:"added"`
	}{Ending: engine.Ending{Closings: closings}, Holders: holders})
	require.NoError(t, home.WriteFile(filepath.Join(dir, "closings"), append(kept, disk.Checksum(kept, 0)...)))
	require.NoError(t, home.WriteFile(filepath.Join(dir, "closed"), nil))
}

func TestALeaverWaitsForARetiredNodeThatMayYetAnswerAndClose(t *testing.T) {
	leaver, stayer := chain.NewPrivateKey().Public(), chain.NewPrivateKey().Public()
	staying, err := chain.NewSet([]chain.Validator{{Name: "north", Key: stayer, Power: 1}})
	require.NoError(t, err)
	own, both := []chain.Closing{{Key: leaver}}, []chain.Closing{{Key: leaver}, {Key: stayer}}
	heard := []string{"north"}
	for name, c := range map[string]struct {
		runnerState
		closings []chain.Closing
		holders  []string
		// isOpen means that the node has not tried to close.
		isOpen, isSafe bool
	}{
		"it is restarting":           {},
		"it has closed":              {closings: both, holders: heard, isSafe: true},
		"no stayer has heard it":     {closings: own},
		"only a stayer has closed":   {closings: both[1:], holders: heard, isOpen: true},
		"only a leaver has heard it": {closings: both, holders: []string{"west"}},
		"it may not close":           {closings: []chain.Closing{}},
		"it is held":                 {runnerState: runnerState{held: true}},
		"it has closed, and is held": {runnerState: runnerState{held: true}, closings: both, holders: heard, isSafe: true},
		"it never starts":            {runnerState: runnerState{looping: true}, isSafe: true},
	} {
		l := new(ledger)
		l.genesis, l.runnerState = &chain.Genesis{Name: "quill", Domain: chain.Domain{Ledger: 1}}, c.runnerState
		l.retired.Store(new(staking.Ledger))
		s := &supervisor{Options: Options{Home: home.Home(t.TempDir())}, ledgers: []*ledger{l}, leftBy: 1}
		s.config.Store(&Config{Data: DefaultData})
		s.program.Store(new(installation))
		s.verified.Store(&light.Checkpoint{ProviderHeight: 1, Set: staying})
		if c.closings != nil {
			keepClosings(t, s.nodeOf(l).Dir, c.closings, c.holders...)
		}
		if c.isOpen {
			require.NoError(t, os.Remove(filepath.Join(s.nodeOf(l).Dir, "closed")))
		}
		require.Equal(t, c.isSafe, s.status(t.Context(), true).Nodes[0].SafeToStop, name)
	}
}

func TestANodeThatRunsAgainAfterCrashesStillOwesItsClosing(t *testing.T) {
	var missed *Report
	require.True(t, missed.owesClosing(runnerState{looping: true, process: new(process)}, true, false))
}
