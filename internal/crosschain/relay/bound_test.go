package relay_test

import (
	"fmt"
	"log/slog"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/crosschain/relay"
	"harbor/internal/ledger/ledgertest"
)

// The figures of docs/promises.md, written out so that a change of the code's own constants shows here.
const (
	blocksToBan      = 1
	blocksToSweep    = 5
	holdingsPerBlock = 4000
)

// The harness's leaders are all honest and have what a relay delivered, so the very next block must ban.
func TestTheBanAndTheSlashFollowARelaysStartWithinThePromisedBlocks(t *testing.T) {
	record := func(r *rig) {
		r.quill.ledger.Offer(r.quill.ledger.DoubleSign("v1", 1))
		r.network.Step()
	}
	halt := func(r *rig) { r.network.RunUntil(chain.Minute, r.quill.ledger.Halted) }
	for name, story := range map[string]struct {
		holders int
		offend  func(*rig)
	}{
		"recorded":              {offend: record},
		"with many holders":     {holders: holdingsPerBlock + 100, offend: record},
		"recorded, then halted": {offend: func(r *rig) { record(r); halt(r) }},
		"only seen, in a halt":  {offend: func(r *rig) { halt(r); r.quill.detect("v1") }},
		"recorded, then retired": {offend: func(r *rig) {
			record(r)
			r.network.Pass(provider.Motion{Retire: new(r.quill.ledger.ID())})
			r.network.RunUntil(2*chain.Minute, func() bool { return r.quillsRecord().State == provider.StateRetired })
		}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := rigWithoutRelay(t, story.holders)
				story.offend(r)
				require.False(t, r.banned("v1"))

				r.Relay = relay.Start(r.provider, relay.Eager, slog.New(slog.DiscardHandler))
				defer r.Close()
				// The relay has then seen the provider's present block before it has any link.
				synctest.Wait()
				var quill relay.Node = r.quill
				r.provider.change(func() {
					if record := r.quillsRecord(); record.State == provider.StateRetired {
						quill = relay.Retired{Node: r.quill, Reports: record.Reports, At: record.Deadline.Height}
					}
				})
				r.SetConsumers(map[chain.LedgerID]relay.Node{r.quill.ledger.ID(): quill})
				r.steps(blocksToBan)
				require.True(t, r.banned("v1"))

				r.steps(blocksToSweep + story.holders/holdingsPerBlock)
				r.provider.change(func() {
					penalties := ledgertest.Ask(r.network.Provider, provider.ValidatorQuery, provider.ValidatorName{Validator: "v1"}).Penalties
					require.Len(t, penalties, 1)
					require.True(t, penalties[0].Settled)
					require.EqualValues(t, (100_000+story.holders*20)/20, penalties[0].Burned)
				})
			})
		})
	}
}

func rigWithoutRelay(t *testing.T, holders int) *rig {
	config := ledgertest.Config{Settings: ledgertest.Settings(), Stakes: ledgertest.Equal(4, 100_000), Consumers: []string{"quill", "tessel"}}
	for i := range holders {
		config.Delegations = append(config.Delegations, provider.FoundingDelegation{Delegator: ledgertest.Address(fmt.Sprint(i)), Validator: "v1", Amount: 20})
	}
	n := ledgertest.New(t, config)
	n.Provider.Cut = true
	n.Step()
	return rigOf(n)
}

func (r *rig) quillsRecord() provider.Ledger {
	return ledgertest.Ask(r.network.Provider, provider.LedgerQuery, provider.LedgerRequest{ID: r.quill.ledger.ID()})
}
