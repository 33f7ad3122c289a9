package cli

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"harbor/internal/host/console"
	"harbor/internal/host/remotesigner"
	"harbor/internal/host/signerhost"
	"harbor/internal/signer/shift"
)

func (p *program) signerAllowCommand() *cobra.Command {
	var host signerhost.Host
	var allowsFuture bool
	command := &cobra.Command{
		Use:   "allow HOST ID",
		Short: "Let one of the validator's hosts use this signer",
		Long: `Let one of the validator's hosts use this signer. HOST is a name of your choice, and ID is what
"harbor validator use-signer" printed on that host. Running it again replaces what the host is allowed.`,
		Example: "  harbor signer allow host-a 5d1f0c7be2a94f3386d07e1b9c45aa20f6e8d31b7a90c4e25f1d68b3a7c90e42 --ledger quill,tessel",
		Args:    console.Arguments("HOST", "ID"),
		RunE: func(command *cobra.Command, args []string) error {
			s, err := p.signerHome("")
			if err != nil {
				return err
			}
			if err := host.ID.UnmarshalText([]byte(args[1])); err != nil {
				return fmt.Errorf("%.80q is no host's ID; `harbor validator use-signer` prints that", args[1])
			}
			if err := p.checkLedgersExist(command.Context(), host.Ledgers); err != nil && !allowsFuture {
				return err
			}
			if err := signerhost.EditConfig(s.Home, func(c *signerhost.Config) { c.Hosts[args[0]] = host }); err != nil {
				return err
			}
			return p.Printf(host, "The host %s may sign on %s.", args[0], allowedLedgers(host))
		},
	}
	command.Flags().StringSliceVar(&host.Ledgers, "ledger", nil, "the `names` or ids of the only ledgers that it may sign on (default all)")
	futureLedgersFlag(command, &allowsFuture)
	return command
}

func allowedLedgers(host signerhost.Host) string {
	return cmp.Or(strings.Join(host.Ledgers, ", "), "every ledger")
}

func (p *program) signerDenyCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "deny HOST",
		Short:   "Stop serving a host, within a second",
		Example: "  harbor signer deny host-a",
		Args:    console.Arguments("HOST"),
		RunE: func(_ *cobra.Command, args []string) error {
			s, err := p.signerHome("")
			if err != nil {
				return err
			}
			if _, isAllowed := s.Hosts[args[0]]; !isAllowed {
				return fmt.Errorf("there is no host %.40q in %s", args[0], signerhost.ConfigPath(s.Home))
			}
			if err := signerhost.EditConfig(s.Home, func(c *signerhost.Config) { delete(c.Hosts, args[0]) }); err != nil {
				return err
			}
			return p.Printf(map[string]string{"denied": args[0]}, "The host %s may no longer use this signer.", args[0])
		},
	}
}

func (p *program) signerStatusCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "status [NAME]",
		Short:   "Show which host signs on each ledger, and which stand by",
		Example: "  harbor signer status",
		Args:    cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			s, err := p.signerHome(optional(args))
			if err != nil {
				return err
			}
			client, err := signerhost.Dial(s.Home, s.Config)
			if err != nil {
				return err
			}
			status, err := client.Status(command.Context())
			if err != nil {
				return fmt.Errorf("%w; if it is not running, start it with `harbor signer run`", err)
			}
			return p.Print(status, func(w io.Writer) {
				describeHosts(w, status.Ledgers, "")
				fmt.Fprintln(w)
				for _, name := range slices.Sorted(maps.Keys(s.Hosts)) {
					fmt.Fprintf(w, "The host %s may sign on %s.\n", name, allowedLedgers(s.Hosts[name]))
				}
				for _, ledger := range status.Ledgers {
					if ledger.Lost {
						fmt.Fprintf(w, "The record of %s is lost or a copy, so the validator needs answers from the others before it signs there.\n", ledger.Name)
					}
				}
			})
		},
	}
}

// describeHosts lists every host of every ledger. own is the signer's name for this one, if it is one.
func describeHosts(w io.Writer, ledgers []remotesigner.Ledger, own string) {
	console.Row(w, "LEDGER", "HOST", "ROLE", "HEIGHT", "CONDITION")
	for _, ledger := range ledgers {
		if len(ledger.Hosts) == 0 {
			console.Row(w, ledger.Name, "-", "-", "-", "no host is connected")
		}
		for _, host := range slices.SortedStableFunc(slices.Values(ledger.Hosts), func(a, b shift.Host) int { return cmp.Compare(a.Name, b.Name) }) {
			name, role := host.Name, "primary"
			if name == own {
				name += " (this one)"
			}
			if host.Standby {
				role = "standby"
			}
			console.Row(w, ledger.Name, name, role, host.Beat.Height, remotesigner.Condition(&host))
		}
	}
}
