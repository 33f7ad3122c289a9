package cli

import (
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/crosschain/provider/votes"
)

// stateFlags are the flags that bound and price a ledger's state.
type stateFlags struct {
	command      *cobra.Command
	limit, price *uint64
}

func newStateFlags(command *cobra.Command, priceDefault string) stateFlags {
	return stateFlags{
		command: command,
		limit:   numberFlag(command, "state-limit", "the size in MiB past which the ledger's state takes nothing new; 0 is the default limit"),
		price:   numberFlag(command, "state-price", "what a transaction pays for each whole KiB that it adds to the state"+priceDefault),
	}
}

// terms returns the flags' values, with a price to fall back on.
func (s stateFlags) terms(price uint64) (chain.StateTerms, error) {
	return s.over(chain.StateTerms{Price: price})
}

// over returns the usual terms, as the flags change them.
func (s stateFlags) over(usual chain.StateTerms) (chain.StateTerms, error) {
	terms := chain.StateTerms{LimitMiB: min(usual.LimitMiB, chain.MaxStateLimitMiB), Price: min(usual.Price, chain.MaxStatePrice)}
	if s.command.Flags().Changed("state-price") {
		terms.Price = *s.price
	}
	if *s.limit > chain.MaxStateLimitMiB {
		return chain.StateTerms{}, fmt.Errorf("--state-limit is in MiB, and at most %d, since a larger state may not fit a snapshot", chain.MaxStateLimitMiB)
	}
	if s.command.Flags().Changed("state-limit") {
		terms.LimitMiB = uint32(*s.limit)
	}
	return terms, terms.Check()
}

// changes returns the flags that were given, as a motion holds them.
func (s stateFlags) changes() (changes []provider.SettingChange) {
	if s.command.Flags().Changed("state-limit") {
		changes = append(changes, provider.SettingChange{Name: votes.StateLimit, Value: strconv.FormatUint(*s.limit, 10)})
	}
	if s.command.Flags().Changed("state-price") {
		changes = append(changes, provider.SettingChange{Name: votes.StatePrice, Value: strconv.FormatUint(*s.price, 10)})
	}
	return changes
}

// stateFlagOf gives the flag that votes for each of those changes.
var stateFlagOf = map[string]string{votes.StateLimit: "--state-limit", votes.StatePrice: "--state-price", votes.BlockGap: "--block-gap", votes.ProposalNumber: "--proposal"}
