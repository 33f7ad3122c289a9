package ledger_test

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/apps/payments"
	"harbor/chain"
	"harbor/internal/ledger/ledgertest"
)

func TestAFullStateStopsNoFreezeAndNoReplacementOfAKey(t *testing.T) {
	for rules, failure := range map[uint32]string{chain.ProvenRules: "state_full", chain.GuardedRules: ""} {
		n := ledgertest.New(t, ledgertest.Config{
			Rules: rules, Issues: map[string]app.Issue{"usd": {Issuer: alice.Address(), Cap: chain.MaxAmount}},
			Application: &app.Application{Name: "payments", Version: 1, Operations: []app.AnyOperation{putVital}},
		})
		launch := n.NewLedger("usd")
		launch.StateTerms.LimitMiB = 1
		usd := n.LaunchAs(launch)
		usd.Send("bob", putVital.With(blob{1, 1 << 19}))
		usd.Send("bob", putVital.With(blob{2, 1 << 19}))
		failureOf := func(sent *ledgertest.Sent) string {
			n.RunUntil(chain.Minute, func() bool { return sent.Height > 0 })
			return sent.Failure
		}
		replace := app.SetKeys.With(ledgertest.Keychain(1, "dave"))
		require.Equal(t, failure, failureOf(usd.Send("alice", app.Freeze.With(app.Freezing{Account: bob.Address(), Frozen: true}))))
		require.Equal(t, "state_full", failureOf(usd.Send("carol", app.SetKeys.With(ledgertest.Keychain(1, "bob", "dave")))))
		require.Equal(t, failure, failureOf(usd.Send("carol", replace)))
		propose := func(operation chain.Operation) *ledgertest.Sent {
			intent := app.Intent{Operations: []chain.Operation{operation}}
			return usd.Send("alice", app.Propose.With(app.Proposing{Account: alice.Address(), Intent: intent, Until: n.Now.Add(chain.Hour)}))
		}
		require.Equal(t, failure, failureOf(propose(replace)))
		require.Equal(t, "state_full", failureOf(propose(payTo(bob.Address(), 1))))
		stranger := usd.Draft(player.Address(), chain.TxBody{Operations: []chain.Operation{replace}, Payer: new(alice.Address())})
		require.Equal(t, "state_full", failureOf(usd.Pool(ledgertest.Seal(by(stranger, "player"), chain.AsPayer, "alice"))))
	}
}

func TestGuardsLeaveTheReserveToChangesThatAddNoEntry(t *testing.T) {
	const senders = 700
	replace := app.SetKeys.With(ledgertest.Keychain(1, "dave"))
	for _, guard := range []string{"freeze", "replace", "propose"} {
		t.Run(guard, func(t *testing.T) {
			n := ledgertest.New(t, ledgertest.Config{
				Issues:      map[string]app.Issue{"usd": {Issuer: alice.Address(), Cap: chain.MaxAmount}},
				Application: &app.Application{Name: "payments", Version: 1, Operations: []app.AnyOperation{put, putVital, payments.Pay}},
			})
			launch := n.NewLedger("usd")
			launch.StateTerms.LimitMiB = 1
			usd := n.LaunchAs(launch)
			failureOf := func(sent *ledgertest.Sent) string {
				n.RunUntil(chain.Minute, func() bool { return sent.Height > 0 })
				return sent.Failure
			}
			for i := range senders {
				usd.Send("bob", payTo(ledgertest.Address(strconv.Itoa(i)), 1))
			}
			usd.Send("bob", put.With(blob{0, 1}))
			usd.Send("bob", putVital.With(blob{1, 1 << 19}))
			require.Empty(t, failureOf(usd.Send("bob", putVital.With(blob{2, 1<<19 - senders*90}))))
			require.Equal(t, "state_full", failureOf(usd.Send("bob", put.With(blob{3, 1}))))

			var last *ledgertest.Sent
			for i := range senders {
				switch name := strconv.Itoa(i); guard {
				case "freeze":
					last = usd.Send("alice", app.Freeze.With(app.Freezing{Account: ledgertest.Address(name), Frozen: true}))
				case "replace":
					last = usd.Send(name, replace)
				default:
					intent := app.Intent{Operations: []chain.Operation{replace}}
					last = usd.Send(name, app.Propose.With(app.Proposing{Account: ledgertest.Address(name), Intent: intent, Until: n.Now.Add(chain.Hour)}))
				}
			}
			require.Equal(t, guard != "propose", failureOf(last) == "")
			for grown := (blob{0, 1}); grown.Bytes < 600; grown.Bytes += 60 {
				require.Empty(t, failureOf(usd.Send("bob", put.With(grown))))
			}
			require.Equal(t, "state_full", failureOf(usd.Send("bob", put.With(blob{3, 1}))))
		})
	}
}

func TestAnOperationThatOnlyHasAGuardsNameWidensNoReserve(t *testing.T) {
	namesake := app.NewOperation(app.SetKeys.Kind(), putBlob).Vital()
	n := ledgertest.New(t, ledgertest.Config{Application: &app.Application{Name: "payments", Version: 1, Operations: []app.AnyOperation{put, namesake}}})
	launch := n.NewLedger("hoard")
	launch.StateTerms.LimitMiB = 1
	hoard := n.LaunchAs(launch)
	failureOf := func(operation chain.Operation) string {
		sent := hoard.Send("bob", operation)
		n.RunUntil(chain.Minute, func() bool { return sent.Height > 0 })
		return sent.Failure
	}
	require.Empty(t, failureOf(put.With(blob{0, 1})))
	require.Empty(t, failureOf(namesake.With(blob{1, 1 << 19})))
	require.Empty(t, failureOf(namesake.With(blob{2, 3 << 18})))
	require.Equal(t, "state_full", failureOf(put.With(blob{0, 60})))
}
