package transfer_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/knownbug"
	"harbor/internal/ledger/ledgertest"
)

func TestACrowdThatFloodsEverNewDestinationsFailsNoBystander(t *testing.T) {
	t.Parallel()
	crowd := make([]string, 400)
	for i := range crowd {
		crowd[i] = fmt.Sprint("flooder", i)
	}
	n := ledgertest.New(t, ledgertest.Config{Consumers: []string{"quill"}, Accounts: append([]string{"bob"}, crowd...)})
	n.Step()
	quill, nowhere := n.Consumer("quill"), chain.LedgerID(1000)
	var own []*ledgertest.Sent
	for range 8 {
		for _, sender := range crowd {
			for range 2 {
				var transfers []chain.Operation
				for range chain.MaxOperations {
					nowhere++
					transfers = append(transfers, app.SendTransfer.With(app.Remittance{Ledger: nowhere, To: ledgertest.Address(sender), Asset: quill.ID(), Amount: 1}))
				}
				quill.Send(sender, transfers...)
			}
		}
		own = append(own, pour(quill, "bob", chain.ProviderID, 4*chain.MaxOperations, "")...)
		n.Step()
	}
	knownbug.Expect(t, "known-19-transfer-flood-fails-others", func(t require.TestingT) { require.Zero(t, failures(own)) })
}
