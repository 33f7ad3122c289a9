package audit

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/apps/payments"
	"harbor/chain"
	"harbor/codec"
	"harbor/internal/crosschain/provider"
	"harbor/internal/lab/history"
	"harbor/internal/ledger/ledgertest"
)

func TestATrueHistoryPassesAndEveryCheckerHasWork(t *testing.T) {
	r := eventful(t)
	r.take(t)
	quill := r.ledgers["quill"]
	quill.history.Blocks = []history.Block{{Height: 2, Hash: quill.all[1].hash}}
	quill.history.Reads = []history.Read{{Account: ledgertest.Address("bob"), MinHeight: 1, Height: 2, Balance: ledgertest.Funds + 25}}
	checked, err := r.audit()
	require.NoError(t, err)
	for _, unit := range units {
		require.NotZero(t, checked[unit.Invariant], unit.Invariant)
	}
	require.EqualValues(t, 2, checked[Innocence])
	require.EqualValues(t, 3, checked[Release])
}

// A forgery doctors a true history in one way, as one bug in a node would.
type forgery struct {
	name      string
	invariant Invariant
	says      string
	doctor    func(t *testing.T, r *recording, own, quill *recorded)
}

func hasTxs(b *block) bool { return len(b.txs) > 0 }

func hasUpdates(b *block) bool { return len(b.packets()) > 0 && len(b.packets()[0].Entries) > 1 }

var blockForgeries = []forgery{
	{"a node has another block", OneBlock, "the node at b", func(_ *testing.T, _ *recording, _, quill *recorded) {
		quill.sightings[3] = []sighting{{quill.all[2].hash, "the node at a"}, {chain.Hash{1}, "the node at b"}}
	}},
	{"a client saw another block", OneBlock, "the load's history", func(_ *testing.T, _ *recording, own, _ *recorded) {
		own.history.Blocks = []history.Block{{Height: 5, Hash: chain.Hash{1}}}
	}},
	{"a block of another fork follows", OneBlock, "does not follow", func(_ *testing.T, _ *recording, _, quill *recorded) {
		quill.all[4].Parent = chain.Hash{1}
	}},
	{"four of seven sign", Quorum, "not over two thirds", func(_ *testing.T, r *recording, _, quill *recorded) {
		source := r.net.Consumer("quill").Blocks[0]
		quill.all[0].certificate = ledgertest.Certify(&source.Header, source.Signers, "v0", "v1", "v2").Certificate
	}},
	{"a signature is junk", Quorum, "bad signature", func(_ *testing.T, _ *recording, own, _ *recorded) {
		own.all[3].certificate.Signatures[6][0]++
	}},
	{"yesterday's set signs", Quorum, "signers are not the stake", func(_ *testing.T, _ *recording, own, _ *recorded) {
		own.all[3].Signers = own.all[0].Signers
	}},
	{"a saved block is lost", ReceiptsKept, "no node that answers has", func(_ *testing.T, _ *recording, _, quill *recorded) {
		quill.all = quill.all[:3]
	}},
	{"a saved transaction is replaced", ReceiptsKept, "is not there", func(_ *testing.T, _ *recording, _, quill *recorded) {
		quill.history.Txs[0].Key[15]++
	}},
	{"an outcome changes", ReceiptsKept, "unlike in its receipt", func(_ *testing.T, _ *recording, _, quill *recorded) {
		quill.history.Txs[0].Outcome = history.Failed
	}},
	{"a transaction is replayed", AppliedOnce, "already", func(t *testing.T, _ *recording, _, quill *recorded) {
		quill.all[8].include(quill.earliest(t, hasTxs).txs[0])
	}},
	{"a transaction is replayed once forgotten", AppliedOnce, "before its block", func(t *testing.T, _ *recording, _, quill *recorded) {
		quill.all[len(quill.all)-1].include(quill.earliest(t, hasTxs).txs[0])
	}},
	{"a saved transaction was called expired", AppliedOnce, "told its sender", func(_ *testing.T, _ *recording, _, quill *recorded) {
		quill.history.Txs[0].Outcome = history.Expired
	}},
	{"a node answers from before what the client saw", FreshReads, "had seen height 9", func(_ *testing.T, _ *recording, _, quill *recorded) {
		quill.history.Reads = []history.Read{{MinHeight: 9, Height: 8}}
	}},
	{"a node gives an old balance a new height", FreshReads, "when it held", func(_ *testing.T, _ *recording, _, quill *recorded) {
		quill.history.Reads = []history.Read{{Account: ledgertest.Address("bob"), Height: 8, Balance: ledgertest.Funds}}
	}},
	{"funds appear in the state", Supply, "its events add up to", func(_ *testing.T, _ *recording, _, quill *recorded) {
		quill.late.balances.changed[chain.Address{1}] = 1
	}},
	{"a burn leaves the supply as it was", Supply, "the supply is", func(_ *testing.T, _ *recording, own, _ *recorded) {
		own.late.supply = own.first.supply
	}},
	{"an account overspends", Supply, "while it held", func(t *testing.T, _ *recording, _, quill *recorded) {
		quill.earliest(t, hasTxs).results[0].Events[0].Amount = 2 * ledgertest.Funds
	}},
}

var crossChainForgeries = []forgery{
	{"a ledger's end is moved", Ends, "nobody named a block", func(_ *testing.T, r *recording, _, _ *recorded) {
		r.lineages["brightwater"].End.Height--
	}},
	{"an update is skipped", UpdateOrder, "skips entries", func(t *testing.T, _ *recording, _, quill *recorded) {
		packet := quill.earliest(t, hasUpdates).packets()[0]
		packet.After, packet.Entries = packet.After.Append(packet.Entries[0]), packet.Entries[1:]
	}},
	{"updates are swapped", UpdateOrder, "in order", func(t *testing.T, _ *recording, _, quill *recorded) {
		slices.Reverse(quill.earliest(t, hasUpdates).packets()[0].Entries)
	}},
	{"a consumer keeps its old set", UpdateOrder, "next signers", func(t *testing.T, _ *recording, _, quill *recorded) {
		b := quill.earliest(t, hasUpdates)
		b.NextSigners = b.Signers
	}},
	{"a hand-over holds a transaction", Lease, "after the lease ended", func(t *testing.T, _ *recording, _, quill *recorded) {
		b := quill.earliest(t, hasUpdates)
		tx, err := chain.SignTx(b.Network, ledgertest.Key("bob"), chain.TxBody{
			Ledger: b.Ledger, Guard: chain.Guard{Expiry: b.Time}, Operations: []chain.Operation{payments.Pay.With(payments.Payment{})},
		})
		require.NoError(t, err)
		b.include(tx)
	}},
	{"a halted consumer makes an empty block", Lease, "no hand-over", func(t *testing.T, _ *recording, _, quill *recorded) {
		quill.all[quill.earliest(t, hasUpdates).Height-2].Time += 2000
	}},
	{"an acknowledgement comes a block early", Maturity, "acknowledges provider block", func(t *testing.T, _ *recording, _, quill *recorded) {
		b := quill.earliest(t, func(b *block) bool { return b.MaturedThrough > 0 })
		quill.all[b.Height-2].MaturedThrough = b.MaturedThrough
	}},
	{"the horizon rises a block early", Release, "old", func(t *testing.T, _ *recording, own, _ *recorded) {
		own.all[own.earliest(t, func(b *block) bool { return b.MaturedThrough > 0 }).Height-2].MaturedThrough = 1
	}},
	{"the horizon passes a stalled consumer", Release, "brightwater has acknowledged only", func(t *testing.T, _ *recording, own, _ *recorded) {
		b, _ := own.find(t, provider.EventRetiring)
		b.MaturedThrough++
	}},
	{"a withdrawal is paid above the horizon", Release, "above the horizon", func(t *testing.T, _ *recording, own, _ *recorded) {
		b, payout := own.find(t, provider.EventPayout)
		own.all[b.Height-2].add(*payout)
	}},
	{"a slashed withdrawal is paid whole", Release, "for a withdrawal of", func(t *testing.T, _ *recording, own, _ *recorded) {
		_, payout := own.find(t, provider.EventPayout)
		payout.Amount = 500
	}},
	{"a consumer gets notice before it is overdue", Release, "neither overdue nor voted out", func(t *testing.T, _ *recording, own, _ *recorded) {
		b, notice := own.find(t, provider.EventRetiring)
		own.all[b.Height-4].add(*notice)
	}},
	{"a consumer is retired a block early", Release, "was retired before", func(t *testing.T, _ *recording, own, _ *recorded) {
		b, retirement := own.find(t, provider.EventRetired)
		own.all[b.Height-2].add(*retirement)
	}},
	{"a delegation gives no power", Stake, "next signers", func(_ *testing.T, _ *recording, own, _ *recorded) {
		own.all[0].NextSigners = own.all[0].Signers
	}},
	{"a change of the set is kept from consumers", Stake, "no update", func(_ *testing.T, _ *recording, own, _ *recorded) {
		own.all[0].Log = chain.LogEnd{}
	}},
}

var penaltyForgeries = []forgery{
	{"a second slash", OnePenalty, "no ban 5 blocks before", func(t *testing.T, _ *recording, own, _ *recorded) {
		b, slash := own.find(t, provider.EventSlash)
		own.all[b.Height].add(*slash)
	}},
	{"a copy of the evidence opens a second penalty", OnePenalty, "second penalty", func(t *testing.T, _ *recording, own, _ *recorded) {
		b, offence := own.find(t, provider.OffenceDoubleSign)
		own.all[b.Height].add(*offence)
	}},
	{"evidence is ignored", OnePenalty, "goes unpunished", func(t *testing.T, _ *recording, own, _ *recorded) {
		b, _ := own.find(t, provider.OffenceDoubleSign)
		b.drop(provider.OffenceDoubleSign, provider.EventBan, provider.EventProven)
	}},
	{"an offender is not banned", OnePenalty, "not banned", func(t *testing.T, _ *recording, own, _ *recorded) {
		b, _ := own.find(t, provider.EventBan)
		b.drop(provider.EventBan)
	}},
	{"the slash never comes", OnePenalty, "is not slashed", func(t *testing.T, _ *recording, own, _ *recorded) {
		b, _ := own.find(t, provider.EventSlash)
		b.drop(provider.EventSlash, provider.EventCharge, provider.EventChargedBond, provider.EventChargedExit)
	}},
	{"the slash is rounded up", OnePenalty, "5% of 103010 is 5150", func(t *testing.T, _ *recording, own, _ *recorded) {
		_, slash := own.find(t, provider.EventSlash)
		slash.Amount++
	}},
	{"the first evidence wins over the heaviest", OnePenalty, "was proven in time", func(t *testing.T, r *recording, own, _ *recorded) {
		b, _ := own.find(t, provider.OffenceDoubleSign)
		i := slices.IndexFunc(b.deliveries, func(d chain.Delivery) bool { return d.Evidence != nil })
		evidence, claim := b.deliveries[i].Evidence, &r.claims[len(r.claims)-1]
		claim.Height, claim.ProviderHeight, claim.Stake = evidence.First.Height, evidence.Anchor.Header.NextProviderHeight, 101_003
	}},
	{"a holder pays a unit too much", OnePenalty, "its share is", func(t *testing.T, _ *recording, own, _ *recorded) {
		_, charge := own.find(t, provider.EventCharge)
		charge.Amount++
	}},
	{"stake that came later pays", OnePenalty, "owes nothing", func(t *testing.T, _ *recording, own, _ *recorded) {
		b, _ := own.find(t, provider.EventSlash)
		b.add(chain.Event{Kind: provider.EventCharge, From: ledgertest.Address("carol"), Amount: 45, Subject: "v6"})
	}},
	{"stake with another validator pays", OnePenalty, "never backed the offence", func(t *testing.T, _ *recording, own, _ *recorded) {
		_, place := own.find(t, provider.EventChargedBond)
		place.Subject = "v3"
	}},
	{"a ban on a junk signature", Innocence, "nothing in the provider's blocks proves", func(t *testing.T, _ *recording, own, _ *recorded) {
		b, _ := own.find(t, provider.OffenceDoubleSign)
		b.deliveries[slices.IndexFunc(b.deliveries, func(d chain.Delivery) bool { return d.Evidence != nil })].Evidence.Second.Signature[0]++
	}},
	{"a ban with no offence", Innocence, "no offence of this block", func(_ *testing.T, _ *recording, own, _ *recorded) {
		own.all[2].add(chain.Event{Kind: provider.EventBan, Subject: "v0"})
	}},
	{"one that attended is reported as down", Innocence, "it attended 10 of the 10", func(_ *testing.T, r *recording, _, _ *recorded) {
		for _, b := range r.ledgers["tessel"].all[1:] {
			b.attendance.Signers = chain.Bytes{0xff}
		}
	}},
}

func TestEachCheckerCatchesADoctoredRecord(t *testing.T) {
	r := eventful(t)
	caught := map[Invariant]int{}
	for _, f := range slices.Concat(blockForgeries, crossChainForgeries, penaltyForgeries, feeForgeries, assetForgeries, consentForgeries) {
		t.Run(f.name, func(t *testing.T) {
			r.take(t)
			r.certified = f.invariant != Quorum
			f.doctor(t, r, r.ledgers[chain.ProviderName], r.ledgers["quill"])
			r.requireViolation(t, f.invariant, f.says)
		})
		caught[f.invariant]++
	}
	for _, unit := range units {
		require.NotZero(t, caught[unit.Invariant], "nothing shows that %q can fail", unit.Invariant)
	}
}

// The audit and the provider were written apart, so wherever they agree on a random history, each vouches for the other.
func TestRandomHistoriesRaiseNoFalseAlarm(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		settings := ledgertest.Settings()
		settings.UnbondingPeriod, settings.MaturityPeriod, settings.TrustPeriod = 8*chain.Second, 3*chain.Second, 5*chain.Second
		settings.RetireAfter, settings.DowntimeWindow, settings.MaxValidators = 12*chain.Second, 10, 4
		settings.DoubleSignSlash = rapid.SampledFrom([]chain.Fraction{5 * chain.Percent, 70 * chain.Percent, chain.Whole}).Draw(t, "slash")
		settings.DowntimeSlash = rapid.SampledFrom([]chain.Fraction{100, 40 * chain.Percent}).Draw(t, "downtime slash")
		settings.DowntimeOutcome = rapid.SampledFrom([]string{chain.OutcomeBan, chain.OutcomeJail}).Draw(t, "outcome")
		r := found(t, ledgertest.Config{
			Settings: settings, Stakes: ledgertest.Equal(6, rapid.SampledFrom([]uint64{300, 10_000}).Draw(t, "stake")),
			Consumers: []string{"quill", "tessel"}, Rules: rapid.Uint32Range(chain.FirstRules, chain.NewestRules).Draw(t, "rules"),
		})
		for range 30 {
			disturb(t, r.net)
			r.net.Step()
		}
		r.take(t)
		_, err := r.audit()
		require.NoError(t, err)
	})
}

func disturb(t *rapid.T, n *ledgertest.Network) {
	validator := func() string { return ledgertest.Validator(rapid.IntRange(0, 5).Draw(t, "validator")) }
	for range 3 {
		holder, amount := rapid.SampledFrom([]string{"alice", "bob"}).Draw(t, "holder"), rapid.Uint64Range(1, 300).Draw(t, "amount")
		operations := []chain.Operation{delegate(validator(), 3*amount), undelegate(validator(), amount)}
		if from, to := validator(), validator(); from != to {
			operations = append(operations, redelegate(from, to, amount))
		}
		n.Provider.Send(holder, rapid.SampledFrom(operations).Draw(t, "operation"))
	}
	l := rapid.SampledFrom(append(slices.Clone(n.Consumers), n.Provider)).Draw(t, "ledger")
	// rapid favours the ends of a range, and these should be rare.
	switch name := validator(); (rapid.Uint64().Draw(t, "trouble") + uint64(n.Now/1000)) % 16 {
	case 0, 1:
		l.Cut = !l.Cut && l != n.Provider
	case 2:
		l.Absent = []string{name}
	case 3, 4:
		n.Provider.Send(name, provider.Unjail.With(provider.ValidatorName{Validator: name}))
	case 7:
		l.MoveTo = chain.NewestRules
	case 8, 9:
		// Evidence against one that is punished already, from any time at which it had a seat.
		penalties := ledgertest.Ask(n.Provider, provider.PenaltiesQuery, provider.PenaltiesRequest{}).Penalties
		for _, b := range l.Blocks {
			if len(penalties) == 0 {
				break
			}
			if _, seated := b.Signers.ByName(penalties[0].Validator); seated {
				n.Provider.Offer(l.DoubleSign(penalties[0].Validator, b.Header.Height))
			}
		}
	case 5, 6:
		if len(l.Blocks) > 0 {
			b := l.Blocks[len(l.Blocks)-1-rapid.IntRange(0, min(len(l.Blocks)-1, 6)).Draw(t, "age")]
			if _, seated := b.Signers.ByName(name); seated {
				rapid.SampledFrom([]*ledgertest.Ledger{l, n.Provider}).Draw(t, "route").Offer(l.DoubleSign(name, b.Header.Height))
			}
		}
	}
}

func FuzzDecodeBlock(f *testing.F) {
	n := ledgertest.New(f, ledgertest.Config{})
	n.Do("alice", delegate("v0", 5))
	source := n.Provider.Last()
	f.Add(source.Body.Encode(), codec.Encode(&source.Results[0]), codec.Encode(&source.Results[1]))
	f.Fuzz(func(t *testing.T, body, result, own []byte) {
		// A header that vouches for anything takes the input past the checks of hashes.
		header, results := source.CertifiedHeader, [][]byte{result, own}
		header.Header.Body, header.Header.Results = chain.HashBody(body), chain.NewResultTree(results).Root()
		if b, err := decodeBlock(&harborv1.EncodedBlock{Block: api.CertifiedHeader(&header), Body: body, Results: results}); err == nil {
			require.Equal(t, b.txs[0].ID, b.results[0].Tx, fmt.Sprint(b.ownEvents()))
		}
	})
}
