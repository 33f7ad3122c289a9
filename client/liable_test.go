package client_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/app"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/crosschain/provider"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/node/server/servertest"
)

// A succession is a network whose founders are replaced, beside the fork that they can sign.
type succession struct {
	*world
	fork *world
}

func newSuccession(t *testing.T, rules uint32) *succession {
	t.Parallel()
	config := ledgertest.Config{Start: chain.TimeOf(time.Now().Add(-time.Hour)), Consumers: []string{"quill"}, Rules: rules}
	return &succession{serveWorld(t, servertest.NewOf(t, config)), serveWorld(t, servertest.NewOf(t, config))}
}

func foundersLeave(n *ledgertest.Network) {
	key := provider.ProveKey(ledgertest.SigningKey("carol"), n.Provider.Genesis.Network, "carol", carol)
	n.Do("carol", provider.Register.With(provider.Registration{Name: "carol", SigningKey: key, Address: "carol.example:7000", Stake: 1000}))
	for i := range 4 {
		n.Do(ledgertest.Validator(i), ledgertest.Undelegate(ledgertest.Validator(i), 1000))
	}
}

// paidOn has alice pay bob in the next block of a ledger, and returns the receipt as it is given then.
func (w *world) paidOn(name string, amount uint64) *client.Receipt {
	var sent *ledgertest.Sent
	w.Edit(func(n *ledgertest.Network) {
		ledger := n.Provider
		if name != chain.ProviderName {
			ledger = n.Consumer(name)
		}
		sent = ledger.Send("alice", pay(bob, amount)...)
		n.Step()
	})
	ledger, err := w.connect(w.profile(), client.Options{}).Ledger(w.t.Context(), name)
	require.NoError(w.t, err)
	found, err := ledger.Transaction(w.t.Context(), sent.Tx.ID, 0)
	require.NoError(w.t, err)
	return found.Receipt
}

// freshProfile has a checkpoint of this moment.
func (w *world) freshProfile() client.Profile {
	profile := w.profile()
	w.Edit(func(n *ledgertest.Network) {
		head := n.Provider.Head()
		profile.Checkpoint.ProviderHeight, profile.Checkpoint.Time, profile.Checkpoint.Set = head.Height, head.Time, head.NextSigners
	})
	return profile
}

func (s *succession) foundersArePaid() {
	s.Edit(func(n *ledgertest.Network) {
		foundersLeave(n)
		n.Run(3 * chain.Minute)
		require.Greater(s.t, n.Provider.Head().MaturedThrough, uint64(20))
	})
	s.Run()
}

func TestFoundersWhoHaveBeenPaidCannotForgeAReceipt(t *testing.T) {
	s := newSuccession(t, chain.NewestRules)
	var genuine, forged []*client.Receipt
	for _, name := range []string{"quill", chain.ProviderName} {
		genuine, forged = append(genuine, s.paidOn(name, 1)), append(forged, s.fork.paidOn(name, 1_000_000))
	}
	s.foundersArePaid()
	c := s.connect(s.freshProfile(), client.Options{})
	for i, receipt := range forged {
		require.ErrorContains(t, c.VerifyReceipt(t.Context(), receipt), "it is forged", "at its own height")
		require.NoError(t, c.VerifyReceipt(t.Context(), genuine[i]))
		for _, height := range []uint64{150, 1_000_000_000} {
			receipt.Header.Height, receipt.Header.Time = height, chain.TimeOf(time.Now())
			receipt.Height, receipt.Time = receipt.Header.Height, receipt.Header.Time
			*receipt.Certificate = ledgertest.Certify(receipt.Header, receipt.Signers).Certificate
			require.ErrorContains(t, c.VerifyReceipt(t.Context(), receipt), "have been replaced", "at height %d", height)
		}
	}
}

func TestAFalseEntryNodeCannotShowTheFoundersFork(t *testing.T) {
	s := newSuccession(t, chain.NewestRules)
	s.foundersArePaid()
	s.fork.Edit(func(n *ledgertest.Network) {
		n.Provider.Stopped, n.Now = true, n.Now+1
		n.Consumer("quill").Send("alice", pay(bob, 1_000_000)...)
		for range 2000 {
			require.NoError(t, n.Consumer("quill").MakeBlock())
		}
	})
	// The same host may stand in for the provider too, and show it as it was before the founders were paid.
	old := s.NewNode(chain.ProviderName, 1).Serve()
	lieIn(func(r *harborv1.GetHeaderResponse) { r.Block = s.headerAt(20) })(old)
	for _, providerURL := range []string{s.provider.URL, old.URL} {
		profile := s.freshProfile()
		profile.Providers = []string{providerURL}
		c := s.connect(profile, client.Options{})
		quill := c.Open("quill", 1, 1)
		_, err := client.Query(t.Context(), quill.At(s.fork.good.URL), app.Balance, app.BalanceRequest{Account: bob})
		require.ErrorContains(t, err, "have been replaced")
		require.Zero(t, c.Profile().Ledgers["quill"].Height)
		require.Zero(t, s.paid(quill))
	}
}

func (w *world) headerAt(height uint64) *harborv1.CertifiedHeader {
	header, err := w.provider.Blocks().Header(height)
	require.NoError(w.t, err)
	return api.CertifiedHeader(header)
}

func TestAnOldReceiptVerifiesInFewCallsAfterEveryNodeHasPruned(t *testing.T) {
	s := newSuccession(t, chain.FirstRules)
	beforeTheMove := s.paidOn("quill", 1)
	s.Edit(func(n *ledgertest.Network) {
		n.Run(1100 * chain.Second)
		n.Provider.MoveTo, n.Consumer("quill").MoveTo = chain.NewestRules, chain.NewestRules
	})
	afterTheMove := s.paidOn("quill", 2)
	s.Edit(func(n *ledgertest.Network) {
		foundersLeave(n)
		n.Run(2200 * chain.Second)
	})
	s.Edit(func(*ledgertest.Network) {
		for _, port := range []*servertest.Port{s.provider, s.bad, s.good} {
			require.NoError(t, port.Blocks().Prune(3000))
			for more := true; more; {
				var err error
				more, err = port.Blocks().Sweep(math.MaxUint64)
				require.NoError(t, err)
			}
		}
	})
	s.Run()
	for receipt, calls := range map[*client.Receipt]int64{beforeTheMove: 5, afterTheMove: 3} {
		profile := s.freshProfile()
		profile.URLs["quill"] = []string{s.good.URL}
		before := s.good.Calls.Load()
		require.NoError(t, s.connect(profile, client.Options{}).VerifyReceipt(t.Context(), receipt))
		require.Equal(t, calls, s.good.Calls.Load()-before)
	}
	_, err := s.connect(s.freshProfile(), client.Options{}).Open("quill", 1, 1).Genesis(t.Context())
	require.NoError(t, err)

	for _, lie := range []func(*servertest.Port){
		lieIn(func(r *harborv1.GetAncestorsResponse) { r.Headers[len(r.Headers)/2][50]++ }),
		lieIn(func(r *harborv1.GetAncestorsResponse) { r.Headers = nil }),
		lieIn(func(r *harborv1.GetMilestoneResponse) { r.Proof[len(r.Proof)/2]++ }),
	} {
		lie(s.bad)
		profile := s.freshProfile()
		require.NoError(t, s.connect(profile, client.Options{}).VerifyReceipt(t.Context(), afterTheMove))
		profile.URLs["quill"] = []string{s.bad.URL}
		require.ErrorContains(t, s.connect(profile, client.Options{}).VerifyReceipt(t.Context(), afterTheMove), "it sent")
	}
}

func TestAHaltedConsumersOldSetIsStillBelieved(t *testing.T) {
	w := newWorld(t, time.Hour)
	receipt := w.paidOn("quill", 25)
	w.Edit(func(n *ledgertest.Network) {
		n.Consumer("quill").Stopped = true
		foundersLeave(n)
	})
	w.Run()
	c := w.connect(w.freshProfile(), client.Options{})
	require.Equal(t, uint64(25), w.paid(c.Open("quill", 1, 1)))
	w.bad.Kill()
	w.good.Kill()
	require.NoError(t, c.VerifyReceipt(t.Context(), receipt))

	w.provider.Freeze()
	time.AfterFunc(2*time.Second, w.provider.Thaw)
	require.NoError(t, c.VerifyReceipt(t.Context(), receipt), "a slow provider is waited for")
}

func TestAProfileRecoversFromAFalseHeight(t *testing.T) {
	w := runningWorld(t)
	stored := w.profile()
	stored.Ledgers = map[string]client.Known{"quill": {ID: 1, Slot: 1, Height: 1_000_000_000}}
	c := w.connect(stored, client.Options{})
	quill := c.Open("quill", 1, 1)
	require.Zero(t, w.paid(quill))
	stored.Merge(c.Profile())
	require.Equal(t, quill.Seen(), stored.Ledgers["quill"].Height)
	require.Equal(t, quill.Seen(), w.connect(stored, client.Options{}).Open("quill", 1, 1).Seen())
}

func TestReadingAQuietConsumerKeepsTheCheckpointYoung(t *testing.T) {
	w := newWorld(t, 40*time.Minute)
	w.Edit(func(n *ledgertest.Network) { n.Consumer("quill").Cut = true })
	w.Run()
	profile := w.profile()
	profile.TrustFor = chain.Hour
	c := w.connect(profile, client.Options{})
	// The provider answers only after the read has stopped waiting for it.
	w.provider.Freeze()
	w.paid(c.Open("quill", 1, 1))
	w.provider.Thaw()
	require.Eventually(t, func() bool { return time.Since(c.Profile().Checkpoint.Time.Std()) < 10*time.Minute }, time.Minute, 10*time.Millisecond)
}
