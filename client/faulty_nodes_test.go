package client_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/chain"
	"harbor/client"
	"harbor/codec"
	"harbor/internal/engine"
	"harbor/internal/node/server/servertest"
)

// One table of faulty nodes serves the Go client and, with -typescript, the TypeScript one. A fault that fools either belongs here.

const (
	paidOnce    = "succeeded with 25, and the payee has 1000000025"
	allDeposits = "[1 2 3 4 5 6 7 8 9 10]"
)

// A trial gives a client an errand among faulty nodes.
type trial struct {
	errand, verdict string
	// first spoils the node that a client asks first, and all spoils both.
	first, all func(*servertest.Port)
	// isMisplaced puts a node of another ledger in the first one's place.
	isMisplaced bool
	// lifetime and patience are short where the verdict has to wait for their end.
	lifetime, patience time.Duration
}

func behaving(conduct servertest.Conduct) func(*servertest.Port) {
	return func(p *servertest.Port) { p.Behave(conduct) }
}

func onReceipts(change func(*harborv1.Receipts)) func(*servertest.Port) {
	return lieIn(func(progress *harborv1.Progress) {
		for _, group := range progress.Receipts {
			change(group)
		}
	})
}

// onResult forges a result in the form that the client asked for.
func onResult(compact func(*chain.Result), plain func(*harborv1.Result)) func(*servertest.Port) {
	return onReceipts(func(r *harborv1.Receipts) {
		if len(r.Results) > 0 {
			plain(r.Results[0].Result)
			return
		}
		result, _ := codec.Decode[chain.Result](r.EncodedResults[0])
		compact(&result)
		r.EncodedResults[0] = codec.Encode(&result)
	})
}

// expand turns a lone compact receipt, whose joint proof is its own, into the plain form.
func expand(r *harborv1.Receipts) {
	if len(r.Results) == 0 {
		result, _ := codec.Decode[chain.Result](r.EncodedResults[0])
		r.Results = []*harborv1.ProvenResult{{Result: api.Result(&result), Index: r.Indexes[0], Proof: r.JointProof}}
		r.Indexes, r.EncodedResults, r.JointProof = nil, nil, nil
	}
}

func halveProof(r *harborv1.Receipts) {
	proof := &r.JointProof
	if len(r.Results) > 0 {
		proof = &r.Results[0].Proof
	}
	*proof = (*proof)[:16]
}

var faultsOfAnEntryNode = map[string]func(*servertest.Port){
	"is well":               func(*servertest.Port) {},
	"is dead":               (*servertest.Port).Kill,
	"is frozen":             (*servertest.Port).Freeze,
	"drops it":              behaving(servertest.Conduct{Swallowing: true}),
	"is cut off":            behaving(servertest.Conduct{Lagging: true}),
	"is catching up":        behaving(refusing(engine.RefusedCatchingUp)),
	"has a full pool":       behaving(refusing(engine.RefusedPoolFull)),
	"forges a failure":      onResult(func(r *chain.Result) { r.Failure = "insufficient_funds" }, func(r *harborv1.Result) { r.Failure = "insufficient_funds" }),
	"forges an amount":      onResult(func(r *chain.Result) { r.Events[0].Amount++ }, func(r *harborv1.Result) { r.Events[0].Amount++ }),
	"sends the plain form":  onReceipts(expand),
	"forges the plain form": onReceipts(func(r *harborv1.Receipts) { expand(r); r.Results[0].Result.Events[0].Amount++ }),
	"forges a certificate":  onReceipts(func(r *harborv1.Receipts) { r.Block.Certificate.Signatures[0]++ }),
	"sends half of a proof": onReceipts(halveProof),
	"saves it and says that it refused": func(p *servertest.Port) {
		p.Lie(onProgress(func(progress *harborv1.Progress) {
			progress.Receipts, progress.Accepted = nil, nil
			progress.Refusals = []*harborv1.Refusal{{Code: engine.RefusedUnknownSender}}
		}))
	},
	"saves it and says that it expired": saveAndCallExpired,
	"says that it expired":              behaving(refusing(engine.RefusedExpired)),
	"asks for more":                     behaving(refusing(engine.RefusedFee)),
	"says that it is halted":            behaving(refusing(engine.RefusedHalted)),
	"is stranded":                       behaving(servertest.Conduct{Swallowing: true, Stranded: true}),
	"pads its status":                   padStatus,
}

var saveAndCallExpired = lieIn(func(progress *harborv1.Progress) {
	for _, group := range progress.Receipts {
		for _, result := range group.EncodedResults {
			progress.Expired = append(progress.Expired, chain.TxID(result).String())
		}
		for _, proven := range group.Results {
			progress.Expired = append(progress.Expired, proven.Result.Id)
		}
	}
	progress.Receipts = nil
})

var padStatus = lieIn(func(r *harborv1.GetStatusResponse) { r.Name = strings.Repeat("x", 1<<20) })

var faultsOfAPage = map[string]func(*harborv1.GetBlocksResponse){
	"a result is dropped": func(r *harborv1.GetBlocksResponse) { r.Blocks[1].Results = r.Blocks[1].Results[1:] },
	"a result is altered": func(r *harborv1.GetBlocksResponse) { r.Blocks[1].Results[0][40]++ },
	"a block is dropped":  func(r *harborv1.GetBlocksResponse) { r.Blocks = slices.Delete(r.Blocks, 1, 2) },
	"the first is":        func(r *harborv1.GetBlocksResponse) { r.Blocks = r.Blocks[1:] },
	"all are":             func(r *harborv1.GetBlocksResponse) { r.Blocks = nil },
	"a block is made up": func(r *harborv1.GetBlocksResponse) {
		r.Blocks[1].Results[0][40]++
		r.Blocks[1].Block.Header.Results = chain.NewResultTree(r.Blocks[1].Results).Root().String()
	},
	"the page is cut short": func(r *harborv1.GetBlocksResponse) { r.Blocks = r.Blocks[:1] },
	"a block is repeated":   func(r *harborv1.GetBlocksResponse) { r.Blocks = slices.Insert(r.Blocks, 1, r.Blocks[0]) },
}

func trials() map[string]trial {
	all := map[string]trial{
		"pay/at another ledger's node":      {errand: "pay", isMisplaced: true, verdict: paidOnce},
		"pay/all drop it":                   {errand: "pay", all: behaving(servertest.Conduct{Swallowing: true}), lifetime: 2 * time.Second, verdict: "expired"},
		"pay/all are too late":              {errand: "pay", all: behaving(refusing(engine.RefusedTooLate)), lifetime: 2 * time.Second, verdict: "expired"},
		"pay/all hide its receipt":          {errand: "pay", all: saveAndCallExpired, lifetime: 15 * time.Second, verdict: paidOnce},
		"status/of another ledger's node":   {errand: "status", isMisplaced: true, verdict: "runs payments"},
		"status/all pad it":                 {errand: "status", all: padStatus, patience: 2 * time.Second, verdict: "unreachable"},
		"deposits/at another ledger's node": {errand: "deposits", isMisplaced: true, verdict: allDeposits},
		"deposits/is dead":                  {errand: "deposits", first: (*servertest.Port).Kill, verdict: allDeposits},
		"deposits/is frozen":                {errand: "deposits", first: (*servertest.Port).Freeze, verdict: allDeposits},
		"deposits/is stale":                 {errand: "deposits", first: behaving(servertest.Conduct{Lagging: true}), verdict: allDeposits},
		"offer/all raise the fee":           {errand: "offer", all: lieIn(func(r *harborv1.GetStatusResponse) { r.Terms.Fee = 1e6 }), verdict: "a fee of 0"},
	}
	for name, spoil := range faultsOfAnEntryNode {
		all["pay/"+name] = trial{errand: "pay", first: spoil, verdict: paidOnce}
	}
	for name, change := range faultsOfAPage {
		all["deposits/"+name] = trial{errand: "deposits", verdict: allDeposits, first: lieIn(func(r *harborv1.GetBlocksResponse) {
			if len(r.Blocks) > 1 && len(r.Blocks[1].Results) > 0 {
				change(r)
			}
		})}
	}
	return all
}

func TestEachClientReachesTheRightVerdictAmongFaultyNodes(t *testing.T) {
	for language, run := range clientsUnderTest(t) {
		for name, trial := range trials() {
			t.Run(language+"/"+name, func(t *testing.T) {
				w := newWorld(t, 5*time.Second)
				order := trial.stage(w)
				got := run(w, order)
				// The proof of a fee gets only a moment, which a busy machine can miss.
				for end := time.Now().Add(30 * time.Second); trial.errand == "offer" && got.Verdict != trial.verdict && time.Now().Before(end); {
					got = run(w, order)
				}
				require.Equal(t, trial.verdict, got.Verdict, got.Detail)
				if trial.verdict == paidOnce {
					honest := w.quill().At(w.Serve("quill").URL)
					require.NoError(t, w.connect(w.profile(), client.Options{}).VerifyReceipt(t.Context(), got.Receipt))
					require.Equal(t, uint64(25), w.paid(honest))
				}
			})
		}
	}
}

// stage spoils a world's nodes and sets it running.
func (tr trial) stage(w *world) order {
	for _, port := range []*servertest.Port{w.bad, w.good} {
		if tr.all != nil {
			tr.all(port)
		}
	}
	if tr.first != nil {
		tr.first(w.bad)
	}
	if tr.errand == "deposits" {
		w.makePayments()
	}
	w.Run()
	profile := w.profile()
	if tr.isMisplaced {
		profile.URLs["quill"][0] = w.provider.URL
	}
	return newOrder(tr, profile)
}
