package staking

import (
	"cmp"
	"context"
	"slices"

	"harbor/chain"
	"harbor/client"
)

// Ledgers returns every ledger that the provider knows, itself first.
func Ledgers(ctx context.Context, provider *client.Ledger) (all []Ledger, _ error) {
	err := client.QueryPages(ctx, provider, LedgersQuery, LedgersRequest{}, func(page client.Answer[LedgerList]) *LedgersRequest {
		all = append(all, page.Value.Ledgers...)
		return page.Value.Next
	})
	if err != nil {
		return nil, err
	}
	return all, nil
}

// Validators returns every validator that has registered, in order of name.
func Validators(ctx context.Context, provider *client.Ledger) (all []Validator, _ error) {
	err := client.QueryPages(ctx, provider, ValidatorsQuery, ValidatorsRequest{}, func(page client.Answer[ValidatorList]) *ValidatorsRequest {
		all = append(all, page.Value.Validators...)
		return page.Value.Next
	})
	if err != nil {
		return nil, err
	}
	return all, nil
}

// Penalties returns every penalty, newest first.
func Penalties(ctx context.Context, provider *client.Ledger) (all []Penalty, _ error) {
	err := client.QueryPages(ctx, provider, PenaltiesQuery, PenaltiesRequest{}, func(page client.Answer[PenaltyList]) *PenaltiesRequest {
		all = append(all, page.Value.Penalties...)
		return page.Value.Next
	})
	if err != nil {
		return nil, err
	}
	return all, nil
}

// Losses returns what an account has lost to each penalty, oldest first. It may lack a penalty's Unlisted part.
func Losses(ctx context.Context, provider *client.Ledger, account chain.Address) ([]Loss, error) {
	all := []Loss{}
	err := client.QueryPages(ctx, provider, LossesQuery, LossesRequest{Account: account}, func(page client.Answer[LossList]) *LossesRequest {
		all = append(all, page.Value.Losses...)
		return page.Value.Next
	})
	return all, err
}

// Commissions returns every validator's commission, by its name.
func Commissions(ctx context.Context, provider *client.Ledger) (map[string]*Commission, error) {
	all := map[string]*Commission{}
	err := client.QueryPages(ctx, provider, CommissionsQuery, ValidatorsRequest{}, func(page client.Answer[CommissionList]) *ValidatorsRequest {
		for _, entry := range page.Value.Commissions {
			all[entry.Validator] = &entry.Commission
		}
		return page.Value.Next
	})
	if err != nil {
		return nil, err
	}
	return all, nil
}

// Rewards returns what an account can claim, in order of asset.
func Rewards(ctx context.Context, provider *client.Ledger, account chain.Address) (client.Answer[[]Reward], error) {
	all := client.Answer[[]Reward]{Value: []Reward{}}
	err := client.QueryPages(ctx, provider, RewardsQuery, StakeRequest{Account: account}, func(page client.Answer[AccountRewards]) *StakeRequest {
		for _, reward := range page.Value.Rewards {
			i, listed := slices.BinarySearchFunc(all.Value, reward, func(a, b Reward) int { return cmp.Compare(a.AssetID, b.AssetID) })
			if listed {
				all.Value[i].Amount += reward.Amount
			} else {
				all.Value = slices.Insert(all.Value, i, reward)
			}
		}
		all.Height, all.Time = page.Height, page.Time
		return page.Value.Next
	})
	return all, err
}
