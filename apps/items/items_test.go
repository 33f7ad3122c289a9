package items_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"harbor/app"
	"harbor/app/apptest"
	"harbor/apps/items"
	"harbor/chain"
)

var alice, bob = apptest.Address("alice"), apptest.Address("bob")

var seven = items.Choice{Item: 7}

// newLedger starts with item 7 in alice's hands.
func newLedger(t *testing.T, funds apptest.Funds) *apptest.Ledger {
	accounts := apptest.Funds{"alice": 0, "bob": 0}
	maps.Copy(accounts, funds)
	l := apptest.New(t, items.Application, accounts)
	l.Must("alice", items.Mint.With(items.Minting{Item: 7, Attributes: items.AttributesOf(map[string]string{"kind": "sword"})}))
	return l
}

func at(price uint64) items.Offer { return items.Offer{Item: 7, Price: price} }

func TestAnItemKeepsItsMinterAndAttributesWhenGiven(t *testing.T) {
	l := newLedger(t, nil)
	events := l.Must("alice", items.Give.With(items.Gift{Item: 7, To: bob}))
	require.Equal(t, []chain.Event{{Kind: items.EventGiven, From: alice, To: bob, Subject: "7"}}, events)

	text, err := json.Marshal(apptest.Ask(l, items.Show, seven))
	require.NoError(t, err)
	require.JSONEq(t, fmt.Sprintf(`{"item": 7, "owner": "%v", "minter": "%v", "attributes": {"kind": "sword"}}`, bob, alice), string(text))
}

func TestAnOwnerWhoNeverHeldFundsCanPassAnItemOn(t *testing.T) {
	l := newLedger(t, nil)
	l.Must("alice", items.Give.With(items.Gift{Item: 7, To: apptest.Address("newcomer")}))
	l.Must("newcomer", items.Give.With(items.Gift{Item: 7, To: bob}))
}

func TestOnlyTheOwnerMayGiveBurnOrSell(t *testing.T) {
	l := newLedger(t, nil)
	for _, operation := range []chain.Operation{
		items.Give.With(items.Gift{Item: 7, To: bob}), items.Burn.With(seven), items.Sell.With(at(1)), items.Cancel.With(seven),
	} {
		l.MustFail(items.ErrNotOwner, "bob", operation)
	}
}

func TestAnIDIsNeverUsedTwice(t *testing.T) {
	l := newLedger(t, nil)
	l.MustFail(items.ErrTaken, "bob", items.Mint.With(items.Minting{Item: 7}))
	l.Must("alice", items.Burn.With(seven))
	l.MustFail(items.ErrTaken, "alice", items.Mint.With(items.Minting{Item: 7}))
	_, err := apptest.TryAsk(l, items.Show, seven)
	require.ErrorIs(t, err, items.ErrNoItem)
}

func TestOfManyRacingBuyersExactlyOneWins(t *testing.T) {
	funds, race := apptest.Funds{}, []apptest.Tx{}
	for i := range 50 {
		name := "buyer" + strconv.Itoa(i)
		funds[name] = uint64(98 + i)
		race = append(race, apptest.Tx{From: name, Operations: []chain.Operation{items.Buy.With(at(100))}})
	}
	l := newLedger(t, funds)
	l.Must("alice", items.Sell.With(at(100)))

	results := l.Block(race...)
	require.ErrorIs(t, results[0].Err, app.ErrInsufficientFunds)
	require.NoError(t, results[2].Err, "the first who can pay wins")
	for i := 3; i < len(race); i++ {
		require.ErrorIs(t, results[i].Err, items.ErrNotForSale)
		require.Equal(t, funds[race[i].From], l.Balance(race[i].From))
	}
	require.EqualValues(t, 100, l.Balance("alice"))
	require.Equal(t, apptest.Address("buyer2"), apptest.Ask(l, items.Show, seven).Owner)
}

func TestABuyerNeverPaysAPriceThatItDidNotState(t *testing.T) {
	l := newLedger(t, apptest.Funds{"bob": 1000})
	l.Must("alice", items.Sell.With(at(10)), items.Sell.With(at(900)))
	l.MustFail(items.ErrPriceDiffers, "bob", items.Buy.With(at(10)))
	l.MustFail(items.ErrOwnItem, "alice", items.Buy.With(at(900)))
}

func TestAnOfferEndsWhenCancelledOrWhenTheItemMoves(t *testing.T) {
	for _, end := range []chain.Operation{items.Cancel.With(seven), items.Give.With(items.Gift{Item: 7, To: apptest.Address("carol")})} {
		l := newLedger(t, apptest.Funds{"bob": 10})
		l.Must("alice", items.Sell.With(at(10)), end)
		l.MustFail(items.ErrNotForSale, "bob", items.Buy.With(at(10)))
	}
}

func TestArgumentsPastTheirLimitsAreRefused(t *testing.T) {
	l := newLedger(t, nil)
	many := map[string]string{}
	for i := range items.MaxAttributes + 1 {
		many[strconv.Itoa(i)] = ""
	}
	for _, attributes := range []items.Attributes{
		items.AttributesOf(many), {{Name: ""}}, {{Name: "a"}, {Name: "a"}}, {{Name: "a", Value: strings.Repeat("v", 129)}},
	} {
		l.MustFail(app.ErrInvalid, "alice", items.Mint.With(items.Minting{Item: 8, Attributes: attributes}))
	}
	l.MustFail(app.ErrInvalid, "alice", items.Mint.With(items.Minting{Item: 1 << 53}))
	l.MustFail(app.ErrInvalid, "alice", items.Give.With(items.Gift{Item: 7}))
	l.MustFail(app.ErrInvalid, "alice", items.Sell.With(at(0)))
}

func TestALongListComesInPages(t *testing.T) {
	l := apptest.New(t, items.Application, apptest.Funds{"alice": 0})
	var mints []apptest.Tx
	for id := range items.ID(items.PageSize + 1) {
		mints = append(mints, apptest.Tx{From: "alice", Operations: []chain.Operation{items.Mint.With(items.Minting{Item: id, To: bob})}})
	}
	l.Block(mints...)

	first := apptest.Ask(l, items.List, items.ListRequest{Owner: bob})
	require.Len(t, first.Items, items.PageSize)
	last := apptest.Ask(l, items.List, items.ListRequest{Owner: bob, From: first.Next})
	require.Equal(t, items.Page{Items: []items.Item{{ID: items.PageSize, Properties: items.Properties{Owner: bob, Minter: alice}}}}, last)
}

func TestEveryItemHasTheOneOwnerThatItsEventsNameAndFundsAreConserved(t *testing.T) {
	names := []string{"alice", "bob", "carol"}
	anyTx := rapid.Custom(func(t *rapid.T) apptest.Tx {
		id := items.ID(rapid.IntRange(0, 3).Draw(t, "item"))
		to := apptest.Address(rapid.SampledFrom(names).Draw(t, "to"))
		offer := items.Offer{Item: id, Price: rapid.SampledFrom([]uint64{40, 70}).Draw(t, "price")}
		operation := rapid.SampledFrom([]chain.Operation{
			items.Buy.With(offer), items.Sell.With(offer), items.Mint.With(items.Minting{Item: id, To: to}),
			items.Give.With(items.Gift{Item: id, To: to}), items.Cancel.With(items.Choice{Item: id}), items.Burn.With(items.Choice{Item: id}),
		}).Draw(t, "operation")
		return apptest.Tx{From: rapid.SampledFrom(names).Draw(t, "from"), Operations: []chain.Operation{operation}}
	})
	rapid.Check(t, func(t *rapid.T) {
		funds := apptest.Funds{"alice": 100, "bob": 100, "carol": 100}
		l := apptest.New(t, items.Application, funds)
		owners, balances := map[string]chain.Address{}, map[chain.Address]uint64{alice: 100, bob: 100, apptest.Address("carol"): 100}
		txs := rapid.SliceOfN(anyTx, 40, 80).Draw(t, "txs")
		for i, result := range l.Block(txs...) {
			for _, event := range result.Events {
				switch event.Kind {
				case items.EventSold:
					balances[event.From] += event.Amount
					balances[event.To] -= event.Amount
				case items.EventGiven, items.EventBurned:
					require.Equal(t, apptest.Address(txs[i].From), event.From)
				case items.EventMinted:
					require.NotContains(t, owners, event.Subject)
				default:
					continue
				}
				require.Equal(t, owners[event.Subject], event.From)
				owners[event.Subject] = event.To
			}
		}

		listed := map[string]chain.Address{}
		for _, name := range names {
			require.Equal(t, balances[apptest.Address(name)], l.Balance(name))
			for _, item := range apptest.Ask(l, items.List, items.ListRequest{Owner: apptest.Address(name)}).Items {
				require.Equal(t, apptest.Address(name), item.Owner)
				listed[item.ID.String()] = item.Owner
			}
		}
		maps.DeleteFunc(owners, func(_ string, owner chain.Address) bool { return owner.IsZero() })
		require.Equal(t, owners, listed)
	})
}

func TestNoItemGoesToAnAccountWithoutAKey(t *testing.T) {
	l := newLedger(t, nil)
	for _, account := range []chain.Address{chain.Abroad, chain.FeePool, chain.StakePool} {
		l.MustFail(app.ErrNoKey, "alice", items.Give.With(items.Gift{Item: 7, To: account}))
		l.MustFail(app.ErrNoKey, "alice", items.Mint.With(items.Minting{Item: 8, To: account}))
	}
}
