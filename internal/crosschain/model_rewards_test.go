package crosschain

import (
	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/ledger/ledgertest"
)

// earn has holders claim, and operators change their commission. A day's jump lets one rise.
func (w *world) earn() {
	random := w.rewardsRandom
	holder, validator := w.model.holders[random.IntN(len(w.model.holders))], w.validators[random.IntN(len(w.validators))]
	switch draw := random.IntN(600); {
	case draw < 100:
		w.Provider.Send(holder, provider.Claim.With(provider.RewardClaim{}))
	case draw < 150:
		w.Provider.Send(holder, provider.Claim.With(provider.RewardClaim{Validators: []string{validator, "v0", validator}}))
	case draw < 180:
		rates := []chain.Fraction{0, 33_333, 10 * chain.Percent, 105_001, chain.Whole}
		w.Provider.Send(validator, provider.SetCommission.With(provider.CommissionChange{Validator: validator, Rate: rates[random.IntN(len(rates))]}))
	case draw == 180:
		w.Now = w.Now.Add(chain.Day)
	}
}

func allEvents(block *ledgertest.Block) (events []chain.Event) {
	for _, result := range block.Results {
		events = append(events, result.Events...)
	}
	return events
}

// checkRewardsShown holds what each holder can claim, and what the pool has to pay it with, to the model.
func (m *model) checkRewardsShown() {
	source := m.network.Provider
	for _, holder := range m.holders {
		account, shown := ledgertest.Address(holder), map[chain.Asset]uint64{}
		for _, reward := range ask(m, source, provider.RewardsQuery, provider.StakeRequest{Account: account}).Rewards {
			require.Equal(m.t, m.byID(reward.AssetID).name, reward.Asset)
			shown[reward.AssetID] = reward.Amount
		}
		require.Equal(m.t, m.stake.Rewards(account), shown, "the rewards of %s after block %d", holder, m.height())
	}
	for _, e := range m.ledgers {
		require.Equal(m.t, m.stake.Unclaimed(e.id), m.ledgers[0].purses[purse{chain.FeePool, e.id}])
	}
}
