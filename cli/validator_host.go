package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/host/devnet"
	"harbor/internal/host/home"
	"harbor/internal/host/remotesigner"
	"harbor/internal/host/supervisor"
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

func (p *program) validatorHostCommands() []*cobra.Command {
	record := &cobra.Command{
		Use:     "record [NAME]",
		Short:   "Print this validator's public record, for an operator whose key is elsewhere",
		Example: "  harbor validator record > north.json",
		Args:    cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			h, err := p.host(optional(args))
			if err != nil {
				return err
			}
			record, err := h.printedRecord(command.Context())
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

func publishedEndpoint(flag, text string) (supervisor.Endpoint, error) {
	if err := cmp.Or(provider.CheckAddress(text), provider.CheckHosts(text)); err != nil {
		return supervisor.Endpoint{}, fmt.Errorf("%s: %w", flag, err)
	}
	return supervisor.ParseEndpoint(text)
}

// record returns what the provider is to know of the validator. Its key's proof names the home's
// network, or none while the home has none, as a founder's must.
func (h *host) record(ctx context.Context) (*provider.Founder, error) {
	holder, err := h.keyHolder()
	if err != nil {
		return nil, err
	}
	claim := remotesigner.Claim{Validator: h.Name, Operator: h.Operator}
	if h.HasNetwork() {
		profile, err := h.Profile()
		if err != nil {
			return nil, err
		}
		claim.Network = profile.Network
	}
	key, err := holder.Prove(ctx, claim)
	if err != nil {
		return nil, err
	}
	return &provider.Founder{Operator: h.Operator, Registration: provider.Registration{
		Name: h.Name, SigningKey: *key, Address: h.Address.String(), API: h.API.String(), Stake: cmp.Or(h.Stake, defaultStake),
	}}, nil
}

// A printedRecord also names the validator's other signing key, which it has only from a rotation.
type printedRecord struct {
	provider.Founder
	PreviousKey chain.PublicKey `json:"previous_key,omitzero"`
}

func (h *host) printedRecord(ctx context.Context) (*printedRecord, error) {
	record, err := h.record(ctx)
	if err != nil {
		return nil, err
	}
	printed := &printedRecord{Founder: *record}
	keys, err := h.keys(ctx)
	if len(keys) > 1 {
		printed.PreviousKey = keys[1]
	}
	return printed, err
}

func readRecord(path string) (*provider.Founder, error) {
	record, err := home.ReadJSON[provider.Founder](path)
	if err == nil {
		err = cmp.Or(record.Check(), provider.CheckHosts(record.Address, record.API))
	}
	if err != nil {
		return nil, fmt.Errorf("%s is not a validator's public record (%w); `harbor validator record` prints one", path, err)
	}
	return record, nil
}
