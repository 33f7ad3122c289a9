package signerhost

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/host/home"
)

func TestDeletingAHostsLastLedgerDoesNotAllowItAll(t *testing.T) {
	h, host := home.Home(t.TempDir()), "[hosts.north]\nid = '"+strings.Repeat("ab", 32)+"'\n"
	load := func(text string) error {
		require.NoError(t, os.WriteFile(ConfigPath(h), []byte(text), 0o600))
		_, err := LoadConfig(h)
		return err
	}
	require.NoError(t, load(host))
	require.ErrorContains(t, load(host+"ledgers = []\n"), "empty list of ledgers")
}
