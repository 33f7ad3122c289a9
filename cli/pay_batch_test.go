package cli

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/apps/payments"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/host/home"
	"harbor/internal/host/payouts"
	"harbor/internal/ledger/ledgertest"
)

func importAlice(t *testing.T, h home.Home) {
	seed := ledgertest.Key("alice").Seed()
	_, failure := runOffline(t, h, hex.EncodeToString(seed[:]), "keys import alice -")
	require.Empty(t, failure)
}

func TestABatchThatIsFinishedByOnePathFreesItsOthers(t *testing.T) {
	t.Parallel()
	h := homeOn(t, &app.Application{Name: "closed", Version: 1})
	importAlice(t, h)
	path := filepath.Join(t.TempDir(), "rows.csv")
	require.NoError(t, os.WriteFile(path, []byte(bob.String()+",7\n"), 0o600))
	pay := func() {
		_, failure := runOffline(t, h, "", "pay --from alice --ledger provider --batch "+path)
		require.Empty(t, failure)
	}
	pay()
	journals, err := filepath.Glob(h.Path("batches", "*", "journal"))
	require.NoError(t, err)
	// A run through a link leaves this if it is killed.
	own, other := h.Path("batches", markerPrefix+"link"), h.Path("batches", markerPrefix+"other")
	require.NoError(t, os.WriteFile(own, []byte(filepath.Base(filepath.Dir(journals[0]))), 0o600))
	require.NoError(t, os.WriteFile(other, []byte("another batch"), 0o600))
	pay()
	require.NoFileExists(t, own)
	require.FileExists(t, other)
}

// leaveRefused leaves what a run on quill does whose one row is refused. The command would wait for the end of a minute.
func leaveRefused(t *testing.T, h home.Home, path string, lifetime time.Duration) {
	profile, err := h.Profile()
	require.NoError(t, err)
	c, err := client.New(*profile, client.Options{})
	require.NoError(t, err)
	defer c.Close()
	quill, alice := c.Open("quill", 1, 1), ledgertest.Key("alice")
	b, err := payouts.Open(t.Context(), h, payouts.Order{
		Network: profile.Network, Currency: 1, Asset: 1, From: alice.Address(), Payments: []payouts.Payment{{Row: 1, To: bob, Amount: 7}},
	}, nil)
	require.NoError(t, err)
	defer func() { require.NoError(t, b.Close()) }()
	require.NoError(t, b.Pay(t.Context(), quill, func(p *payouts.Payment) (*chain.Tx, error) {
		return client.Sign(quill.Domain(), alice, client.Draft{Operations: []chain.Operation{payOwn(p.To, p.Amount)}, Lifetime: lifetime})
	}, func() {}))
	require.Error(t, b.Payments[0].Refusal)
	require.NoError(t, home.WriteFile(markerOf(h, path), []byte(b.Name)))
}

func TestAFileWhoseRowsWereAllRefusedMayChangeOnceTheyHaveExpired(t *testing.T) {
	t.Parallel()
	// Nodes refuse every payment in this ledger's own currency.
	h := homeOn(t, marketOf(payments.Pay.Since(2)))
	importAlice(t, h)
	path := filepath.Join(t.TempDir(), "rows.csv")
	run := func(flags string) string {
		_, failure := runOffline(t, h, "", "pay --from alice --batch "+path+" "+flags)
		return failure
	}
	require.NoError(t, os.WriteFile(path, []byte(bob.String()+",7\n"), 0o600))
	leaveRefused(t, h, path, 3*time.Second)

	var last string
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(200 * time.Millisecond) {
		if last = run("--ledger provider"); last == "" {
			break
		}
		require.NotContains(t, last, "partly paid")
	}
	require.Empty(t, last)
	require.NoFileExists(t, markerOf(h, path))
}

func TestOfRunsOfOneFileThatStartTogetherOnlyOneSends(t *testing.T) {
	t.Parallel()
	// Nodes refuse every payment, so the first run leaves its row open.
	h := homeOn(t, marketOf(payments.Pay.Since(2)))
	importAlice(t, h)
	for round := range 4 {
		path := filepath.Join(t.TempDir(), "rows.csv")
		require.NoError(t, os.WriteFile(path, []byte(bob.String()+",7\n"), 0o600))
		var runs sync.WaitGroup
		failures := make([]string, 8)
		for i := range failures {
			runs.Go(func() {
				_, failures[i] = runOffline(t, h, "", fmt.Sprintf("pay --from alice --ledger quill --expires-in 1m --memo %d-%d --batch %s", round, i, path))
			})
		}
		runs.Wait()
		sent := slices.DeleteFunc(failures, func(failure string) bool { return strings.Contains(failure, "could pay some twice") })
		require.Len(t, sent, 1)
		require.Contains(t, sent[0], "was refused")
	}
}

func TestABatchSignsOneOperationHoweverItsCurrencyIsSpelled(t *testing.T) {
	t.Parallel()
	for kind, application := range map[string]*app.Application{
		payments.Pay.Kind(): payments.Application,
		app.PayAsset.Kind(): marketOf(app.NewOperation("give", func(*app.Context, uint64) error { return nil }).FreeingFunds()),
	} {
		h := homeOn(t, application)
		importAlice(t, h)
		path := filepath.Join(t.TempDir(), "rows.csv")
		require.NoError(t, os.WriteFile(path, []byte(bob.String()+",7\n"), 0o600))
		var report batchReport
		require.NoError(t, json.Unmarshal([]byte(mustRunOffline(t, h, "pay --json --from alice --ledger quill --asset 1 --batch "+path)), &report))
		var shown struct{ Operations []operationText }
		require.NoError(t, json.Unmarshal([]byte(mustRunOffline(t, h, "tx show --json --ledger quill "+report.Payments[0].ID.String())), &shown))
		require.Equal(t, kind, shown.Operations[0].Kind)
	}
}
