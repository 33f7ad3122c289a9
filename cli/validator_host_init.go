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
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/host/console"
	"harbor/internal/host/home"
	"harbor/internal/host/remotesigner"
	"harbor/internal/host/signingkeys"
	"harbor/internal/host/supervisor"
)

// initFlags are those of `validator init`.
type initFlags struct {
	address, api, operator, out, signer string
	stake                               uint64
	privateAPI, autoApprove             bool
	approveModules                      bool
}

func (p *program) validatorInitCommand() *cobra.Command {
	flags := initFlags{stake: defaultStake}
	command := &cobra.Command{
		Use:   "init NAME",
		Short: "Make a validator's keys, configuration and public record",
		Long: `Make a validator's signing key and validator.toml in the home, and its public record.
The operator's key, which controls the validator and its stake, is made here under the validator's
name, and is encrypted as by ` + "`harbor keys new`" + `. To keep that key off this host, make it elsewhere
and pass its address to --operator. Every further host of the validator needs --operator and --signer.`,
		Example: "  harbor validator init north --address north.example.org:26000",
		Args:    console.Arguments("NAME"),
		RunE:    func(c *cobra.Command, args []string) error { return p.initValidator(c.Context(), args[0], flags) },
	}
	command.Flags().StringVar(&flags.address, "address", "", "the `host:port` at which peers reach this host, the first of 32 ports")
	command.Flags().StringVar(&flags.api, "api", "", "the `host:port` at which users reach its API, the first of 32 ports (default 100 above --address)")
	command.Flags().BoolVar(&flags.privateAPI, "private-api", false, "serve the API on loopback only, and do not publish it")
	command.Flags().StringVar(&flags.operator, "operator", "", "the `account` that controls the validator (default a key named NAME)")
	command.Flags().Var(number{&flags.stake, 1}, "stake", "the operator's own stake, for the record")
	command.Flags().BoolVar(&flags.autoApprove, "auto-approve", false, "approve every launch whose application is installed")
	command.Flags().BoolVar(&flags.approveModules, "approve-modules", false, "approve every launch of a module, and every upgrade that its owner proposes")
	command.Flags().StringVar(&flags.out, "out", "", "the `file` for the public record (default NAME.json in the home)")
	command.Flags().StringVar(&flags.signer, "signer", "", "sign through the remote signer at this `ID@host:port`, and make no signing key or record")
	command.MarkFlagsMutuallyExclusive("signer", "out")
	command.MarkFlagsMutuallyExclusive("signer", "stake")
	command.MarkFlagsMutuallyExclusive("api", "private-api")
	console.Require(command, "address")
	return command
}

func (p *program) initValidator(ctx context.Context, name string, flags initFlags) error {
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

	if newOperator == nil && flags.api == "" && !flags.privateAPI && p.keepsAPIPrivate(ctx, config) {
		p.Progress("%s publishes no API, so this host's is private too. To publish one, set api and clear api_listen in validator.toml.", name)
		hideAPI(config)
	}

	// The configuration comes last, so that a command which was cut short can be run again.
	if newOperator != nil {
		if err := p.storeKey(name, *newOperator); err != nil {
			return err
		}
	}
	if config.Signer != "" {
		return p.useSigner(&host{p.Home, config})
	}
	if _, err := signingkeys.Read(p.Home); errors.Is(err, fs.ErrNotExist) {
		if err := signingkeys.AddFirst(p.Home, chain.NewPrivateKey()); err != nil {
			return err
		}
	}
	record, err := (&host{p.Home, config}).record(ctx)
	if err != nil {
		return err
	}
	path := cmp.Or(flags.out, p.Home.Path(name+".json"))
	// The check comes after the keys are made, since the path may be that of one.
	if err := home.CheckOutput(path, "a validator's public record", func(old *provider.Founder) bool { return old.Check() == nil }); err != nil {
		return err
	}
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
	config = &supervisor.Config{Name: name, AutoApprove: flags.autoApprove, ApproveModules: flags.approveModules, Data: supervisor.DefaultData}
	config.Signer = remotesigner.Address(flags.signer)
	if flags.stake != defaultStake {
		config.Stake = flags.stake
	}
	if config.Address, err = publishedEndpoint("--address", flags.address); err != nil {
		return nil, err
	}
	nearby := net.JoinHostPort(config.Address.Host, strconv.Itoa(int(config.Address.Port)+apiPortOffset))
	if config.API, err = publishedEndpoint("--api", cmp.Or(flags.api, nearby)); err != nil {
		return nil, err
	}
	if flags.privateAPI {
		hideAPI(config)
	}
	return config, nil
}

func hideAPI(config *supervisor.Config) {
	config.API, config.APIListen = supervisor.Endpoint{}, supervisor.Endpoint{Host: "127.0.0.1", Port: config.API.Port}
}

// recordWithin bounds the wait of `validator init`, which must work without a network too.
const recordWithin = 10 * time.Second

// keepsAPIPrivate reports whether this is a new host for a registered validator that publishes no API.
func (p *program) keepsAPIPrivate(ctx context.Context, config *supervisor.Config) bool {
	if !p.Home.HasNetwork() {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, recordWithin)
	defer cancel()
	registered, err := p.validatorRecord(ctx, config.Name)
	if err != nil && !errors.Is(err, app.ErrNotFound) {
		p.Progress("The provider cannot be asked whether %s keeps its API private. This host's will be published, unless you change validator.toml.", config.Name)
	}
	return err == nil && registered.Operator == config.Operator && registered.API == ""
}
