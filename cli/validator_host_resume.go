package cli

import (
	"github.com/spf13/cobra"

	"harbor/chain"
	"harbor/internal/host/supervisor"
)

func (p *program) resumeNetworkCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "resume-network BLOCK [NAME]",
		Short: "Let this validator go on after the whole network has stood still for longer than trust_for",
		Long: `Let this validator go on after the whole network has stood still for longer than trust_for.
BLOCK is the hash of its newest provider block, which its node names as it refuses to start.
Once that node runs, this host can export a network file for nodes that name no block.
Ask the other operators first. If the network went on without you, those who have left could lead
your node onto a fork; get a newer file from one who has stayed, and run ` + "`harbor network join`.",
		Example: "  harbor validator resume-network 94edb5c8dafa3f0c6a1e7b52d8c4f19a0b3e6d7c8f2a5b4e1d0c9f8a7b6e5d4c",
		Args:    cobra.RangeArgs(1, 2),
		RunE: func(_ *cobra.Command, args []string) error {
			var block chain.Hash
			if err := block.UnmarshalText([]byte(args[0])); err != nil {
				return err
			}
			h, err := p.host(optional(args[1:]))
			if err != nil {
				return err
			}
			consent, err := supervisor.ConsentToResume(h.Home, block)
			if err != nil {
				return err
			}
			return p.Printf(consent, "The nodes will start if the provider's newest block here is %v. If this host lacks that block, "+
				"pass `harbor network join` a file from `harbor network export` on a host that has resumed.", block)
		},
	}
}
