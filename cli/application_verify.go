package cli

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/host/console"
	"harbor/internal/sandbox/toolchain"
)

func (p *program) appVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify FOLDER",
		Short: "Check that a ledger's module was built from the source in a folder",
		Long: "Build the Go program in FOLDER, and compare its SHA-256 with the one that the provider has recorded.\n" +
			"It needs the same Harbor and the same version of Go as the builder used. None of the program is run.",
		Example: "  harbor app verify . --ledger game\n  harbor app verify . --ledger game --proposal",
		Args:    console.Arguments("FOLDER"),
	}
	name := ledgerFlag(command)
	ofProposal := command.Flags().Bool("proposal", false, "compare with the upgrade that awaits the validators' votes")
	command.RunE = func(command *cobra.Command, args []string) error {
		ledger, err := p.ledgerDetail(command.Context(), *name)
		if err != nil {
			return err
		}
		recorded, what, err := moduleToVerify(&ledger, *ofProposal)
		if err != nil {
			return err
		}
		code, err := toolchain.Build(command.Context(), args[0])
		if err != nil {
			return err
		}
		built := chain.Hash(sha256.Sum256(code))
		if built == recorded.Hash {
			return p.Printf(recorded, "%s is the source of %s: version %d, SHA-256 %v", args[0], what, recorded.Version, built)
		}
		if i := slices.IndexFunc(ledger.Modules, func(m chain.Module) bool { return m.Hash == built }); i >= 0 {
			return fmt.Errorf("%s is the source of version %d, but %s is version %d", args[0], ledger.Modules[i].Version, what, recorded.Version)
		}
		return fmt.Errorf("%s builds as %v, but %s is %v; the source, the Harbor or the version of Go is not the builder's", args[0], built, what, recorded.Hash)
	}
	return command
}

func moduleToVerify(ledger *provider.LedgerDetail, ofProposal bool) (_ chain.Module, what string, _ error) {
	name := fmt.Sprintf("%s (id %d)", ledger.Name, ledger.ID)
	switch module, found := ledger.Module(); {
	case ofProposal && ledger.Proposal == nil:
		return module, "", fmt.Errorf("no upgrade of %s is proposed; leave out --proposal", name)
	case ofProposal:
		return ledger.Proposal.Module, fmt.Sprintf("proposal %d of %s", ledger.Proposal.Number, name), nil
	case !found:
		return module, "", fmt.Errorf("%s runs a native program, of which the provider records no hash", name)
	default:
		return module, "the module of " + name, nil
	}
}
