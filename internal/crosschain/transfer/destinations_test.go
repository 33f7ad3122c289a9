package transfer_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/chain"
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
	require.Zero(t, failures(own))
}

func TestACrowdThatFloodsOneDestinationAfterAnotherLeavesRoomForTheRest(t *testing.T) {
	for name, c := range map[string]flood{
		"on a consumer":                                            {from: 1},
		"on the provider":                                          {from: chain.ProviderID},
		"on a consumer, to a later ledger":                         {from: 1, laterLedger: true},
		"on the provider, to a later ledger":                       {from: chain.ProviderID, laterLedger: true},
		"on the provider, to a later ledger from before version 4": {from: chain.ProviderID, rules: chain.FairRules, laterLedger: true, upgrades: true},
		"under version 3":                                          {from: 1, rules: chain.FairRules},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			require.Equal(t, c.rules == chain.FairRules && !c.upgrades, c.failsBystander(t))
		})
	}
}

// The consumer moves well after the provider.
func TestAConsumerKeepsAReserveForALedgerThatLaunchedBeforeVersion4(t *testing.T) {
	t.Parallel()
	require.False(t, flood{from: 1, rules: chain.FairRules, laterLedger: true, upgrades: true}.failsBystander(t))
}

// A flood goes to one destination after another, and spares the one that a bystander sends to.
type flood struct {
	from  chain.LedgerID
	rules uint32
	// laterLedger gives that destination an id far above the sender's, and upgrades then brings the newest rules.
	laterLedger, upgrades bool
}

func (c flood) failsBystander(t *testing.T) bool {
	const quill, tessel = 1, 2
	crowd := make([]string, 128)
	for i := range crowd {
		crowd[i] = fmt.Sprint("flooder", i)
	}
	n := ledgertest.New(t, ledgertest.Config{Consumers: []string{"quill", "tessel"}, Accounts: append([]string{"bob"}, crowd...), Rules: c.rules})
	n.Step()
	from, spared := (&world{Network: n}).ledgers()[c.from], chain.LedgerID(tessel)
	for i := 0; c.laterLedger && spared <= quill+chain.MaxLedgers; i++ {
		if i > 0 {
			previous := n.Consumers[len(n.Consumers)-1]
			previous.Stopped = true
			(&world{Network: n}).retire(previous)
			n.Close(previous.Genesis.Name)
		}
		spared = n.Launch(fmt.Sprint("later", i)).ID()
	}
	if c.upgrades {
		n.Provider.MoveTo = chain.NewestRules
		n.Step()
		if from != n.Provider {
			// The provider repeats the launch every 64 blocks.
			n.Run(66 * chain.Second)
			from.MoveTo = chain.NewestRules
			n.Run(66 * chain.Second)
		}
		require.Equal(t, chain.NewestRules, from.Head().Rules)
	}
	// Each destination takes half of the room that is left.
	for i := range 16 {
		for _, sender := range crowd[8*i:][:8] {
			pour(from, sender, chain.LedgerID(10+i), max(2048>>i, chain.MaxOperations), "")
		}
	}
	own := pour(from, "bob", spared, 3*chain.MaxOperations, "")
	n.Step()
	require.NotZero(t, own[len(own)-1].Height)
	return failures(own) > 0
}
