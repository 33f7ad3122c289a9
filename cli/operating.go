package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"harbor/internal/crosschain/provider"
)

// An operating is a sending in a validator's name, signed by its operator.
type operating struct {
	*sending
	validator string
}

func (p *program) operating(command *cobra.Command) *operating {
	o := &operating{sending: p.sending(command)}
	command.Flags().StringVar(&o.validator, "validator", "", "the validator's `name` (default the one that --from operates)")
	return o
}

// identify returns the validator that acts. Either of --from and --validator implies the other. With neither, it is the home's own.
func (o *operating) identify(ctx context.Context) (provider.Validator, error) {
	if own, err := o.p.host(""); err == nil && o.validator == "" && o.from == "" {
		o.validator = own.Name
	}
	if o.validator != "" {
		v, err := o.p.validatorRecord(ctx, o.validator)
		o.from = cmp.Or(o.from, v.Operator.String())
		return v.Validator, err
	}
	key, err := o.key()
	if err != nil {
		return provider.Validator{}, err
	}
	all, err := o.p.validatorRecords(ctx)
	if err != nil {
		return provider.Validator{}, err
	}
	switch own := slices.DeleteFunc(all, func(v provider.Validator) bool { return v.Operator != key.Address() }); len(own) {
	case 0:
		return provider.Validator{}, fmt.Errorf("%s operates no validator; pass an operator's key with --from", o.from)
	case 1:
		return own[0], nil
	default:
		return provider.Validator{}, fmt.Errorf("%s operates %d validators; name one with --validator", o.from, len(own))
	}
}
