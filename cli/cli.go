// Package cli is the whole harbor command. A builder's program is harbor plus their own application:
//
//	func main() { cli.Main(guestbook.Application) }
package cli

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"harbor/app"
	"harbor/internal/host/console"
	"harbor/internal/host/supervisor"
	"harbor/internal/node/queryprocess"
	"harbor/internal/sandbox/shelf"
)

// Main runs the command that the process's arguments name, and exits. The program can run the
// built-in applications and the given ones. A given one replaces a built-in one of the same name.
func Main(applications ...*app.Application) {
	shelf.ServeCompiler()
	queryprocess.Enable(applications...)
	p := newProgram(console.Standard(), applications)
	if arguments := os.Args[1:]; supervisor.StartsNode(arguments) {
		// Such a node stops when its link ends. Catching signals too would cost each one three threads.
		os.Exit(p.Run(context.Background(), p.root(), arguments))
	}
	p.Main(p.root())
}

// A program is one run of the command. Each subcommand is built by one of its methods.
type program struct {
	*console.Console
}

func newProgram(c *console.Console, own []*app.Application) *program {
	c.Applications = slices.Concat(own, builtInApplications())
	return &program{Console: c}
}

func (p *program) root() *cobra.Command {
	root := &cobra.Command{
		Use:     "harbor",
		Short:   "Use and run ledgers that share one set of validators",
		Version: release,
		Example: `  harbor devnet up --detach
  harbor pay --ledger quill --from alice --to bob --amount 25
  harbor status`,
	}
	root.AddCommand(p.userCommands()...)
	root.AddCommand(
		p.keysCommand(), p.devnetCommand(), p.networkCommand(), p.nodeCommand(), p.signerCommand(), p.relayCommand(), p.versionCommand(),
		console.Group("validator", "Look at validators, or run one", slices.Concat(p.validatorUserCommands(), p.validatorHostCommands())...),
	)
	return root
}

// application returns the application of a name, if this program holds it.
func (p *program) application(name string) (*app.Application, error) {
	for _, application := range p.Applications {
		if application.Name == name {
			return application, application.CheckAlone()
		}
	}
	return nil, fmt.Errorf("this program has no application %q, only %s; use the program that its builder provides",
		name, strings.Join(p.applicationNames(), ", "))
}

func (p *program) applicationNames() []string {
	var names []string
	for _, application := range p.Applications {
		if !slices.Contains(names, application.Name) {
			names = append(names, application.Name)
		}
	}
	return names
}
