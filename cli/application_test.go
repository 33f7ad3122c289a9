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
	"harbor/internal/host/home"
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

// A bidding reads its own JSON to have a default, and so ignores the fields that it lacks.
type bidding struct {
	Price uint64 `json:"price"`
	Count uint64 `json:"count"`
}

func (b *bidding) UnmarshalJSON(text []byte) error {
	type plain bidding
	b.Count = 1
	return json.Unmarshal(text, (*plain)(b))
}

func TestABuildersProgramSignsAllThatItIsGivenOrNothing(t *testing.T) {
	type basket struct {
		Bids []bidding `json:"bids"`
	}
	bid := app.NewOperation("bid", func(*app.Context, bidding) error { return nil })
	bids := app.NewOperation("bids", func(*app.Context, basket) error { return nil })
	market := &app.Application{Name: "market", Version: 1, Operations: []app.AnyOperation{bid, bids}}
	own, plain := describedLedger{description: market.Describe(), code: market}, describedLedger{description: market.Describe()}

	for text, want := range map[string]chain.Operation{
		`{"encoded":{"price":12,"count":3}}`:            bid.With(bidding{12, 3}),
		`{"bids":[{"Encoded":{"price":12,"count":0}}]}`: bids.With(basket{[]bidding{{12, 0}}}),
	} {
		for _, program := range []describedLedger{own, plain} {
			got, err := program.operation(want.Kind, []byte(text))
			require.NoError(t, err)
			require.Equal(t, want, got, text)
		}
	}
	for text, want := range map[string]bidding{`{"price":12}`: {12, 1}, `{"price":0,"count":1}`: {0, 1}} {
		got, err := own.operation("bid", []byte(text))
		require.NoError(t, err)
		require.Equal(t, bid.With(want), got, text)
	}
	for text, cause := range map[string]string{
		`{"bids":[{"prize":12}]}`:                                   `field "bids[0].prize": the application does not read it`,
		`{"bids":[{"price":1,"price":12}]}`:                         "appears twice",
		`{"bids":[{"encoded":{"price":12}}]}`:                       `"bids[0].encoded.count": it is missing`,
		`{"bids":[{"price":1},{"encoded":{"price":12,"count":1}}]}`: `"bids[0].price": there is no such field`,
		`{"bids":[{"count":2,"encoded":{"price":12,"count":1}}]}`:   `"bids[0].count": there is no such field`,
	} {
		_, err := own.operation("bids", []byte(text))
		require.ErrorContains(t, err, cause, text)
		_, err = plain.operation("bids", []byte(text))
		require.Error(t, err, text)
	}
}
