package supervisor

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/client/staking"
	"harbor/internal/host/home"
)

func TestALeaverWaitsForARetiredNodeThatMayYetAnswerAndClose(t *testing.T) {
	for name, c := range map[string]struct {
		runnerState
		hasClosed, isSafe bool
	}{
		"it is restarting":           {},
		"it has closed":              {hasClosed: true, isSafe: true},
		"it is held":                 {runnerState: runnerState{held: true}},
		"it has closed, and is held": {runnerState: runnerState{held: true}, hasClosed: true, isSafe: true},
		"it never starts":            {runnerState: runnerState{looping: true}, isSafe: true},
	} {
		l := new(ledger)
		l.genesis, l.runnerState = &chain.Genesis{Name: "quill", Domain: chain.Domain{Ledger: 1}}, c.runnerState
		l.retired.Store(new(staking.Ledger))
		s := &supervisor{Options: Options{Home: home.Home(t.TempDir())}, ledgers: []*ledger{l}, leftBy: 1}
		s.config.Store(&Config{Data: DefaultData})
		s.program.Store(new(installation))
		if c.hasClosed {
			require.NoError(t, home.WriteFile(filepath.Join(s.nodeOf(l).Dir, "closed"), nil))
		}
		require.Equal(t, c.isSafe, s.status(t.Context(), true).Nodes[0].SafeToStop, name)
	}
}
