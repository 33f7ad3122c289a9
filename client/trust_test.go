package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/crosschain/provider"
	"harbor/internal/ledger/ledgertest"
)

// replaceSet gives nearly all the power to a validator that the first checkpoint does not know.
func replaceSet(n *ledgertest.Network) {
	key := provider.ProveKey(ledgertest.SigningKey("alice"), n.Provider.Genesis.Network, "alice", alice.Address())
	n.Do("alice", provider.Register.With(provider.Registration{Name: "alice", SigningKey: key, Address: "alice.example:7000", Stake: 1_000_000}))
	n.Step()
	n.Step()
	for _, l := range []*ledgertest.Ledger{n.Provider, n.Consumer("quill")} {
		l.Absent = []string{"v0", "v1", "v2", "v3"}
	}
	n.Step()
}

func TestCheckpointFollowsASetThatHasMovedFar(t *testing.T) {
	w := newWorld(t, time.Minute)
	var early *ledgertest.Sent
	w.Edit(func(n *ledgertest.Network) {
		early = n.Consumer("quill").Send("alice", pay(bob, 1)...)
		n.Run(10 * chain.Second)
		replaceSet(n)
	})
	w.Run()
	c := w.connect(w.profile(), client.Options{})
	quill := c.Open("quill", 1, 1)
	w.mustPay(quill, 25)
	_, joined := c.Profile().Checkpoint.Set.ByName("alice")
	require.True(t, joined)

	// From there, what the old set signed is reached backwards.
	found, err := quill.Transaction(t.Context(), early.Tx.ID, 0)
	require.NoError(t, err)
	require.NoError(t, w.connect(c.Profile(), client.Options{}).VerifyReceipt(t.Context(), found.Receipt))
}

func TestHeaderOfAMadeUpSetIsRefused(t *testing.T) {
	w := runningWorld(t)
	impostors, err := chain.NewSet([]chain.Validator{{Name: "v0", Power: 1000, Key: ledgertest.Key("impostor").Public()}})
	require.NoError(t, err)
	w.bad.Lie(func(message proto.Message) {
		switch answer := message.(type) {
		case *harborv1.GetValidatorsResponse:
			answer.Validators = api.Validators(impostors.Members())
		case *harborv1.GetHeaderResponse:
			certified, _ := api.ParseCertifiedHeader(answer.Block)
			certified.Header.Signers = impostors.Hash()
			answer.Block = api.CertifiedHeader(new(ledgertest.Certify(&certified.Header, impostors)))
		}
	})
	quill := w.quill()
	_, err = quill.At(w.bad.URL).Header(t.Context(), 0)
	require.ErrorContains(t, err, "does not verify")
	header, err := quill.Header(t.Context(), 0)
	require.NoError(t, err)
	require.Equal(t, 4, header.Signers.Len())
}

func TestOldCheckpointIsNotTrusted(t *testing.T) {
	w := newWorld(t, time.Hour)
	w.Step()
	profile := w.profile()
	profile.TrustFor = chain.Minute
	_, err := w.connect(profile, client.Options{}).Ledger(t.Context(), "quill")
	require.ErrorIs(t, err, client.ErrCheckpointTooOld)
}

func TestRememberedConsumerWorksWhileTheProviderIsDown(t *testing.T) {
	w := runningWorld(t)
	first := w.connect(w.profile(), client.Options{})
	_, err := first.Ledger(t.Context(), "quill")
	require.NoError(t, err)
	w.provider.Freeze()
	quill, err := w.connect(first.Profile(), client.Options{}).Ledger(t.Context(), "quill")
	require.NoError(t, err)
	w.mustPay(quill, 1)
}

func TestPinnedClientNeedsNoOtherNode(t *testing.T) {
	w := runningWorld(t)
	c := w.connect(w.profile(), client.Options{Node: w.good.URL})
	quill, err := c.Ledger(t.Context(), "1")
	require.NoError(t, err)
	require.NoError(t, c.VerifyReceipt(t.Context(), w.mustPay(quill, 25)))
	require.Equal(t, uint64(25), w.paid(quill))
	require.Zero(t, w.provider.Calls.Load()+w.bad.Calls.Load())

	// The provider is asked about a name, since it answers without waiting for a block.
	w.provider.Freeze()
	_, err = w.connect(w.profile(), client.Options{Node: w.good.URL, Patience: time.Hour}).Ledger(t.Context(), "quill")
	require.NoError(t, err)
	require.Zero(t, w.bad.Calls.Load())

	_, err = c.Ledger(t.Context(), "tessel")
	require.ErrorContains(t, err, `serves ledger "quill", not tessel`)
}

func TestPinnedNodeCannotPassOneLedgerOffAsAnother(t *testing.T) {
	w := runningWorld(t)
	lieIn(func(r *harborv1.GetGenesisResponse) { r.Genesis.Name = "tessel" })(w.bad)
	_, err := w.connect(w.profile(), client.Options{Node: w.bad.URL}).Ledger(t.Context(), "tessel")
	require.ErrorContains(t, err, "claims to serve tessel, but serves quill")
}

func TestConsumerIsAtItsProvidersPortPlusItsSlot(t *testing.T) {
	w := newWorld(t, 0)
	profile := w.profile()
	profile.Providers = []string{"http://127.0.0.1:7200", "https://[::1]:443/harbor", "https://no-port.example"}
	nodes := w.connect(profile, client.Options{}).Open("tessel", 2, 5).Nodes()
	require.Equal(t, []string{"http://127.0.0.1:7205", "https://[::1]:448/harbor"}, nodes)
}

func TestMergeNeverMovesAProfileBack(t *testing.T) {
	w := newWorld(t, 0)
	ahead, behind := w.profile(), w.profile()
	ahead.Checkpoint.ProviderHeight = 9
	ahead.Ledgers = map[string]client.Known{"quill": {ID: 1, Height: 50}, "tessel": {ID: 2, Height: 80}}
	behind.Ledgers = map[string]client.Known{"quill": {ID: 1, Height: 40}, "tessel": {ID: 7, Height: 3}}
	ahead.Merge(behind)
	require.Equal(t, uint64(9), ahead.Checkpoint.ProviderHeight)
	require.Equal(t, map[string]client.Known{"quill": {ID: 1, Height: 50}, "tessel": {ID: 7, Height: 3}}, ahead.Ledgers)
}

func TestAProfileFollowsPublishedURLsAndKeepsItsUsersEdits(t *testing.T) {
	const own, stays, removed, old, moved = "https://own.example:1", "http://a:1", "http://b:1", "http://c:1", "http://c:2"
	profile := client.Profile{Providers: []string{own, stays, old}, Published: []string{stays, removed, old}}
	profile.Follow([]string{stays, removed, moved, "http://%"})
	require.Equal(t, []string{own, stays, moved}, profile.Providers)

	lone := client.Profile{Providers: []string{old}, Published: []string{old}}
	lone.Follow(nil)
	require.Equal(t, []string{old}, lone.Providers, "a withdrawn URL is better than none")
}
