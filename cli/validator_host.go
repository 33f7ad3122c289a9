package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"harbor/chain"
	"harbor/internal/child"
	"harbor/internal/console"
	"harbor/internal/devnet"
	"harbor/internal/home"
	"harbor/internal/provider"
	"harbor/internal/supervisor"
)

// A host is the files of a validator that runs on this machine.
type host struct {
	home.Home
	*supervisor.Config
}

func (h *host) control() supervisor.Control { return supervisor.Control{Home: h.Home} }

// host finds the home's own validator, or one of its devnet's. The name may be left out where there
// is only one. If there is none, the error is supervisor.ErrNoValidator.
func (p *program) host(name string) (*host, error) {
	config, err := supervisor.LoadConfig(p.Home)
	switch {
	case err == nil && (name == "" || name == config.Name):
		return &host{p.Home, config}, nil
	case err != nil && !errors.Is(err, supervisor.ErrNoValidator):
		return nil, err
	}
	var local []string
	if plan, err := devnet.Load(p.Home); err == nil {
		local = plan.Local(p.Home)
	}
	if name == "" && len(local) == 1 {
		name = local[0]
	}
	switch {
	case slices.Contains(local, name):
		found := &host{Home: devnet.ValidatorHome(p.Home, name)}
		found.Config, err = supervisor.LoadConfig(found.Home)
		return found, err
	case name == "" && len(local) > 0:
		return nil, fmt.Errorf("this devnet has several validators; name one, such as %s", local[0])
	case name == "":
		return nil, err
	}
	return nil, fmt.Errorf("%.40q does not run here: the home %s %w", name, p.Home, supervisor.ErrNoValidator)
}

// optional returns a command's one optional argument.
func optional(args []string) string { return append(args, "")[0] }

func (p *program) validatorHostCommands() []*cobra.Command {
	record := &cobra.Command{
		Use:     "record [NAME]",
		Short:   "Print this validator's public record, for an operator whose key is elsewhere",
		Example: "  harbor validator record > north.json",
		Args:    cobra.MaximumNArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			h, err := p.host(optional(args))
			if err != nil {
				return err
			}
			record, err := h.record(defaultStake)
			if err != nil {
				return err
			}
			p.JSON = true
			return p.Print(record, nil)
		},
	}
	return slices.Concat(
		[]*cobra.Command{p.validatorInitCommand(), p.validatorRunCommand(), record},
		p.validatorChangeCommands(), p.validatorControlCommands())
}

const (
	defaultStake = 1_000_000
	// apiPortOffset is how far the API's base port is from the peers' unless the operator says.
	apiPortOffset = 100
)

// initFlags are those of `validator init`.
type initFlags struct {
	address, api, operator, out string
	stake                       uint64
	privateAPI, autoApprove     bool
}

func (p *program) validatorInitCommand() *cobra.Command {
	flags := initFlags{stake: defaultStake}
	command := &cobra.Command{
		Use:   "init NAME",
		Short: "Make a validator's keys, configuration and public record",
		Long: `Make a validator's signing key and validator.toml in the home, and its public record.
The operator's key, which controls the validator and its stake, is made here under the validator's
name. To keep that key off this host, make it elsewhere and pass its address to --operator.`,
		Example: "  harbor validator init north --address north.example.org:26000",
		Args:    console.Arguments("NAME"),
		RunE:    func(_ *cobra.Command, args []string) error { return p.initValidator(args[0], flags) },
	}
	command.Flags().StringVar(&flags.address, "address", "", "the `host:port` at which peers reach this host, the first of 32 ports")
	command.Flags().StringVar(&flags.api, "api", "", "the `host:port` at which users reach its API, the first of 32 ports (default 100 above --address)")
	command.Flags().BoolVar(&flags.privateAPI, "private-api", false, "serve the API on loopback only, and do not publish it")
	command.Flags().StringVar(&flags.operator, "operator", "", "the `account` that controls the validator (default a key named NAME)")
	command.Flags().Var(number{&flags.stake, 1}, "stake", "the operator's own stake, for the record")
	command.Flags().BoolVar(&flags.autoApprove, "auto-approve", false, "approve every launch whose application is installed")
	command.Flags().StringVar(&flags.out, "out", "", "the `file` for the public record (default NAME.json in the home)")
	command.MarkFlagsMutuallyExclusive("api", "private-api")
	console.Require(command, "address")
	return command
}

func (p *program) initValidator(name string, flags initFlags) error {
	if _, err := os.Stat(supervisor.ConfigPath(p.Home)); err == nil {
		return fmt.Errorf("the home %s has a validator already; change it with `harbor validator update`, or use another --home", p.Home)
	}
	config, err := newValidatorConfig(name, flags)
	if err != nil {
		return err
	}
	var newOperator *chain.PrivateKey
	config.Operator, err = p.Home.Account(cmp.Or(flags.operator, name))
	if flags.operator == "" && errors.Is(err, fs.ErrNotExist) {
		newOperator = new(chain.NewPrivateKey())
		config.Operator, err = newOperator.Address(), nil
	}
	if err = cmp.Or(err, config.Check()); err != nil {
		return err
	}

	// The configuration comes last, so that a command which was cut short can be run again.
	if newOperator != nil {
		if err := p.Home.AddKey(name, *newOperator); err != nil {
			return err
		}
	}
	if _, err := supervisor.SigningKeys(p.Home); errors.Is(err, fs.ErrNotExist) {
		if err := supervisor.AddSigningKey(p.Home, chain.NewPrivateKey()); err != nil {
			return err
		}
	}
	record, err := (&host{p.Home, config}).record(flags.stake)
	if err != nil {
		return err
	}
	path := cmp.Or(flags.out, p.Home.Path(name+".json"))
	if err := home.WriteJSON(path, record); err != nil {
		return err
	}
	if err := config.Save(p.Home); err != nil {
		return err
	}
	result := map[string]any{"name": name, "operator": config.Operator, "key": record.Key, "record": path, "config": supervisor.ConfigPath(p.Home)}
	return p.Print(result, func(w io.Writer) {
		console.Row(w, "Validator", name)
		console.Row(w, "Operator", config.Operator)
		console.Row(w, "Public record", path)
		console.Row(w, "Configuration", supervisor.ConfigPath(p.Home))
		fmt.Fprintln(w, "\nTo found a network, give the record to whoever runs `harbor network init`.")
		fmt.Fprintln(w, "To enter a running one: `harbor network join`, `harbor validator run`, `harbor validator register`.")
	})
}

func newValidatorConfig(name string, flags initFlags) (config *supervisor.Config, err error) {
	if err := chain.CheckName(name); err != nil {
		return nil, fmt.Errorf("the validator's %w", err)
	}
	config = &supervisor.Config{Name: name, AutoApprove: flags.autoApprove, Data: supervisor.DefaultData}
	if config.Address, err = publishedEndpoint("--address", flags.address); err != nil {
		return nil, err
	}
	nearby := net.JoinHostPort(config.Address.Host, strconv.Itoa(int(config.Address.Port)+apiPortOffset))
	if config.API, err = publishedEndpoint("--api", cmp.Or(flags.api, nearby)); err != nil {
		return nil, err
	}
	if flags.privateAPI {
		config.API, config.APIListen = supervisor.Endpoint{}, supervisor.Endpoint{Host: "127.0.0.1", Port: config.API.Port}
	}
	return config, nil
}

func publishedEndpoint(flag, text string) (supervisor.Endpoint, error) {
	if err := provider.CheckAddress(text); err != nil {
		return supervisor.Endpoint{}, fmt.Errorf("%s: %w", flag, err)
	}
	return supervisor.ParseEndpoint(text)
}

// record returns what the provider is to know of the validator. Its key's proof names the home's
// network, or none while the home has none, as a founder's must.
func (h *host) record(stake uint64) (*provider.Founder, error) {
	keys, err := supervisor.SigningKeys(h.Home)
	if err != nil {
		return nil, err
	}
	record := provider.NewFounder(h.Name, h.Operator, keys[0], h.Address.String(), h.API.String(), stake)
	if h.HasNetwork() {
		profile, err := h.Profile()
		if err != nil {
			return nil, err
		}
		record.SigningKey = provider.ProveKey(keys[0], profile.Network, h.Name, h.Operator)
	}
	return &record, nil
}

func readRecord(path string) (*provider.Founder, error) {
	record, err := home.ReadJSON[provider.Founder](path)
	if err == nil {
		err = record.Check()
	}
	if err != nil {
		return nil, fmt.Errorf("%s is not a validator's public record (%w); `harbor validator record` prints one", path, err)
	}
	return record, nil
}

func (p *program) validatorRunCommand() *cobra.Command {
	var supervised bool
	command := &cobra.Command{
		Use:   "run [NAME]",
		Short: "Run all of this validator's ledgers",
		Long: `Run a node for the provider and for every consumer, each in its own process, until interrupted.
It starts the nodes of new ledgers, restarts those that crash, and relays between them.`,
		Example: "  harbor validator run",
		Args:    cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			ctx, cancel := context.WithCancel(command.Context())
			defer cancel()
			var held bool
			if supervised {
				parent, err := child.Parent()
				if err == nil {
					err = parent.Receive(&held)
				}
				if err != nil {
					return err
				}
				go func() {
					_ = parent.Receive(new(struct{})) // Nothing more comes but the link's end.
					cancel()
				}()
			}
			return p.runValidator(ctx, optional(args), held)
		},
	}
	supervisedFlag(command, &supervised)
	return command
}

func (p *program) runValidator(ctx context.Context, name string, held bool) error {
	h, err := p.host(name)
	if err != nil {
		return err
	}
	log, err := p.logger()
	if err != nil {
		return err
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	return supervisor.Run(ctx, supervisor.Options{
		Home: h.Home, Program: self, Applications: p.build().Applications, Held: held,
		Log: log.With("validator", h.Name), Output: os.Stderr, JSON: p.JSON,
	})
}
