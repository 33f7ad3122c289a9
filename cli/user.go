package cli

import (
	"github.com/spf13/cobra"

	"harbor/app"
	"harbor/apps/payments"
)

// builtInApplications are those that every build of the program can run.
func builtInApplications() []*app.Application { return []*app.Application{payments.Application} }

// userCommands are the commands that use the ledgers.
func (p *program) userCommands() []*cobra.Command { return nil }

// validatorUserCommands are the verbs of `validator` that need no validator's host.
func (p *program) validatorUserCommands() []*cobra.Command { return nil }
