package cli

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/crosschain/transfer"
	"harbor/internal/storage/largestate"
)

// An accountSample counts accounts, and names the first few.
type accountSample struct {
	count int
	named []chain.Address
}

func (s accountSample) plus(more accountSample) accountSample {
	const mostNamed = 10
	named := slices.Concat(s.named, more.named)
	return accountSample{s.count + more.count, named[:min(len(named), mostNamed)]}
}

// checkOwnersKeepAccounts refuses a copy that would hand an account's balance and data to a key which may have been stolen, or to none.
func (f *funding) checkOwnersKeepAccounts(ctx context.Context, exported largestate.Source) error {
	var returned, locked accountSample
	sharedByHome := map[chain.LedgerID]accountSample{}
	err := exported(func(key, value []byte) {
		account, isLost := app.LostWithoutKeychain(key, value)
		if !isLost {
			return
		}
		one := accountSample{1, []chain.Address{account}}
		if home, isShared := account.Home(); isShared {
			sharedByHome[home] = sharedByHome[home].plus(one)
		} else {
			returned = returned.plus(one)
		}
	})
	if err != nil {
		return err
	}
	for _, home := range slices.Sorted(maps.Keys(sharedByHome)) {
		if canInvite, err := f.canInvite(ctx, home); err != nil {
			return err
		} else if !canInvite {
			locked = locked.plus(sharedByHome[home])
		}
	}
	var losses []string
	if returned.count > 0 {
		losses = append(losses, fmt.Sprintf("%d of its accounts would go back to their first keys alone, which may be lost or stolen, among them %s",
			returned.count, joinNames(returned.named, chain.Address.String)))
	}
	if locked.count > 0 {
		losses = append(losses, fmt.Sprintf("%d of its shared accounts would be locked, among them %s, since only their home can invite them, and neither it nor a successor runs on this network",
			locked.count, joinNames(locked.named, chain.Address.String)))
	}
	if losses == nil {
		return nil
	}
	return fmt.Errorf("a copy keeps no account's keys, so %s; pass --reset-keys to accept that", strings.Join(losses, ", and "))
}

// canInvite reports whether the home of some of the export's shared accounts could invite them to a copy.
func (f *funding) canInvite(ctx context.Context, home chain.LedgerID) (bool, error) {
	file, err := readExport(f.predecessor)
	if err != nil || file.network != (chain.Hash{}) && !f.p.isOfThisNetwork(file) {
		return false, err
	}
	if home == chain.ProviderID {
		return true, nil
	}
	line, err := askProvider(ctx, f.p, transfer.LineQuery, transfer.LineRequest{Ledger: home})
	if errors.Is(err, app.ErrNotFound) {
		return false, nil
	}
	return line.State == provider.StateRunning, err
}
