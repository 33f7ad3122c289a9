package load

import (
	"crypto/ed25519"
	"crypto/sha256"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"harbor/app"
	"harbor/apps/items"
	"harbor/apps/lending"
	"harbor/apps/payments"
	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/storage/state"
)

func testAccounts(count int) *Accounts {
	return NewAccounts(count, func(i int) chain.PrivateKey {
		return chain.KeyFromSeed(sha256.Sum256([]byte{byte(i), byte(i >> 8), byte(i >> 16)}))
	})
}

func TestSharesAndLanesSendEachPlannedTransactionOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rate, shares := rapid.IntRange(1, 30_000).Draw(t, "rate"), rapid.IntRange(1, 150).Draw(t, "shares")
		sent := make([]int, rate)
		for share := range shares {
			for _, l := range lanesOf(float64(rate), keyringRate, share, shares) {
				for number := l.first; new(Config).plannedAt(number, float64(rate)) < time.Second; number += l.stride {
					sent[number]++
				}
			}
		}
		require.Equal(t, []int{1}, slices.Compact(sent))
	})
}

func TestAFewEntryNodesAreBusierAndAllAreUsed(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	entries, uses := newPopularity(150, rng), make([]int, 150)
	for range 100_000 {
		uses[entries.draw(rng)]++
	}
	slices.Sort(uses)
	require.Positive(t, uses[0])
	require.InDelta(t, 33_000, uses[149]+uses[148]+uses[147], 2000)
}

func TestOnlyTheKeysThatAreUsedAreDerived(t *testing.T) {
	derived := 0
	accounts := NewAccounts(1_000_000, func(int) chain.PrivateKey { derived++; return chain.NewPrivateKey() })
	choices, busiest := newDraw(rand.New(rand.NewPCG(1, 2)), accounts, nil), 0
	for range 5000 {
		if choices.account().index == 0 {
			busiest++
		}
	}
	require.Less(t, derived, 2500)
	require.InDelta(t, 5000/8, busiest, 100)
}

func TestEachMixUsesItsApplicationAndMostlySucceeds(t *testing.T) {
	for application, kinds := range map[*app.Application]int{payments.Application: 1, items.Application: 6, lending.Application: 6, provider.Application: 4} {
		t.Run(application.Name, func(t *testing.T) {
			accounts, validators, store := testAccounts(1000), []string{"v0", "v1"}, state.New().Draft()
			for i := range accounts.Len() {
				require.NoError(t, app.Fund(store, accounts.At(i).Address, 1_000_000))
			}
			founding := provider.Founding{Time: 1, Settings: chain.DevnetSettings()}
			for i, name := range validators {
				founding.Validators = append(founding.Validators, provider.NewFounder(name, accounts.At(i).Address, chain.NewPrivateKey(), "host:1000", "", 1000))
			}
			if application == provider.Application {
				_, err := provider.Found(store, founding)
				require.NoError(t, err)
			}
			choices, fresh := newDraw(rand.New(rand.NewPCG(1, 2)), accounts, validators), mixOf(application.Name, validators)
			var waiting []story
			failed, used := 0, map[string]bool{}
			for height := range uint64(20) {
				// As in a real block, the acts are drawn before any has run, and run in any order.
				acts := make([]act, 500)
				for i := range acts {
					next := fresh
					if len(waiting) > 0 {
						next, waiting = waiting[0], waiting[1:]
					}
					acts[i] = next(choices)
				}
				choices.Shuffle(len(acts), func(i, j int) { acts[i], acts[j] = acts[j], acts[i] })
				run := app.NewRun(store)
				c := run.Context(app.Namespace, app.Moment{Height: height + 1, Time: chain.Time(height + 2), Version: 1})
				for _, a := range acts {
					step, err := application.Operation(a.operation.Kind).Decode(a.operation.Body)
					require.NoError(t, err)
					c.Sender, used[a.operation.Kind] = a.sender.Address, true
					if _, err := run.Try(app.TxWork, func() error { return step.Apply(c) }); err != nil {
						failed++
					} else if a.next != nil {
						waiting = append(waiting, a.next)
					}
				}
			}
			require.Len(t, used, kinds)
			require.Less(t, failed, 100)
		})
	}
}

func TestATestKeysTransactionIsTheUsualOneWithAnotherValidSignature(t *testing.T) {
	accounts, network := testAccounts(300), chain.Hash{7}
	var orders []order
	for i := range accounts.Len() {
		// The memos outgrow the room that was made for all.
		orders = append(orders, order{accounts.At(i), chain.TxBody{
			Guard: chain.Guard{Expiry: 1000, Salt: uint32(i)}, Memo: strings.Repeat("m", i%100), Operations: []chain.Operation{payments.Pay.With(payments.Payment{Amount: 1})},
		}})
	}
	txs, err := signQuickly(network, orders)
	require.NoError(t, err)
	for i, quick := range txs {
		usual, err := chain.SignTx(network, accounts.derive(i), orders[i].body)
		require.NoError(t, err)
		require.Equal(t, usual.ID, quick.ID)
		require.Equal(t, usual.Body(), quick.Body())
		digest := usual.Digest(chain.AsSender)
		require.True(t, ed25519.Verify(usual.Signer.Key[:], digest[:], quick.Raw[len(usual.Body()):]))
	}
	require.Empty(t, chain.VerifyTxs(txs))
}

func TestAClimbSendsEachRateOnceItsRampIsOver(t *testing.T) {
	config := Config{Duration: 12 * time.Second, Climb: Climb{Steps: []float64{1, 1, 3}, Ramp: 2 * time.Second}}
	var perSecond [12]float64
	for number, last := 0, time.Duration(0); ; number++ {
		at := config.plannedAt(number, 1000)
		require.GreaterOrEqual(t, at, last)
		if last = at; at >= config.Duration {
			break
		}
		perSecond[at/time.Second]++
	}
	require.InDeltaSlice(t, []float64{250, 750, 1000, 1000, 1000, 1000, 1000, 1000, 1500, 2500, 3000, 3000}, perSecond[:], 1)
}

func TestPaymentsGoToOnePayeeAndToNewOnesInTheirShares(t *testing.T) {
	accounts, funded := testAccounts(1000), map[chain.Address]bool{}
	for i := range accounts.Len() {
		funded[accounts.At(i).Address] = true
	}
	choices := newDraw(rand.New(rand.NewPCG(1, 2)), accounts, nil)
	choices.Traffic = Traffic{Uniform: true, NewPayees: chain.Whole / 10, OnePayee: chain.Whole / 3}
	var toShop, fromShop, toNew int
	for range 30_000 {
		switch payer, payee := choices.payment(); {
		case payer.Address == payee:
			require.Fail(t, "an account paid itself")
		case payee == accounts.At(0).Address:
			toShop++
		case !funded[payee]:
			toNew++
		case payer.index == 0:
			fromShop++
		}
	}
	require.InDelta(t, 10_000, toShop, 400)
	require.InDelta(t, 3000, toNew, 250)
	require.Positive(t, fromShop)
}
