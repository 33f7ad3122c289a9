package supervisor

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/host/home"
)

func TestOnlyFirstStatesThatSomeLedgerNamesAreKept(t *testing.T) {
	h := home.Home(t.TempDir())
	s := &firstStates{Site: Site{Home: h}, setups: new(setups), fleet: &fleet{ledgers: []*ledger{{}, {}}}}
	s.fleet.ledgers[0].genesis, s.fleet.ledgers[1].genesis = &chain.Genesis{FirstState: chain.Hash{1}}, &chain.Genesis{FirstState: chain.Hash{2}}
	s.setups.config.Store(&Config{Name: "v0"})
	files := []struct {
		what, path string
		age        time.Duration
		stays      bool
	}{
		{"the provider's", h.StatePath(chain.Hash{1}), 24 * time.Hour, true},
		{"that of a ledger that runs here and is not listed", h.StatePath(chain.Hash{2}), 24 * time.Hour, true},
		{"that of a waiting launch", h.StatePath(chain.Hash{3}), 24 * time.Hour, true},
		{"one that has arrived since the list was made", h.StatePath(chain.Hash{4}), 0, true},
		{"that of a launch that was outbid", h.StatePath(chain.Hash{5}), 5 * time.Second, false},
		{"half of one, left by a crash", h.Path("states", "."+chain.Hash{3}.String()+"4711"), 5 * time.Minute, false},
		{"the operator's own file", h.Path("states", "notes"), 24 * time.Hour, true},
	}
	for _, file := range files {
		require.NoError(t, home.WriteFile(file.path, nil))
		require.NoError(t, os.Chtimes(file.path, time.Time{}, time.Now().Add(-file.age)))
	}
	require.NoError(t, s.tidy([]provider.Ledger{{State: provider.StateLaunching, FirstState: chain.Hash{3}}}, time.Now().Add(-time.Second)))
	for _, file := range files {
		_, err := os.Stat(file.path)
		require.Equal(t, file.stays, err == nil, file.what)
	}
}
