package cli

import (
	"encoding/hex"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/apps/lending"
	"harbor/apps/payments"
	"harbor/chain"
	"harbor/codec"
	"harbor/internal/crosschain/provider"
	"harbor/internal/crosschain/provider/votes"
	"harbor/internal/ledger/ledgertest"
)

func TestALaunchFundsNoAccountThatItsApplicationCallsKeyless(t *testing.T) {
	h, launch := homeOn(t, payments.Application), "consumer launch bank --from dave --sign-only --fund dave=1 --fund "
	_, failure := runOffline(t, h, "", launch+lending.Pool.String()+"=5 --app lending")
	require.Contains(t, failure, "no key controls "+lending.Pool.String())
	mustRunOffline(t, h, launch+chain.FeePool.String()+"=5 --app lending")
}

func TestALedgerThatIsRetiringIsCopiedOnlyOnRequest(t *testing.T) {
	w := newWorld(t)
	w.Edit(func(n *ledgertest.Network) {
		n.Pass(provider.Motion{Retire: new(chain.LedgerID(1))})
		n.Step()
	})
	path := filepath.Join(t.TempDir(), "state")
	w.json("consumer export quill --out " + path)
	w.json("keys new dave")
	w.refuse("wait until it is retired", "consumer launch heir --app payments --from dave --state "+path)
}

func TestASuccessorKeepsItsPredecessorsTermsUnlessFlagsChangeThem(t *testing.T) {
	w := newWorld(t)
	w.Edit(func(n *ledgertest.Network) {
		n.Pass(provider.Motion{
			Terms:    &provider.TermsChange{Ledger: 1, Fee: new(uint64(7))},
			Settings: []provider.SettingChange{{Name: votes.StateLimit, Value: "2000"}, {Name: votes.StatePrice, Value: "3"}},
		})
		retireQuill(n)
	})
	path := filepath.Join(t.TempDir(), "state")
	w.json("consumer export quill --out " + path)
	w.json("keys new dave")
	launch := func(flags string) provider.NewLedger {
		signed := w.json("consumer launch heir --app payments --from dave --sign-only --state " + path + flags)
		raw, err := hex.DecodeString(signed["transaction"].(string))
		require.NoError(t, err)
		tx, err := chain.ParseTx(w.Checkpoint().Network, raw)
		require.NoError(t, err)
		request, err := codec.Decode[provider.NewLedger](tx.Operations[0].Body)
		require.NoError(t, err)
		return request
	}
	kept := launch("")
	require.EqualValues(t, 7, kept.Terms.Fee)
	require.Equal(t, chain.StateTerms{LimitMiB: 2000, Price: 3}, kept.StateTerms)
	changed := launch(" --fee 0 --state-limit 0")
	require.Zero(t, changed.Terms.Fee)
	require.Equal(t, chain.StateTerms{Price: 3}, changed.StateTerms)
}
