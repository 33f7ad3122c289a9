package sandbox

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	crypto "crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/apps/items"
	"harbor/apps/lending"
	"harbor/apps/payments"
	"harbor/chain"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/sandbox/testdata/sampler"
)

// These tests hold a module to what the same source does natively.

type traffic struct{ *rand.Rand }

func newTraffic() traffic { return traffic{rand.New(rand.NewPCG(1, 2))} }

func pick[T any](r traffic, choices ...T) T { return choices[r.IntN(len(choices))] }

func (r traffic) sender() string { return pick(r, "alice", "bob", "carol") }

func (r traffic) operation() chain.Operation {
	user := ledgertest.Address(r.sender())
	to := pick(r, user, user, user, user, chain.Address{byte(1 + r.IntN(4)), 0xff}, lending.Pool, chain.StakePool)
	amount, item, asset := 1+r.Uint64N(100), items.ID(1+r.IntN(4)), chain.Asset(1+r.IntN(2))
	if r.IntN(2) == 0 {
		return sampler.Do.With(sampler.Act{Name: strings.ToUpper(pick(r, sampler.Acts...)), To: to, Asset: asset, Amount: amount})
	}
	sum, offer := lending.Sum{Amount: amount}, items.Offer{Item: item, Price: 5}
	return pick(r,
		payments.Pay.With(payments.Payment{To: to, Amount: pick(r, amount, 0, chain.MaxAmount)}),
		app.PayAsset.With(app.AssetPayment{To: to, Asset: asset, Amount: amount}),
		items.Mint.With(items.Minting{Item: item, Attributes: items.Attributes{{Name: "rarity", Value: "common"}}}),
		items.Give.With(items.Gift{Item: item, To: to}), items.Sell.With(offer), items.Buy.With(offer), items.Burn.With(items.Choice{Item: item}),
		lending.Deposit.With(sum), lending.Borrow.With(sum), lending.Repay.With(sum), lending.Withdraw.With(sum), sampler.Later.With(struct{}{}),
	)
}

func busyNetwork(t *testing.T, a *app.Application) *ledgertest.Network {
	n, _ := found(t, a)
	r := newTraffic()
	for range 40 {
		for range 60 {
			pick(r, n.Consumers...).Send(r.sender(), []chain.Operation{r.operation(), r.operation()}[:pick(r, 1, 1, 2)]...)
		}
		n.Step()
	}
	return n
}

func TestAModuleGivesTheBlocksAndAnswersOfNativeCode(t *testing.T) {
	module := compiled(t).Application
	want, got := busyNetwork(t, sampler.Application), busyNetwork(t, module)
	seen := map[string]bool{}
	for i, l := range want.Consumers {
		for height, block := range l.Blocks {
			require.Equal(t, block.Results, got.Consumers[i].Blocks[height].Results)
			require.Equal(t, block.Header, got.Consumers[i].Blocks[height].Header)
			for _, result := range block.Results {
				seen[result.Failure] = true
				for _, event := range result.Events {
					seen[event.Kind] = true
				}
			}
		}
	}
	for _, outcome := range []string{
		"welcomed", "consoled", chain.EventSent, chain.EventSponsored, chain.EventAssetMoved, chain.EventBurn, lending.EventBorrowed,
		"unlucky", "account_has_no_key", "insufficient_funds", "too_much_work", "application_panic",
	} {
		require.True(t, seen[outcome], "the traffic never led to %s", outcome)
	}

	alice := ledgertest.Address("alice")
	for name, request := range map[string]any{
		"survey": chain.Address{1}, "items": items.ListRequest{Owner: alice}, "item": items.Choice{Item: 99}, "loan": lending.Request{Account: alice}, "terms": "wrong",
	} {
		text, err := json.Marshal(request)
		require.NoError(t, err)
		got.Consumers[0].Read(app.Namespace, func(v *app.View) {
			require.Equal(t, shown(sampler.Application.Query(name).AnswerJSON(v, text)), shown(module.Query(name).AnswerJSON(v, text)))
		})
	}
}

func shown(text []byte, err error) string { return fmt.Sprint(string(text), err, app.FailureCode(err)) }

func TestAModulesOperationsHaveTheMarksHintsAndJSONOfNativeOnes(t *testing.T) {
	module, r := compiled(t).Application, newTraffic()
	require.Equal(t, shown(json.Marshal(sampler.Application.Describe())), shown(json.Marshal(module.Describe())))
	for range 300 {
		operation := r.operation()
		describe := func(a *app.Application) []any {
			declared := a.Operation(operation.Kind)
			step, err := declared.Decode(operation.Body)
			if err != nil {
				return []any{err.Error()}
			}
			text, err := declared.ToJSON(operation.Body)
			require.NoError(t, err)
			back, err := declared.FromJSON(text)
			require.NoError(t, err)
			hints := app.NewHints(emptyState{}, app.Moment{})
			hints.Collect(chain.Address{9}, []app.Step{step})
			keys := map[string]bool{}
			for _, key := range hints.Take() {
				keys[string(key)] = true
			}
			spends := step.Spends(app.NewView(emptyState{}, app.Namespace, app.Moment{}))
			return []any{string(text), string(back.Body), keys, spends, step.IsVital(), step.FirstRules(), declared.FirstVersion()}
		}
		require.Equal(t, describe(sampler.Application), describe(module))
	}
}

func TestSignaturesAndHashesAreTheNodes(t *testing.T) {
	message := []byte("a message")
	digest := sha256.Sum256(message)
	edwards := ed25519.NewKeyFromSeed(digest[:])
	passkey, err := ecdsa.GenerateKey(elliptic.P256(), crypto.Reader)
	require.NoError(t, err)
	point, err := passkey.PublicKey.Bytes()
	require.NoError(t, err)
	r, s, err := ecdsa.Sign(crypto.Reader, passkey, digest[:])
	require.NoError(t, err)
	byEdwards, byPasskey := ed25519.Sign(edwards, message), slices.Concat(r.FillBytes(make([]byte, 32)), s.FillBytes(make([]byte, 32)))

	for _, a := range []*app.Application{sampler.Application, compiled(t).Application} {
		n, l := found(t, a)
		for _, test := range []struct {
			verdicts       string
			key, signature []byte
		}{
			{"true false", edwards[32:], byEdwards}, {"false true", point, byPasskey},
			{"false false", edwards[32:], byPasskey}, {"false false", point, byEdwards},
			{"false false", point, make([]byte, 64)}, {"false false", make([]byte, 65), byPasskey}, {"false false", nil, nil},
		} {
			// Ten of each fit in a transaction, where one check inside the module would nearly fill it.
			operation := sampler.Verify.With(sampler.Signed{Key: test.key, Message: message, Signature: test.signature})
			sent := l.Send("alice", slices.Repeat([]chain.Operation{operation}, 10)...)
			n.Step()
			require.Empty(t, sent.Failure)
			require.Equal(t, fmt.Sprintf("%s %x", test.verdicts, digest), sent.Events[len(sent.Events)-1].Subject)
		}
	}
}

func TestTheLargestBatchesOfItemsFitATransactionsFuel(t *testing.T) {
	n, l := found(t, compiled(t).Application)
	var mints, sales, purchases []chain.Operation
	for id := range items.ID(chain.MaxOperations) {
		offer := items.Offer{Item: id + 1, Price: 16}
		mints = append(mints, items.Mint.With(items.Minting{Item: offer.Item, Attributes: items.Attributes{{Name: "rarity", Value: "common"}}}))
		sales, purchases = append(sales, items.Sell.With(offer)), append(purchases, items.Buy.With(offer))
	}
	sent := []*ledgertest.Sent{l.Send("alice", mints...), l.Send("alice", sales...), l.Send("bob", purchases...)}
	n.Step()
	for i, batch := range sent {
		require.NotZero(t, batch.Height)
		require.Empty(t, batch.Failure, i)
	}
}

func TestAFullPageOfItemsFitsAQuerysFuel(t *testing.T) {
	n, l := found(t, sampler.Application)
	attributes := items.Attributes{{Name: "colour", Value: "green"}, {Name: "kind", Value: "a sword of some length"}, {Name: "rarity", Value: "common"}}
	for id := range items.ID(items.PageSize) {
		l.Send("alice", items.Mint.With(items.Minting{Item: id + 1, Attributes: attributes}))
	}
	n.Step()
	l.Read(app.Namespace, func(v *app.View) {
		page, err := compiled(t).Application.Query("items").AnswerJSON(v, fmt.Appendf(nil, `{"owner": "%v"}`, ledgertest.Address("alice")))
		require.NoError(t, err)
		require.Equal(t, items.PageSize, bytes.Count(page, []byte("green")))
	})
}
