package supervisor

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/client/staking"
	"harbor/internal/host/child"
	"harbor/internal/host/home"
)

func TestANodeThatStartsAsItsLedgerRetiresIsTold(t *testing.T) {
	s := &retirees{Site: Site{Home: home.Home(t.TempDir())}}
	l, orders := new(ledger), filepath.Join(t.TempDir(), "orders")
	l.spawn = func([]chain.PublicKey) (*process, error) {
		p := new(process)
		command := child.Command{Program: "/bin/sh", Args: []string{"-c", `cat > "$0"`, orders}, Output: os.Stderr}
		return p, p.start(command, order{}, func() error {
			s.retire(l, &retirement{Ledger: staking.Ledger{ID: 1, ReportedHeight: 7}})
			return nil
		})
	}
	require.NoError(t, l.release())
	defer l.close()
	require.Eventually(t, func() bool {
		heard, _ := os.ReadFile(orders)
		return strings.Contains(string(heard), `"retired":true,"reached":7`)
	}, time.Minute, 10*time.Millisecond)
}
