package verdict

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/codec"
	"harbor/internal/lab/witness/record"
	"harbor/internal/ledger/ledgertest"
)

// raised returns the record of a provider on which v1 is slashed for a small stake, and then for a large one.
func raised(t *testing.T, rules uint32) *Evidence {
	n := ledgertest.New(t, ledgertest.Config{Rules: rules})
	n.Do("alice", ledgertest.Delegate("v1", 200))
	n.Step()
	lesser := n.Provider.DoubleSign("v1", 2)
	if rules >= chain.FairRules {
		// No one height then has all the stake that pays.
		n.Provider.Send("alice", ledgertest.Undelegate("v1", 200))
	}
	n.Do("bob", ledgertest.Delegate("v1", 800))
	n.Step()
	graver := n.Provider.DoubleSign("v1", 4)
	for _, evidence := range []*chain.Delivery{lesser, graver} {
		n.Provider.Offer(evidence)
		n.Run(8 * chain.Second)
	}
	e := providersRecord(t, n)
	e.notes = []note{{Note: record.Note{Kind: record.NoteGuilty, Validator: "v1"}}}
	return e
}

func providersRecord(t *testing.T, n *ledgertest.Network) *Evidence {
	provider := &ledger{genesis: *n.Provider.Genesis, places: map[chain.TxID]place{}}
	e := &Evidence{
		setup: record.Setup{OwnNetwork: true}, ledgers: []*ledger{provider}, sets: map[chain.Hash][]chain.Validator{},
	}
	for _, b := range n.Provider.Blocks {
		wire := &record.Block{Body: b.Body.Encode()}
		for i := range b.Results {
			wire.Results = append(wire.Results, codec.Encode(&b.Results[i]))
		}
		e.addSet(b.Signers.Members())
		require.NoError(t, provider.append(b.Header, b.Body, wire))
	}
	return e
}

func TestAGraverOffenceMustRaiseTheSlashExactly(t *testing.T) {
	for _, rules := range []uint32{chain.AssetRules, chain.FairRules} {
		testRaises(t, rules)
	}
}

func testRaises(t *testing.T, rules uint32) {
	f := raised(t, rules).apply((*Evidence).penalties)
	require.Empty(t, f.violations)
	require.Contains(t, f.seen, "raises")

	for want, doctor := range map[string]func(*Evidence){
		"was raised in blocks [], not in [18]": func(e *Evidence) {
			_, b := ownEvent(e, "slash_raised")
			b.results[0].Events = nil
		},
		"was raised in blocks [18], not in []": func(e *Evidence) {
			e.provider().at(18 - slashDelay).deliveries = nil
		},
		"should be 100: 101 was fixed": func(e *Evidence) {
			raise, _ := ownEvent(e, "slash_raised")
			raise.Amount++
		},
		"held 200 with v1 and paid 50": func(e *Evidence) {
			_, b := ownEvent(e, "slash_raised")
			i := slices.IndexFunc(b.ownEvents(), func(event chain.Event) bool { return event.Kind == "charge" })
			b.ownEvents()[i].From = ledgertest.Address("alice")
		},
	} {
		e := raised(t, rules)
		doctor(e)
		require.Contains(t, strings.Join(e.apply((*Evidence).penalties).violations, "\n"), want)
	}
}
