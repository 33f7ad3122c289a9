package cli

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/chain"
	"harbor/codec"
	"harbor/internal/ledger/ledgertest"
)

// signedOperation returns the arguments of the operation that a command signs.
func signedOperation[T any](w *world, line string) T {
	w.t.Helper()
	var signed signedTx
	require.NoError(w.t, json.Unmarshal([]byte(mustRunOffline(w.t, w.home, line+" --sign-only")), &signed))
	tx, err := chain.ParseTx(w.Checkpoint().Network, signed.Bytes)
	require.NoError(w.t, err)
	arguments, err := codec.Decode[T](tx.Operations[0].Body)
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
