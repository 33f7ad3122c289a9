package console

import (
	"github.com/spf13/cobra"

	"harbor/chain"
)

// A gapValue refuses a gap that no ledger could have, as the flag is read.
type gapValue struct{ *chain.Duration }

func (gapValue) Type() string { return "duration" }

func (g gapValue) Set(text string) error {
	if err := g.UnmarshalText([]byte(text)); err != nil {
		return err
	}
	return chain.CheckBlockGap(*g.Duration)
}

// BlockGapFlag adds --block-gap to a command. whose names the ledgers that it is for.
func BlockGapFlag(command *cobra.Command, gap *chain.Duration, whose string) {
	command.Flags().Var(gapValue{gap}, "block-gap", "have "+whose+" make a block as often as this while transactions wait, such as 70ms; 0 is off")
}
