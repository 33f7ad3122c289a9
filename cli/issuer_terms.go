package cli

import (
	"errors"
	"fmt"
	"math"

	"github.com/spf13/cobra"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/host/console"
)

// issueFlags are the flags of a launch that give its currency an issuer.
type issueFlags struct {
	p              *program
	command        *cobra.Command
	issuer, symbol *string
	cap, decimals  *uint64
}

func (p *program) issueFlags(command *cobra.Command) issueFlags {
	return issueFlags{
		p: p, command: command,
		issuer:   command.Flags().String("issuer", "", "the `account` that may mint, freeze and pause the currency (default nobody)"),
		symbol:   command.Flags().String("symbol", "", "with --issuer: the currency's short `name`, such as USD"),
		cap:      numberFlag(command, "cap", "with --issuer: the most units that may ever exist at once (default the largest amount)"),
		decimals: numberFlag(command, "decimals", "with --issuer: how many digits of an amount are shown after the point"),
	}
}

// decimalsShown is 0 for a command without these flags.
func (f issueFlags) decimalsShown() uint8 {
	if f.decimals == nil {
		return 0
	}
	return uint8(min(*f.decimals, math.MaxUint8))
}

// write puts the terms in a first state, which is yet to get the grants.
func (f issueFlags) write(store app.Store) error {
	isGiven := f.command.Flags().Changed
	switch {
	case !isGiven("issuer") && (isGiven("cap") || isGiven("symbol") || isGiven("decimals")):
		return errors.New("--cap, --symbol and --decimals need --issuer")
	case !isGiven("issuer"):
		return nil
	case app.SuccessionOf(store) != (chain.Succession{}):
		return errors.New("a successor goes on with its predecessor's currency as it is; leave out --issuer")
	}
	issuer, err := f.p.Home.Account(*f.issuer)
	if err != nil {
		return fmt.Errorf("--issuer: %w", err)
	}
	issue := app.Issue{Issuer: issuer, Cap: chain.MaxAmount, Symbol: *f.symbol, Decimals: f.decimalsShown()}
	if isGiven("cap") {
		issue.Cap = *f.cap
	}
	if app.NewUnmeteredView(store, app.Namespace, app.Moment{}).Supply() > issue.Cap {
		return fmt.Errorf("its funds add up to more than the cap of %s", console.Amount(issue.Cap))
	}
	return app.SetIssue(store, issue)
}
