package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/host/supervisor"
)

// A validatorChange is one run of a command that changes what the provider knows of a validator.
// It works from the validator's files on its host, or elsewhere from its public record.
type validatorChange struct {
	*program
	sender     *operating
	recordPath string
	// host is nil with --record, and record is nil without.
	host   *host
	record *provider.Founder
}

func (p *program) validatorChangeCommands() []*cobra.Command {
	return []*cobra.Command{p.registerCommand(), p.updateCommand(), p.rotateKeyCommand(), p.leaveCommand()}
}

// changing completes a command that acts for a validator.
func (p *program) changing(command *cobra.Command, run func(context.Context, *validatorChange) error) *cobra.Command {
	p.newChange(command, run)
	return command
}

func (p *program) newChange(command *cobra.Command, run func(context.Context, *validatorChange) error) *validatorChange {
	c := &validatorChange{program: p, sender: p.operating(command)}
	command.Flags().StringVar(&c.recordPath, "record", "", "act on the validator's public record in this `file`, away from its host")
	command.Args, command.Flag("dry-run").Hidden = cobra.MaximumNArgs(1), true
	command.RunE = func(command *cobra.Command, args []string) error {
		if c.sender.dryRun {
			return errors.New("this command may change the validator's host, so it has no --dry-run")
		}
		if err := c.locate(args); err != nil {
			return err
		}
		return run(command.Context(), c)
	}
	return c
}

// locate reads the validator's record, or finds its host.
func (c *validatorChange) locate(args []string) (err error) {
	name := cmp.Or(optional(args), c.sender.validator)
	if c.recordPath != "" {
		if c.record, err = readRecord(c.recordPath); err == nil && name != "" && name != c.record.Name {
			err = fmt.Errorf("%s is the record of %s, not of %.40q; pass the right one", c.recordPath, c.record.Name, name)
		}
	} else if c.host, err = c.program.host(name); err != nil && name == "" && c.sender.from != "" {
		// On a devnet, an operator's key has its validator's name.
		c.host, err = c.program.host(c.sender.from)
	}
	return err
}

// subject returns the validator's record as it is to be.
func (c *validatorChange) subject(ctx context.Context) (*provider.Founder, error) {
	if c.record != nil {
		return c.record, nil
	}
	return c.host.record(ctx)
}

// findOperator makes the operator's key the sender, unless --from has named one.
func (c *validatorChange) findOperator(operator chain.Address) (err error) {
	if c.sender.from == "" {
		if c.sender.from, err = c.Home.KeyName(operator); err != nil {
			return fmt.Errorf("this needs the operator's key, and %w; run it with --record where that key is (see `harbor validator record`)", err)
		}
	}
	sender, err := c.Home.Account(c.sender.from)
	if err == nil && sender != operator {
		return fmt.Errorf("%s is not the validator's operator, %v; pass that key to --from", c.sender.from, operator)
	}
	return err
}

func (p *program) registerCommand() *cobra.Command {
	var stake uint64
	command := &cobra.Command{
		Use:   "register [NAME]",
		Short: "Enter this validator on a running network",
		Long: `Enter this validator on a running network, with stake from its operator's account.
It may be in the set from the next block, so start it first, and let it catch up.`,
		Example: "  harbor validator register --stake 1000000",
	}
	command.Flags().Var(number{&stake, 1}, "stake", "what the operator delegates to it (default the stake in its record)")
	return p.changing(command, func(ctx context.Context, c *validatorChange) error {
		record, err := c.subject(ctx)
		if err != nil {
			return err
		}
		record.Stake = cmp.Or(stake, record.Stake)
		if err := cmp.Or(record.Check(), c.checkProof(record), c.findOperator(record.Operator)); err != nil {
			return err
		}
		if c.host != nil {
			if status, err := c.host.control().Status(ctx); err != nil || !status.Ready {
				p.Progress("This validator's nodes are not all at work, and it will miss blocks until they are. See `harbor validator run`.")
			}
		}
		return c.sender.send(ctx, chain.ProviderName, "Registered "+record.Name, provider.Register.With(record.Registration))
	})
}

func (c *validatorChange) checkProof(record *provider.Founder) error {
	profile, err := c.Home.Profile()
	if err == nil && record.Verify(profile.Network, record.Name, record.Operator) != nil {
		return errors.New("the record was not made for this network; run `harbor network join` on the validator's host, and then `harbor validator record`")
	}
	return err
}

func (p *program) updateCommand() *cobra.Command {
	var address, api, commission string
	command := &cobra.Command{
		Use:   "update [NAME]",
		Short: "Publish this validator's addresses and move its nodes to them, or set its commission",
		Long: `Publish this validator's addresses: the given ones, or else those in validator.toml.
Given ones are written to that file, and running nodes then move to them one at a time.

With --commission it sets the part of its stakers' rewards that the validator keeps. That needs only
the operator's key. A lower rate applies at once, and a higher one is reached by one point a day.`,
		Example: "  harbor validator update --address north.example.net:27000 --api north.example.net:27100\n  harbor validator update v1 --commission 5%",
	}
	command.Flags().StringVar(&address, "address", "", "the new `host:port` for peers")
	command.Flags().StringVar(&api, "api", "", "the new `host:port` of the API")
	command.Flags().StringVar(&commission, "commission", "", "the new commission, as a `percentage`")
	command.MarkFlagsMutuallyExclusive("commission", "address")
	command.MarkFlagsMutuallyExclusive("commission", "api")
	c := p.newChange(command, func(ctx context.Context, c *validatorChange) error {
		moving := address != "" || api != ""
		if moving {
			if err := c.move(address, api); err != nil {
				return err
			}
			if err := c.host.control().CheckMove(ctx, c.host.Config); err != nil {
				return err
			}
		}
		record, err := c.subject(ctx)
		if err != nil {
			return err
		}
		if err := c.findOperator(record.Operator); err != nil {
			return err
		}
		update := provider.Update.With(provider.Addresses{Validator: record.Name, Address: record.Address, API: record.API})
		if moving && c.sender.signOnly {
			return errors.New("with --sign-only nothing moves; edit validator.toml, and leave out --address and --api")
		}
		if err := c.sender.send(ctx, chain.ProviderName, "Published the addresses of "+record.Name, update); err != nil || !moving {
			if moving && !c.isRunning(ctx) {
				err = fmt.Errorf("%w. %s is not running; if the provider needs its vote, start it first, and then run this again", err, record.Name)
			}
			return err
		}
		// The nodes move only now, so that peers never dial an address that has yet to be published.
		if err := c.host.Save(c.host.Home); err != nil {
			return err
		}
		return c.roll(ctx, func(control supervisor.Control, ctx context.Context) error { return control.Roll(ctx) })
	})
	publish := command.RunE
	command.RunE = func(command *cobra.Command, args []string) error {
		if !command.Flags().Changed("commission") {
			return publish(command, args)
		}
		return c.setCommission(command.Context(), args, commission)
	}
	return command
}

// setCommission works from the validator's files where there are any, and otherwise from the provider's record.
func (c *validatorChange) setCommission(ctx context.Context, args []string, rate string) error {
	if err := c.locate(args); err == nil {
		record, err := c.subject(ctx)
		if err == nil {
			c.sender.validator, err = record.Name, c.findOperator(record.Operator)
		}
		if err != nil {
			return err
		}
	} else if c.recordPath != "" {
		return err
	} else {
		c.sender.validator = cmp.Or(optional(args), c.sender.validator)
		v, err := c.sender.identify(ctx)
		if err != nil {
			return err
		}
		c.sender.validator = v.Name
	}
	change, summary, err := c.commissionChange(ctx, c.sender.sending, c.sender.validator, rate)
	if err != nil {
		return err
	}
	return c.sender.send(ctx, chain.ProviderName, summary, change)
}

// move changes the addresses in the configuration, in memory.
func (c *validatorChange) move(address, api string) (err error) {
	if c.host == nil {
		return errors.New("--record publishes the record's own addresses; change them in validator.toml on the validator's host")
	}
	if address != "" {
		if c.host.Address, err = publishedEndpoint("--address", address); err != nil {
			return err
		}
	}
	if api != "" {
		// This undoes hideAPI. Where an API is published already, a listener of its own is the operator's choice, as behind a proxy.
		if c.host.API.IsZero() && c.host.APIListen.Host == "127.0.0.1" {
			c.host.APIListen = supervisor.Endpoint{}
		}
		if c.host.API, err = publishedEndpoint("--api", api); err != nil {
			return err
		}
	}
	if address != "" && !c.host.PeerListen.IsZero() {
		c.Progress("The nodes go on listening for peers at %v, as peer_listen says.", c.host.PeerListen)
	}
	if api != "" && !c.host.APIListen.IsZero() {
		c.Progress("The nodes go on serving the API at %v, as api_listen says.", c.host.APIListen)
	}
	return c.host.Check()
}

func (c *validatorChange) isRunning(ctx context.Context) bool {
	_, err := c.host.control().Nodes(ctx)
	return !errors.Is(err, supervisor.ErrNotRunning)
}

// roll restarts the nodes if they run. If they do not, they will read the files when they start.
func (c *validatorChange) roll(ctx context.Context, restart func(supervisor.Control, context.Context) error) error {
	if !c.isRunning(ctx) {
		return nil
	}
	c.Progress("Restarting the nodes of %s one at a time", c.host.Name)
	return restart(c.host.control(), ctx)
}
