package cli

import (
	"encoding/json"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"harbor/api/harborv1"
	"harbor/app"
	"harbor/chain"
	"harbor/client"
	"harbor/codec"
	"harbor/internal/crosschain/provider"
	"harbor/internal/host/console"
	"harbor/internal/ledger/ledgertest"
)

func (w *world) signed(line string) *chain.Tx {
	w.t.Helper()
	var signed signedTx
	require.NoError(w.t, json.Unmarshal([]byte(mustRunOffline(w.t, w.home, line+" --sign-only")), &signed))
	tx, err := chain.ParseTx(w.Checkpoint().Network, signed.Bytes)
	require.NoError(w.t, err)
	return tx
}

// signedOperation returns the arguments of the operation that a command signs.
func signedOperation[T any](w *world, line string) T {
	w.t.Helper()
	arguments, err := codec.Decode[T](w.signed(line).Operations[0].Body)
	require.NoError(w.t, err)
	return arguments
}

func TestASessionLastsSomeDays(t *testing.T) {
	w := newWorld(t)
	w.json("keys new dave")
	grant := "account grant --ledger 1 --from dave --allow pay --key " + bob.String() + " --for "
	require.WithinDuration(t, time.Now().Add(7*chain.Day.Std()), signedOperation[app.Session](w, grant+"7d").Until.Std(), time.Hour)
	w.refuse("--for must be", grant+"0s --sign-only")
	w.refuse("--for must be", grant+"never --sign-only")
}

func TestNoSessionOrProposalIsSignedThatEndsBeforeItsTransactionIsValid(t *testing.T) {
	w := newWorld(t)
	w.json("keys new dave")
	w.Edit(func(n *ledgertest.Network) { n.Step() })
	later := " --expires-at " + time.Now().Add(72*time.Hour).UTC().Format(time.RFC3339)
	for _, command := range []string{
		"account grant --ledger 1 --from dave --allow pay --key " + bob.String() + " --for ",
		"pay --ledger 1 --to dave --amount 1 --sign-with dave --from " + bob.String() + " --propose --propose-for ",
	} {
		w.refuse("counts from now", command+"1d --sign-only"+later)
		w.signed(command + "4d" + later)
	}
}

func TestAProposalThatWouldLastTooLongIsNotSigned(t *testing.T) {
	w := newWorld(t)
	w.json("keys new dave")
	w.Edit(func(n *ledgertest.Network) { n.Step() })
	propose := "pay --ledger 1 --to dave --amount 1 --sign-with dave --from " + bob.String() + " --propose --propose-for "
	for _, period := range []string{"721h", "0s", "never"} {
		w.refuse("--propose-for must be above zero and at most 30d", propose+period+" --sign-only")
	}
	require.WithinDuration(t, time.Now().Add(30*chain.Day.Std()), signedOperation[app.Proposing](w, propose+"30d").Until.Std(), time.Hour)
}

func TestAProposalIsSignedThoughANodeThatHasAnsweredIsThenLate(t *testing.T) {
	w := newWorld(t)
	w.json("keys new dave")
	w.Edit(func(n *ledgertest.Network) { n.Step() })
	var queries atomic.Int64
	w.quill.Lie(func(answer proto.Message) {
		if _, isQuery := answer.(*harborv1.QueryResponse); isQuery && queries.Add(1) > 1 {
			time.Sleep(offlineAfter)
		}
	})
	w.signed("pay --ledger 1 --to dave --amount 1 --sign-with dave --from " + bob.String() + " --propose")
}

func TestAChangeOfKeysUndoesNoOtherThatCameFirst(t *testing.T) {
	w := newWorld(t)
	keychain := w.shareBobsAccount()
	remove := func(key chain.Address) *chain.Tx {
		return w.signed("account change --ledger provider --sign-with dave --from " + bob.String() + " --remove " + key.String())
	}
	first, second := remove(keychain.Keys[0]), remove(keychain.Keys[1])
	w.Edit(func(n *ledgertest.Network) {
		failureOf := func(tx *chain.Tx) string {
			n.Now = max(n.Now, client.ValidFrom(tx.ID).Add(chain.Minute))
			sent := n.Provider.Pool(tx)
			n.RunUntil(chain.Minute, func() bool { return sent.Height > 0 })
			return sent.Failure
		}
		require.Empty(t, failureOf(first))
		require.Equal(t, "keys_changed_meanwhile", failureOf(second))
		require.Equal(t, keychain.Keys[1:], ledgertest.Ask(n.Provider, app.AccountKeys, app.BalanceRequest{Account: bob}).Keys)
	})
}

// shareBobsAccount puts it under alice, carol and the home's new key dave, on quill and the provider.
func (w *world) shareBobsAccount() app.Keychain {
	dave, err := chain.ParseAddress(w.json("keys new dave")["address"].(string))
	require.NoError(w.t, err)
	keychain := ledgertest.Keychain(1, "alice", "carol")
	keychain.Keys = append(keychain.Keys, dave)
	w.Edit(func(n *ledgertest.Network) {
		n.Consumer("quill").Send("bob", app.SetKeys.With(keychain))
		n.Provider.Send("bob", app.SetKeys.With(keychain))
		n.Step()
	})
	return keychain
}

func TestKeysThatASuccessorWouldInheritAreShown(t *testing.T) {
	w := newWorld(t)
	carol := w.shareBobsAccount().Keys[1]
	var successor provider.NewLedger
	w.Edit(func(n *ledgertest.Network) {
		retireQuill(n)
		successor = n.NewSuccessor("quill", n.Consumer("quill"))
	})
	retired := w.json("account show " + bob.String())["retired"]
	require.Len(t, retired, 1)
	require.Contains(t, retired.([]any)[0].(map[string]any)["keys"], carol.String())

	w.Edit(func(n *ledgertest.Network) { n.LaunchAs(successor) })
	keys, err := newProgram(&console.Console{Home: w.home}, nil).keysToInherit(t.Context(), &provider.Ledger{ID: 1}, bob)
	require.NoError(t, err)
	require.Nil(t, keys)
}

func TestAFileThatAnAccountsFirstKeyBeganTakesMoreSignatures(t *testing.T) {
	w := newWorld(t)
	w.json("keys new dave")
	const pay = "pay --ledger provider --from dave --to dave --amount 1"
	require.Nil(t, w.signed(pay).Seals)
	tx, err := client.Cosign(t.Context(), w.signed(pay+" --sign-with dave"), chain.AsSender, ledgertest.Key("bob"))
	require.NoError(t, err)
	require.Len(t, tx.Keys(chain.AsSender), 2)
}

func TestAFileThatItsPayerHasNotSignedWouldBeRefused(t *testing.T) {
	w := newWorld(t)
	w.shareBobsAccount()
	file := mustRunOffline(t, w.home, "pay --ledger provider --to dave --amount 1 --expires-at 2100-01-01T00:00:00Z --sign-only --sign-with dave --from "+bob.String()+" --payer "+ledgertest.Address("alice").String())
	out, failure := runOffline(t, w.home, file, "tx send - --dry-run")
	require.Contains(t, out, client.WouldBeRefused, failure)
	require.Contains(t, failure, "no key of its payer")
}

func TestAnOfficersNewKeyApprovesInItsName(t *testing.T) {
	w := newWorld(t)
	w.shareBobsAccount()
	created := app.NewAccount{Keychain: ledgertest.Keychain(2, "alice", "bob")}
	treasury := created.Address(chain.ProviderID, ledgertest.Address("alice"))
	w.Edit(func(n *ledgertest.Network) {
		intent := app.Intent{Operations: []chain.Operation{payBob(1)}}
		n.Do("alice", app.CreateAccount.With(created), app.Propose.With(app.Proposing{Account: treasury, Intent: intent, Until: n.Now.Add(chain.Day)}))
	})
	approval := w.signed("account approve 1 --ledger provider --sign-with dave --from " + treasury.String())
	require.Equal(t, bob, approval.Sender)
	require.Equal(t, []chain.Operation{app.Approve.With(app.Approval{Account: treasury, Number: 1})}, approval.Operations)
}
