package client_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/crosschain/provider"
	"harbor/internal/knownbug"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/node/server/servertest"
	"harbor/light"
)

// A lagged is a ledger on which bob was paid 20 times after one of its two nodes got stuck.
type lagged struct {
	*world
	name           string
	stuck, current *servertest.Port
	last           uint64
}

func newLagged(t *testing.T, name string, rules uint32) *lagged {
	t.Parallel()
	config := ledgertest.Config{Start: chain.TimeOf(time.Now().Add(-22 * time.Second)), Consumers: []string{"quill"}, Rules: rules}
	w := &lagged{world: serveWorld(t, servertest.NewOf(t, config)), name: name}
	w.stuck, w.current = w.Serve(name), w.Serve(name)
	w.Edit(func(n *ledgertest.Network) { n.Step() })
	w.stuck.Behave(servertest.Conduct{Lagging: true, CatchingUp: true})
	w.Edit(func(n *ledgertest.Network) {
		ledger := n.Provider
		if name != chain.ProviderName {
			ledger = n.Consumer(name)
		}
		for range 20 {
			ledger.Send("alice", pay(bob, 1)...)
			n.Step()
		}
		w.last = ledger.Head().Height
	})
	return w
}

// at returns the ledger of a new client, which starts with the first URL.
func (w *lagged) at(options client.Options, urls ...string) *client.Ledger {
	c := w.connect(w.profile(), options)
	l := c.Provider()
	if w.name != chain.ProviderName {
		l = c.Open(w.name, 1, 1)
	}
	l = l.At(urls...)
	l.Prefer(0)
	return l
}

func depositsAfter(t *testing.T, l *client.Ledger, height uint64) (int, error) {
	id := l.Domain().Ledger
	deposits, _, err := readEvents(t, l, client.EventFilter{Account: bob, After: client.Cursor{Height: height, Ledger: id, OnProvider: id == 0}})
	return len(deposits), err
}

func TestAReaderMissesNothingBesideAStuckNode(t *testing.T) {
	for situation, urlsOf := range map[string]func(*lagged) []string{
		"the other is slow": func(w *lagged) []string {
			w.current.Lie(func(proto.Message) { time.Sleep(4 * time.Second) })
			return []string{w.stuck.URL, w.current.URL}
		},
		"behind one balancer": func(w *lagged) []string {
			// Each kind of call goes to the stuck node twice before it gets to the other.
			var calls sync.Map
			return []string{serveProxy(w.t, func(_ http.ResponseWriter, r *http.Request) string {
				if count, _ := calls.LoadOrStore(r.URL.Path, new(atomic.Int64)); count.(*atomic.Int64).Add(1)%3 > 0 {
					return w.stuck.URL
				}
				return w.current.URL
			})}
		},
	} {
		for _, name := range []string{"quill", chain.ProviderName} {
			for _, left := range []int{20, 3} {
				t.Run(fmt.Sprintf("%s/%s/%d", situation, name, left), func(t *testing.T) {
					w := newLagged(t, name, chain.NewestRules)
					count, err := depositsAfter(t, w.at(client.Options{Patience: time.Minute}, urlsOf(w)...), w.last+1-uint64(left))
					require.NoError(t, err)
					require.Equal(t, left, count)
				})
			}
		}
	}
}

func TestOnlyAProofEndsAReaderOrRefusesItsCursor(t *testing.T) {
	w := newLagged(t, "quill", chain.NewestRules)
	for _, height := range []uint64{0, w.last} {
		_, err := depositsAfter(t, w.at(client.Options{Patience: time.Second}, w.stuck.URL), height)
		require.ErrorIs(t, err, client.ErrUnknownStanding)
		require.True(t, client.IsOutage(err))
	}
	_, err := depositsAfter(t, w.at(client.Options{}, w.current.URL), w.last+2)
	require.ErrorContains(t, err, "is past the newest block")
	require.False(t, client.IsOutage(err))
}

func TestAReplayedProofOfStandingIsRefused(t *testing.T) {
	w := runningWorld(t)
	var first atomic.Pointer[harborv1.GetStandingResponse]
	lieIn(func(r *harborv1.GetStandingResponse) {
		first.CompareAndSwap(nil, proto.CloneOf(r))
		proto.Reset(r)
		proto.Merge(r, first.Load())
	})(w.bad)
	quill := w.quill().At(w.bad.URL)
	standing, err := quill.Standing(t.Context())
	require.NoError(t, err)
	require.Equal(t, light.Running, standing.State)
	_, err = quill.Standing(t.Context())
	require.ErrorIs(t, err, client.ErrUnknownStanding)
}

func TestATakenOverLedgerHasEndedAndWithoutTheProviderIsOnlyStopped(t *testing.T) {
	w := newRenamed(t)
	ended, err := w.user(w.provider).Open("quill", 1, 1).Standing(t.Context())
	require.NoError(t, err)
	require.Equal(t, light.Ended, ended.State)
	require.EqualValues(t, 2, ended.Successor)
	w.provider.Kill()
	stopped, err := w.user(w.provider).Open("quill", 1, 1).Standing(t.Context())
	require.NoError(t, err)
	require.Equal(t, light.Stopped, stopped.State)
	require.Greater(t, stopped.Height, ended.Height)
}

func TestAPaymentAndAPlainReadAskForNoStanding(t *testing.T) {
	w := runningWorld(t)
	var asked atomic.Int64
	for _, port := range []*servertest.Port{w.provider, w.bad, w.good} {
		lieIn(func(*harborv1.GetStandingResponse) { asked.Add(1) })(port)
	}
	quill := w.quill()
	opening := w.provider.Calls.Load()
	w.mustPay(quill, 5)
	require.EqualValues(t, 5, w.paid(quill))
	require.Zero(t, asked.Load())
	require.Equal(t, opening, w.provider.Calls.Load())
}

func TestANodesWordEndsNoReaderUnderEarlierRules(t *testing.T) {
	w := newLagged(t, "quill", chain.StrictRules)
	w.stuck.Behave(servertest.Conduct{Lagging: true, Old: true})
	w.provider.Kill()
	_, _, err := readEvents(t, w.at(client.Options{}, w.stuck.URL), client.EventFilter{OneLedger: true})
	require.ErrorIs(t, err, client.ErrUnknownStanding)
	later := client.EventFilter{OneLedger: true, After: client.Cursor{Height: w.last + 2, Ledger: 1}}
	_, _, err = readEvents(t, w.at(client.Options{}, w.stuck.URL), later)
	require.ErrorIs(t, err, client.ErrUnknownStanding, "nor does it refuse a cursor")
}

func TestANodeCannotPassForAnOlderOneUnderTheNewRules(t *testing.T) {
	w := newLagged(t, "quill", chain.NewestRules)
	w.stuck.Behave(servertest.Conduct{Lagging: true, Old: true})
	_, err := depositsAfter(t, w.at(client.Options{}, w.stuck.URL), 0)
	require.ErrorIs(t, err, client.ErrUnknownStanding)
}

func TestAReaderDoesNotCrossATakeoverWithoutAHeightOnALaggingNodesWord(t *testing.T) {
	w := newTakeover(t, chain.AssetRules, func(*ledgertest.Ledger) {})
	w.bad.Behave(servertest.Conduct{Lagging: true, Old: true})
	w.good.Kill()
	amounts, _, err := w.read(t, client.Cursor{})
	require.ErrorIs(t, err, client.ErrUnknownStanding)
	require.Equal(t, []uint64{1}, amounts)
}

func TestAKeptProofDoesNotOutlastAShortMaturityPeriod(t *testing.T) {
	t.Parallel()
	settings := ledgertest.Settings()
	settings.MaturityPeriod = 2 * chain.Second
	w := serveWorld(t, servertest.NewUnder(t, time.Hour, settings))
	w.Edit(func(n *ledgertest.Network) { n.Step() })
	w.skipped.Store(int64(-time.Hour))
	w.provider.Kill()
	quill := w.connect(w.profile(), client.Options{}).Open("quill", 1, 1)
	require.NoError(t, quill.CheckKept(t.Context(), 1))
	w.skip(func(n *ledgertest.Network) {
		n.Consumer("quill").Stopped = true
		n.Run(settings.MaturityPeriod)
	})
	require.ErrorIs(t, quill.CheckKept(t.Context(), 1), client.ErrUnchecked)
}

// A late packet makes a halted ledger add a block, though the provider may have retired it meanwhile.
func TestANewBlockPastTheLeaseDoesNotRuleOutATakeover(t *testing.T) {
	w := hourOldWorld(t)
	var last *ledgertest.Block
	w.Edit(func(n *ledgertest.Network) {
		quill := n.Consumer("quill")
		n.Step()
		quill.Cut = true
		n.Do(ledgertest.Validator(0), ledgertest.Undelegate(ledgertest.Validator(0), 1))
		n.Provider.Stopped = true
		n.Run(5 * chain.Minute)
		halted := quill.Head().Height
		quill.Cut = false
		n.Step()
		require.Equal(t, halted+1, quill.Head().Height)
		last = quill.Last()
	})
	w.provider.Kill()
	quill := w.justBefore(t, last)
	standing, err := quill.Standing(t.Context())
	require.NoError(t, err)
	require.Equal(t, light.Running, standing.State)
	require.ErrorIs(t, quill.CheckKept(t.Context(), 1), client.ErrUnchecked)
}

// justBefore returns a client of quill whose validators answer as they would have just before a block.
func (w *world) justBefore(t *testing.T, last *ledgertest.Block) *client.Ledger {
	var nonce atomic.Pointer[chain.Hash]
	lieIn(func(r *harborv1.GetStandingResponse) {
		proof, at := &light.Proof{Block: last.CertifiedHeader}, chain.Position{Height: last.Header.Height}
		for _, member := range last.Signers.Members() {
			signature := ledgertest.KeyOf(member).Sign(chain.WhereaboutsDigest(last.Header.Domain, *nonce.Load(), at, true))
			proof.Whereabouts = append(proof.Whereabouts, chain.Whereabouts{Key: member.Key, Position: at, Unlocked: true, Signature: signature})
		}
		proto.Reset(r)
		proto.Merge(r, api.StandingProof(proof))
	})(w.good)
	return w.connect(w.profile(), client.Options{}).Open("quill", 1, 1).At(serveProxy(t, func(_ http.ResponseWriter, r *http.Request) string {
		body, _ := io.ReadAll(r.Body)
		r.Body = io.NopCloser(bytes.NewReader(body))
		if asked := new(harborv1.GetStandingRequest); r.URL.Path == harborv1.LedgerServiceGetStandingProcedure && proto.Unmarshal(body, asked) == nil {
			drawn, _ := api.ParseHash(asked.Nonce)
			nonce.Store(&drawn)
		}
		return w.good.URL
	}))
}

func TestABlockOfTheLeaseThatIsFinishedAfterATakeoverDoesNotHideIt(t *testing.T) {
	var late *ledgertest.Block
	w := newTakeover(t, chain.NewestRules, func(quill *ledgertest.Ledger) {
		quill.Cut = true
		quill.Send("alice", pay(bob, 100)...)
		require.NoError(t, quill.MakeBlock())
		late, quill.Stopped = quill.Last(), true
	})
	require.Greater(t, late.Header.Height, w.height)
	w.provider.Kill()
	require.ErrorIs(t, w.justBefore(t, late).CheckKept(t.Context(), late.Header.Height), client.ErrUnchecked)

	// This clock has stood still since the block was made.
	w.skipped.Store(int64(time.Until(late.Header.Time.Std())))
	err := w.justBefore(t, late).CheckKept(t.Context(), late.Header.Height)
	knownbug.Expect(t, "late-block-hides-takeover", func(t require.TestingT) { require.Error(t, err) })
}

func TestAClockThatIsPastTheLeaseNeedsNoProviderWhileBlocksCome(t *testing.T) {
	w := hourOldWorld(t)
	step := func(n *ledgertest.Network) { n.Step() }
	w.Edit(step)
	w.provider.Kill()
	for _, port := range []*servertest.Port{w.bad, w.good} {
		lieIn(func(*harborv1.GetStandingResponse) { w.Edit(step) })(port)
	}
	require.NoError(t, w.connect(w.profile(), client.Options{}).Open("quill", 1, 1).CheckKept(t.Context(), 1))
}

func TestALiarCannotReplayABlockFromBeforeTheNewRulesAsAnOlderNodesWord(t *testing.T) {
	w := newLagged(t, "quill", chain.StrictRules)
	w.stuck.Behave(servertest.Conduct{Lagging: true, Old: true})
	w.Edit(func(n *ledgertest.Network) {
		n.Provider.MoveTo, n.Consumer("quill").MoveTo = chain.ProvenRules, chain.ProvenRules
		n.RunUntil(chain.Hour, func() bool {
			return ledgertest.Ask(n.Provider, provider.TipQuery, provider.LedgerRequest{ID: 1}).Height > w.last
		})
	})
	_, err := depositsAfter(t, w.at(client.Options{Patience: 2 * time.Second}, w.stuck.URL), 0)
	require.ErrorIs(t, err, client.ErrUnknownStanding)
}

func TestOneNodesWordDoesNotOutrunTheProofsOfSlowOnes(t *testing.T) {
	w := newLagged(t, chain.ProviderName, chain.StrictRules)
	w.stuck.Behave(servertest.Conduct{Lagging: true, Old: true})
	lieIn(func(*harborv1.GetStandingResponse) { time.Sleep(4 * time.Second) })(w.current)
	standing, err := w.at(client.Options{Patience: time.Minute}, w.stuck.URL, w.current.URL, w.current.URL, w.current.URL).Standing(t.Context())
	require.NoError(t, err)
	require.Equal(t, w.last, standing.Height)
}
