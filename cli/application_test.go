package cli

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/apps/payments"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/host/console"
	"harbor/internal/host/home"
	"harbor/internal/host/supervisor"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/node/server/servertest"
)

// homeOn returns a home with the key dave, on a network whose ledger quill runs an application. The
// validators' nodes sign its description, and a follower's does not.
func homeOn(t *testing.T, application *app.Application, validators ...string) home.Home {
	n := servertest.NewOf(t, ledgertest.Config{Start: chain.TimeOf(time.Now()), Consumers: []string{"quill"}, Application: application})
	n.Run()
	urls := []string{n.Serve("quill").URL}
	for _, validator := range validators {
		urls = append(urls, n.ServeAs("quill", validator).URL)
	}
	h, checkpoint := home.Home(t.TempDir()), n.Checkpoint()
	require.NoError(t, h.SetProfile(client.Profile{
		Network: checkpoint.Network, Checkpoint: checkpoint, Providers: []string{n.Serve("provider").URL}, URLs: map[string][]string{"quill": urls},
	}))
	mustRunOffline(t, h, "keys new dave")
	return h
}

func TestABuildersApplicationWithABuiltInNameIsEncodedByItsOwnDescription(t *testing.T) {
	type reversed struct {
		Amount uint64        `json:"amount"`
		To     chain.Address `json:"to"`
	}
	pay, bob := app.NewOperation("pay", func(*app.Context, reversed) error { return nil }), ledgertest.Address("bob")
	namesake := &app.Application{Name: "payments", Version: 1, Operations: []app.AnyOperation{pay}}
	line := `tx call pay {"to":"` + bob.String() + `","amount":25} --ledger quill --from dave --sign-only`
	signed := func(h home.Home) []chain.Operation {
		var printed struct{ Transaction chain.Bytes }
		require.NoError(t, json.Unmarshal([]byte(mustRunOffline(t, h, line)), &printed))
		profile, err := h.Profile()
		require.NoError(t, err)
		tx, err := chain.ParseTx(profile.Network, printed.Transaction)
		require.NoError(t, err)
		return tx.Operations
	}
	require.Equal(t, []chain.Operation{pay.With(reversed{25, bob})}, signed(homeOn(t, namesake, "v0", "v1")))
	_, failure := runOffline(t, homeOn(t, namesake), "", line)
	require.Contains(t, failure, "signed by over a third")
	require.Equal(t, []chain.Operation{payments.Pay.With(payments.Payment{To: bob, Amount: 25})}, signed(homeOn(t, payments.Application)),
		"the built-in one needs no validator's signature")
}

func marketOf(operations ...app.AnyOperation) *app.Application {
	return &app.Application{Name: "market", Version: 2, Operations: operations}
}

func TestABuiltInCommandSignsNothingThatTheLedgerReadsDifferently(t *testing.T) {
	t.Parallel()
	sell := app.NewOperation("sell", func(*app.Context, struct{ Price, Item uint64 }) error { return nil })
	h := homeOn(t, marketOf(sell, payments.Pay), "v0", "v1")
	const flags = " --ledger quill --from dave"
	for line, cause := range map[string]string{
		"item sell --item 7 --price 500":             `"sell" takes {"Price": uint64, "Item": uint64}`,
		"item sell --item 7 --price 500 --sign-only": "harbor tx call",
		"loan borrow --amount 5 --sign-only":         `quill has no operation "borrow"`,
	} {
		out, failure := runOffline(t, h, "", line+flags)
		require.Contains(t, failure, cause, line)
		require.NotContains(t, out, `"transaction"`, line)
	}
	require.NotContains(t, mustRunOffline(t, h, "pay --to dave --amount 1 --sign-only"+flags), "unchecked")

	behindFollower := homeOn(t, marketOf(sell, payments.Pay))
	require.NotContains(t, mustRunOffline(t, behindFollower, "pay --to dave --amount 1 --sign-only"+flags), "unchecked")
	_, refusal := runOffline(t, behindFollower, "", "item sell --item 7 --price 500"+flags)
	require.Contains(t, refusal, `"sell" takes`)

	// A vault reaches no node, so the check is left to the machine that sends.
	online, err := h.Profile()
	require.NoError(t, err)
	offline := *online
	offline.URLs, offline.Providers = nil, nil
	require.NoError(t, home.WriteJSON(h.ProfilePath(), offline))
	signed := mustRunOffline(t, h, "item sell --item 7 --price 500 --sign-only --ledger 1 --from dave")
	require.NoError(t, home.WriteJSON(h.ProfilePath(), online))
	_, failure := runOffline(t, h, signed, "tx send -")
	require.Contains(t, failure, `is not sent: on quill, "sell" takes`)
}

func TestAppShowMarksOperationsThatAreNotYetInForce(t *testing.T) {
	t.Parallel()
	craft := app.NewOperation("craft", func(*app.Context, struct{}) error { return nil }).Since(3)
	var shown struct{ Operations []shownOperation }
	out := mustRunOffline(t, homeOn(t, marketOf(craft, payments.Pay), "v0", "v1"), "app show --ledger quill --json")
	require.NoError(t, json.Unmarshal([]byte(out), &shown))
	require.Equal(t, "version 3 of the application", shown.Operations[0].Awaits)
	require.Empty(t, shown.Operations[1].Awaits)

	old := describedLedger{description: payments.Application.Describe()}.shownOperations(&client.Status{Terms: chain.Terms{Version: 1}, Rules: chain.AssetRules})
	require.Contains(t, old, shownOperation{app.Sponsor.Describe(), "version 3 of Harbor's rules"})
}

type shares [3]uint8

func (s *shares) UnmarshalJSON(text []byte) error { return json.Unmarshal(text, (*[3]uint8)(s)) }

func TestAnOperatorIsToldWhyAProgramRefusesItsApplication(t *testing.T) {
	market := marketOf(app.NewOperation("split", func(*app.Context, shares) error { return nil }))
	built := newProgram(console.Standard(), []*app.Application{market}).build()
	require.ErrorContains(t, built.Check("./market", supervisor.Need{Application: "market"}), "cli.shares has an UnmarshalJSON")
}

// A price is in cents, and is written in dollars.
type price uint64

func (p *price) UnmarshalJSON(text []byte) error {
	err := json.Unmarshal(text, (*uint64)(p))
	*p *= 100
	return err
}

func TestABuildersProgramSignsAllThatItIsGivenOrNothing(t *testing.T) {
	type basket struct {
		Bids []price `json:"bids"`
	}
	bids := app.NewOperation("bids", func(*app.Context, basket) error { return nil })
	market := marketOf(bids)
	own, plain := describedLedger{description: market.Describe(), code: market}, describedLedger{description: market.Describe()}
	for text, programs := range map[string][]describedLedger{`{"bids":[{"Encoded":1200}]}`: {own, plain}, `{"bids":[12]}`: {own}} {
		for _, program := range programs {
			got, err := program.operation("bids", []byte(text))
			require.NoError(t, err)
			require.Equal(t, bids.With(basket{[]price{1200}}), got, text)
		}
	}
	for text, cause := range map[string]string{
		`{"bids":[{"prize":12}]}`:             "cannot be a list or an object",
		`{"bids":[1],"bids":[12]}`:            "appears twice",
		`{"bids":[1,{"encoded":12}]}`:         `"bids[0]": 1 is not an object`,
		`{"bids":[{"count":2,"encoded":12}]}`: `"bids[0].count": there is no such field`,
	} {
		_, err := own.operation("bids", []byte(text))
		require.ErrorContains(t, err, cause, text)
		_, err = plain.operation("bids", []byte(text))
		require.Error(t, err, text)
	}
}
