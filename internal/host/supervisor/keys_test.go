package supervisor

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/host/home"
	"harbor/internal/host/signingkeys"
	"harbor/internal/ledger/ledgertest"
)

func TestANewHomeTellsARestoredKeyFromARotationWhicheverNodeStartsFirst(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Consumers: []string{"quill"}})
	restore := func(h home.Home, key chain.PrivateKey) error { return home.WriteKey(signingkeys.Path(h, 2), key) }
	for _, genesis := range []*chain.Genesis{n.Provider.Genesis, n.Consumer("quill").Genesis} {
		isLostAfter := func(add func(home.Home, chain.PrivateKey) error) bool {
			site := Site{Home: home.Home(t.TempDir()), Log: slog.New(slog.DiscardHandler)}
			require.NoError(t, signingkeys.AddFirst(site.Home, chain.NewPrivateKey()))
			require.NoError(t, add(site.Home, ledgertest.SigningKey("v0")))
			opened, err := site.openSigner(genesis, &Config{Data: DefaultData}, nil)
			require.NoError(t, err)
			require.NoError(t, opened.Close())
			return opened.Status().Lost
		}
		require.False(t, isLostAfter(signingkeys.Add), genesis.Name)
		require.True(t, isLostAfter(restore), genesis.Name)
	}
}
