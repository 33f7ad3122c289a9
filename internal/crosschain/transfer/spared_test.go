package transfer_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/ledger/ledgertest"
)

func TestADestinationThatAFloodSparesKeepsAnEqualPartOfTheQueue(t *testing.T) {
	t.Parallel()
	crowd := make([]string, 128)
	for i := range crowd {
		crowd[i] = fmt.Sprint("flooder", i)
	}
	n := ledgertest.New(t, ledgertest.Config{Consumers: []string{"quill"}, Accounts: append([]string{"bob"}, crowd...)})
	n.Step()
	quill := n.Consumer("quill")
	for i := range 16 {
		for _, sender := range crowd[8*i:][:8] {
			pour(quill, sender, chain.LedgerID(10+i), max(2048>>i, chain.MaxOperations), "")
		}
	}
	// 34 ids are within reach, so each has 963 places.
	within := pour(quill, "bob", chain.ProviderID, 960, "")
	beyond := pour(quill, "bob", chain.ProviderID, chain.MaxOperations, "")
	n.Step()
	require.NotZero(t, beyond[0].Height)
	require.Zero(t, failures(within))
	require.NotZero(t, failures(beyond))
}
