package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"harbor/chain"
	"harbor/client"
	"harbor/internal/crosschain/provider"
	"harbor/internal/host/console"
	"harbor/light"
)

// penaltyWithin is how long the provider gets to act on evidence that a node has taken.
const penaltyWithin = 30 * time.Second

// A verdict is what came of evidence.
type verdict struct {
	// Status is "accepted", or "duplicate" if the evidence changed nothing.
	Status    string           `json:"status"`
	Validator string           `json:"validator"`
	Penalty   provider.Penalty `json:"penalty"`
}

func (p *program) evidenceCommand() *cobra.Command {
	return console.Group("evidence", "Report a validator that signed two conflicting votes", &cobra.Command{
		Use:   "submit FILE",
		Short: "Hand evidence of double-signing to the provider",
		Long: `Check evidence of double-signing on any ledger, hand it to the provider, and wait for the ban.
It needs no key and pays no fee. FILE is JSON, or - for standard input. Evidence against a
validator that is already punished raises its slash if the stake was over a tenth larger.
Otherwise it changes nothing, and is no error.`,
		Example: "  harbor evidence submit evidence.json",
		Args:    console.Arguments("FILE"),
		RunE: func(command *cobra.Command, args []string) error {
			text, err := p.readDocument(args[0])
			if err != nil {
				return err
			}
			evidence, err := decodeExactly[chain.Evidence](text)
			if err != nil {
				return fmt.Errorf("%s is not evidence (%w); it needs ledger_id, first, second and anchor", args[0], err)
			}
			v, err := p.submitEvidence(command.Context(), evidence)
			if err != nil {
				return err
			}
			outcome := "The evidence is accepted, and " + v.Validator + " is banned"
			if v.Status == "duplicate" {
				outcome = "The evidence changes nothing, since " + v.Validator + " is already punished"
			} else if len(v.Penalty.RaisedFrom) > 0 {
				outcome = "The evidence is accepted, and the slash of " + v.Validator + " is raised"
			}
			return p.Printf(v, "%s.\nPenalty: %s", outcome, describePenalty(v.Penalty))
		},
	})
}

func (p *program) submitEvidence(ctx context.Context, evidence *chain.Evidence) (*verdict, error) {
	ledger, err := p.ledger(ctx, chain.ProviderName)
	if err != nil {
		return nil, err
	}
	charge, err := proveCharge(ctx, ledger, evidence)
	if err != nil {
		return nil, fmt.Errorf("the evidence is refused: %w; submit it as it was written", err)
	}
	v := &verdict{Status: "duplicate", Validator: charge.Offender.Name}
	// isPunished is true once the penalty is one that this evidence could not raise.
	isPunished := func(ctx context.Context) (bool, error) {
		offender, err := p.validatorRecord(ctx, v.Validator)
		i := slices.IndexFunc(offender.Penalties, func(one provider.Penalty) bool { return one.Offence == provider.OffenceDoubleSign })
		if i < 0 {
			return false, err
		}
		v.Penalty = offender.Penalties[i]
		isAsHeavy := v.Penalty.Stake > charge.Offender.Power || v.Penalty.Stake == charge.Offender.Power && v.Penalty.ProviderHeight <= charge.ProviderHeight
		isGraver := v.Penalty.GraverStake > 0 && charge.Offender.Power >= v.Penalty.GraverStake
		return isAsHeavy || ledger.Seen() > v.Penalty.SlashHeight && !isGraver, nil
	}
	if punished, err := isPunished(ctx); punished || err != nil {
		return v, err
	}

	redundant, err := ledger.Deliver(ctx, &chain.Delivery{Evidence: evidence})
	if err != nil {
		return nil, fmt.Errorf("the evidence was not taken: %w", err)
	}
	if !redundant {
		v.Status = "accepted"
	}
	patient, cancel := context.WithTimeout(ctx, penaltyWithin)
	defer cancel()
	err = poll(patient, func() (bool, error) { return isPunished(patient) })
	if errors.Is(err, context.DeadlineExceeded) {
		return nil, fmt.Errorf("a node took the evidence, but %s has no penalty after %v; see `harbor status`, and submit it again", v.Validator, penaltyWithin)
	}
	return v, err
}

// proveCharge checks evidence here first. The provider turns away repeats unchecked, so it would
// call a forgery against a punished validator a duplicate.
func proveCharge(ctx context.Context, ledger *client.Ledger, evidence *chain.Evidence) (*light.Charge, error) {
	scene, err := client.Query(ctx, ledger, provider.LedgerQuery, provider.LedgerRequest{ID: evidence.Ledger})
	if err != nil {
		return nil, err
	}
	domain := chain.Domain{Network: ledger.Domain().Network, Ledger: evidence.Ledger}
	charge, err := light.ReadEvidence(domain, scene.Value.LaunchHeight, evidence, func(providerHeight uint64) (*chain.Set, error) {
		header, err := ledger.Header(ctx, max(providerHeight, 1))
		switch {
		case err != nil:
			return nil, err
		case providerHeight == 0:
			return header.Signers, nil
		}
		return ledger.NextSigners(ctx, header)
	})
	if err != nil {
		return nil, err
	}
	return charge, charge.Verify()
}
