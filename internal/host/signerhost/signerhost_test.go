package signerhost_test

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/host/devnet"
	"harbor/internal/host/home"
	"harbor/internal/host/remotesigner"
	"harbor/internal/host/signed"
	"harbor/internal/host/signerhost"
	"harbor/internal/host/signingkeys"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/signer/shift"
)

// A vault is a running signer that knows the provider and quill, and can reach neither.
type vault struct {
	home.Home
	t               *testing.T
	address         remotesigner.Address
	provider, quill chain.Domain
}

func newVault(t *testing.T, furnish func(home.Home, chain.PrivateKey, string) error) *vault {
	network := ledgertest.New(t, ledgertest.Config{Consumers: []string{"quill"}})
	provider, quill := network.Provider.Genesis, network.Consumer("quill").Genesis
	v := &vault{Home: home.Home(t.TempDir()), t: t, provider: provider.Domain, quill: quill.Domain}
	key := ledgertest.SigningKey("v0")
	require.NoError(t, furnish(v.Home, key, ""))
	require.NoError(t, v.SaveGenesis(provider))
	require.NoError(t, v.SaveGenesis(quill))

	var ports devnet.Reservation
	t.Cleanup(ports.Release)
	free, err := ports.Choose(v.Home, 1)
	require.NoError(t, err)
	config := &signerhost.Config{Listen: free[0].Peer.String()}
	require.NoError(t, config.Save(v.Home))
	identity, err := remotesigner.Identity(v.Home)
	require.NoError(t, err)
	v.address = remotesigner.NewAddress(identity.Public(), config.Listen)

	log, err := os.Create(v.Path("log"))
	require.NoError(t, err)
	ctx, stop := context.WithCancel(context.Background())
	ended := make(chan error)
	go func() {
		ended <- signerhost.Run(ctx, signerhost.Options{Home: v.Home, Keys: []chain.PrivateKey{key}, Log: slog.New(slog.NewTextHandler(log, nil))})
	}()
	t.Cleanup(func() {
		stop()
		require.NoError(t, <-ended)
		require.NoError(t, log.Close())
	})
	eventually(t, func() bool { return v.logged("the signer is running") > 0 })
	return v
}

func eventually(t *testing.T, holds func() bool) {
	t.Helper()
	require.Eventually(t, holds, 2*time.Minute, 10*time.Millisecond)
}

func (v *vault) logged(words string) int {
	text, err := os.ReadFile(v.Path("log"))
	require.NoError(v.t, err)
	return strings.Count(string(text), words)
}

func newHost(t *testing.T, address remotesigner.Address) (*remotesigner.Client, chain.PublicKey) {
	h := home.Home(t.TempDir())
	client, err := remotesigner.NewClient(h, address)
	require.NoError(t, err)
	identity, err := remotesigner.Identity(h)
	require.NoError(t, err)
	return client, identity.Public()
}

func (v *vault) allow(name string, ledgers ...string) *remotesigner.Client {
	client, id := newHost(v.t, v.address)
	require.NoError(v.t, signerhost.EditConfig(v.Home, func(c *signerhost.Config) { c.Hosts[name] = signerhost.Host{ID: id, Ledgers: ledgers} }))
	return client
}

// beats returns what sends a host's next beat on a ledger.
func beats(t *testing.T, host *remotesigner.Client, ledger chain.Domain) func() *shift.Answer {
	line := host.Line(remotesigner.Offer{Domain: ledger})
	t.Cleanup(line.Close)
	return func() *shift.Answer {
		answer, err := line.Call(&shift.Call{Beat: &shift.Beat{InTouch: true}})
		require.NoError(t, err)
		return answer
	}
}

func TestASignerListsARecordedLedgerThatNoHostHasConnectedFor(t *testing.T) {
	t.Parallel()
	v := newVault(t, func(h home.Home, key chain.PrivateKey, passphrase string) error {
		return errors.Join(signerhost.Create(h, key, passphrase), signed.Begin(h, 1, key.Public()))
	})
	host := v.allow("alpha")
	var status *remotesigner.Status
	eventually(t, func() bool { status, _ = host.Status(t.Context()); return status != nil })
	require.Equal(t, "quill", status.Ledger(v.quill.Ledger).Name)
	require.Empty(t, status.Ledger(v.quill.Ledger).Hosts)
}

func TestAnUnknownHostIsRefusedEverythingAndLogged(t *testing.T) {
	t.Parallel()
	v := newVault(t, signerhost.Create)
	stranger, id := newHost(t, v.address)
	_, err := stranger.Status(t.Context())
	require.ErrorIs(t, err, remotesigner.ErrRefused)
	_, err = stranger.Prove(t.Context(), remotesigner.Claim{})
	require.ErrorIs(t, err, remotesigner.ErrRefused)
	require.ErrorIs(t, stranger.AddKey(t.Context()), remotesigner.ErrRefused)
	answer := beats(t, stranger, v.quill)()
	require.Zero(t, answer.Shift)
	require.Contains(t, answer.Trouble, "harbor signer allow NAME "+id.String())
	require.NotZero(t, v.logged(`"refused an unknown host" id=`+id.String()))
}

func TestAHostIsRefusedAnotherLedgerAndLogged(t *testing.T) {
	t.Parallel()
	v := newVault(t, signerhost.Create)
	gamma := v.allow("gamma", "quill")
	onQuill := beats(t, gamma, v.quill)
	eventually(t, func() bool { return onQuill().Shift != 0 })

	answer := beats(t, gamma, v.provider)()
	require.Zero(t, answer.Shift)
	require.Contains(t, answer.Trouble, "not allowed to sign on provider")
	require.NotZero(t, v.logged(`"refused a host a ledger that it is not allowed" host=gamma ledger=provider`))
	_, err := gamma.Prove(t.Context(), remotesigner.Claim{})
	require.ErrorContains(t, err, "not allowed")
	require.ErrorContains(t, gamma.AddKey(t.Context()), "not allowed")

	elsewhere := v.quill
	elsewhere.Network[0]++
	require.Contains(t, beats(t, gamma, elsewhere)().Trouble, "and this host another")
}

func TestDenyingAHostEndsItsShift(t *testing.T) {
	t.Parallel()
	v := newVault(t, signerhost.Create)
	beat := beats(t, v.allow("alpha"), v.provider)
	eventually(t, func() bool { return beat().Shift != 0 })
	require.NoError(t, signerhost.EditConfig(v.Home, func(c *signerhost.Config) { delete(c.Hosts, "alpha") }))
	eventually(t, func() bool { return strings.Contains(beat().Trouble, "does not know this host") })
}

func TestAHostSpeaksToNoOtherSignerThanItsOwn(t *testing.T) {
	t.Parallel()
	_, hostPort, err := newVault(t, signerhost.Create).address.Split()
	require.NoError(t, err)
	host, _ := newHost(t, remotesigner.NewAddress(chain.NewPrivateKey().Public(), hostPort))
	_, err = host.Status(t.Context())
	require.ErrorContains(t, err, "names another")
}

func TestAHostCannotPushOutAKeyThatMayBeThePublishedOne(t *testing.T) {
	t.Parallel()
	alpha := newVault(t, signerhost.Create).allow("alpha")
	require.NoError(t, alpha.AddKey(t.Context()))
	require.ErrorIs(t, alpha.AddKey(t.Context()), remotesigner.ErrRefused)
	keys, err := alpha.Keys(t.Context())
	require.NoError(t, err)
	require.Equal(t, ledgertest.SigningKey("v0").Public(), keys[1])
}

func TestAKeyThatIsImportedWithoutItsRecordsHasLostThemAll(t *testing.T) {
	t.Parallel()
	v := newVault(t, func(h home.Home, key chain.PrivateKey, passphrase string) error {
		_, err := signerhost.Import(h, t.TempDir(), []chain.PrivateKey{key}, passphrase)
		return err
	})
	alpha := v.allow("alpha")
	for _, ledger := range []chain.Domain{v.provider, v.quill} {
		beat := beats(t, alpha, ledger)
		eventually(t, func() bool { return beat().Shift != 0 })
		status, err := alpha.Status(t.Context())
		require.NoError(t, err)
		require.True(t, status.Ledger(ledger.Ledger).Lost)
	}
}

func TestTheFirstBeatOfEveryConnectionIsAnswered(t *testing.T) {
	t.Parallel()
	v := newVault(t, signerhost.Create)
	alpha := v.allow("alpha")
	// This line keeps the record open. To open it takes the disk, which may be slower than a beat's patience.
	keepOpen := beats(t, alpha, v.quill)
	eventually(t, func() bool { return keepOpen().Shift != 0 })
	for range 500 {
		keepOpen()
		line := alpha.Line(remotesigner.Offer{Domain: v.quill})
		answer, err := line.Call(&shift.Call{Beat: new(shift.Beat)})
		line.Close()
		require.NoError(t, err)
		require.Empty(t, answer.Trouble)
	}
}

func TestADamagedKeyIsWrittenBack(t *testing.T) {
	t.Parallel()
	v := newVault(t, signerhost.Create)
	require.NoError(t, v.allow("alpha").AddKey(t.Context()))
	held, err := signingkeys.Read(v.Home)
	require.NoError(t, err)
	require.NoError(t, os.Remove(signingkeys.Path(v.Home, 1)))
	require.NoError(t, os.Truncate(signingkeys.Path(v.Home, 2), 9))
	eventually(t, func() bool { return v.logged("has been written back") == 2 })
	stored, err := signingkeys.Read(v.Home)
	require.NoError(t, err)
	require.Equal(t, signingkeys.Public(held), signingkeys.Public(stored))
}
