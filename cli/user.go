package cli

import (
	"github.com/spf13/cobra"

	"harbor/app"
	"harbor/apps/items"
	"harbor/apps/lending"
	"harbor/apps/payments"
)

// builtInApplications are those that every build of the program can run.
func builtInApplications() []*app.Application {
	return []*app.Application{payments.Application, items.Application, lending.Application}
}

// userCommands are the commands that use the ledgers.
func (p *program) userCommands() []*cobra.Command {
	return []*cobra.Command{
		p.statusCommand(), p.payCommand(), p.balanceCommand(), p.transferCommand(), p.txCommand(), p.queryCommand(),
		p.eventsCommand(), p.historyCommand(), p.receiptCommand(), p.itemCommand(), p.loanCommand(),
		p.appCommand(), p.sponsorCommand(), p.accountCommand(), p.assetCommand(),
		p.stakeCommand(), p.consumerCommand(), p.settingsCommand(), p.evidenceCommand(),
	}
}
