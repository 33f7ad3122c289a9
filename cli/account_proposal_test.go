package cli

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/apps/payments"
	"harbor/chain"
	"harbor/internal/ledger/ledgertest"
)

func TestAKeyThatHasTriedAProposalCanStillApproveIt(t *testing.T) {
	w := newWorld(t)
	_, failure := runOffline(t, w.home, fmt.Sprintf("%x", sha256.Sum256([]byte("carol"))), "keys import officer -")
	require.Empty(t, failure)
	created := app.NewAccount{Keychain: ledgertest.Keychain(2, "alice", "carol")}
	treasury := created.Address(chain.ProviderID, ledgertest.Address("alice"))
	w.Edit(func(n *ledgertest.Network) {
		intent := app.Intent{Operations: []chain.Operation{payBob(1)}}
		n.Do("alice", app.CreateAccount.With(created), payments.Pay.With(payments.Payment{To: treasury, Amount: 100}),
			app.Propose.With(app.Proposing{Account: treasury, Intent: intent, Until: n.Now.Add(chain.Day)}))
		failed := n.Provider.Send("alice", app.Revoke.With(app.Revocation{})).Tx.ID
		try := n.Provider.Draft(treasury, chain.TxBody{Operations: intent.Operations, Proposal: 1, After: &failed})
		sent := n.Provider.Pool(ledgertest.Seal(try, chain.AsSender, "carol"))
		n.Step()
		require.Equal(t, app.FailureCode(app.ErrAfterFailed), sent.Failure)
	})
	approval := w.signed("account approve 1 --ledger provider --sign-with officer --from " + treasury.String())
	require.Equal(t, []chain.Operation{app.Approve.With(app.Approval{Account: treasury, Number: 1})}, approval.Operations)
}
