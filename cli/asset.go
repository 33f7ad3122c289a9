package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/crosschain/transfer"
	"harbor/internal/host/console"
)

func assetFlag(command *cobra.Command) *string {
	return command.Flags().String("asset", "", "the currency, by the `name` or id of the ledger that issued it (default the ledger's own)")
}

// lineOf returns the provider's books of the line of a ledger.
func (p *program) lineOf(ctx context.Context, name string) (transfer.Line, error) {
	record, err := p.ledgerRecord(ctx, name)
	if err != nil {
		return transfer.Line{}, err
	}
	return askProvider(ctx, p, transfer.LineQuery, transfer.LineRequest{Ledger: record.ID})
}

// remembered returns the id and the currency of a ledger, if the profile knows them.
func (p *program) remembered(request provider.LedgerRequest) (_ chain.LedgerID, _ chain.Asset, isKnown bool) {
	if request.Matches(chain.ProviderName, chain.ProviderID) {
		return chain.ProviderID, chain.ProviderID, true
	}
	if c, err := p.Connect(); err == nil {
		for name, known := range c.Profile().Ledgers {
			if request.Matches(name, known.ID) {
				return known.ID, known.Currency, known.Currency != 0
			}
		}
	}
	return 0, 0, false
}

// asset returns the currency of the ledger that --asset names.
func (p *program) asset(ctx context.Context, name string) (chain.Asset, error) {
	c, err := p.Connect()
	if err != nil {
		return 0, err
	}
	asset, err := c.Asset(ctx, name)
	return asset, p.explainUnproven("--asset", name, err)
}

// explainUnproven says how to go on if nothing proves which ledger a flag means. What the home remembers of a
// name is never signed, since the name may have passed to a ledger with another currency.
func (p *program) explainUnproven(flag, name string, err error) error {
	if err == nil {
		return nil
	}
	if errors.Is(err, app.ErrNotFound) {
		err = unknownLedger(name, err)
	} else if id, _, isKnown := p.remembered(provider.LedgerRequest{Name: name}); isKnown {
		err = fmt.Errorf("%w. Nothing proves whose name %s is now; if you mean the ledger that this home knows by it, pass %s %d", err, name, flag, id)
	}
	return fmt.Errorf("%s: %w", flag, err)
}

// lineName returns what commands take for the line of a ledger: the name that it has now, or the id if that
// name has passed to another line or the provider does not say.
func (p *program) lineName(ctx context.Context, id chain.LedgerID) string {
	if line, err := askProvider(ctx, p, transfer.LineQuery, transfer.LineRequest{Ledger: id}); err == nil && !line.NameLost {
		return line.Name
	}
	return byID(id)
}

// funds are an amount of one currency.
type funds struct {
	// Asset is as --asset takes it, so no two currencies have the same.
	Asset   string      `json:"asset"`
	AssetID chain.Asset `json:"asset_id"`
	Amount  uint64      `json:"amount"`
}

// nameAssets fills in each Asset.
func (p *program) nameAssets(ctx context.Context, all []funds) {
	brief, cancel := context.WithTimeout(ctx, statusWithin)
	defer cancel()
	var naming errgroup.Group
	naming.SetLimit(8)
	for i := range all {
		naming.Go(func() error {
			all[i].Asset = p.lineName(brief, all[i].AssetID)
			return nil
		})
	}
	_ = naming.Wait() // None fails.
}

func describeFunds(amount uint64, asset string) string {
	if asset != "" && chain.CheckName(asset) != nil {
		asset = "of asset " + asset
	}
	return strings.TrimSpace(console.Amount(amount) + " " + asset)
}
