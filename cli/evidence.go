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
	// Status is "accepted", or "duplicate" if the evidence cost nobody anything.
	Status    string           `json:"status"`
	Validator string           `json:"validator"`
	Penalty   provider.Penalty `json:"penalty"`
	raised    bool
}

func (p *program) evidenceCommand() *cobra.Command {
	return console.Group("evidence", "Report a validator that signed two conflicting votes", &cobra.Command{
		Use:   "submit FILE",
		Short: "Hand evidence of double-signing to the provider",
		Long: `Check evidence of double-signing on any ledger, hand it to the provider, and wait for the ban.
It needs no key and pays no fee. FILE is JSON, or - for standard input. The ledger may be retired.
Evidence against a validator that is already punished raises its slash if some holder had more
stake at this offence than at any proven before. Otherwise it changes nothing, and is no error.`,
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
			} else if v.raised {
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
	if _, unserved := errors.AsType[*client.NodeError](err); unserved {
		return nil, fmt.Errorf("the evidence cannot be checked: %w", err)
	} else if err != nil {
		return nil, fmt.Errorf("the evidence is refused: %w; submit it as it was written", err)
	}
	v := &verdict{Status: "duplicate", Validator: charge.Offender.Name}
	accusation := provider.Accusation{Validator: v.Validator, ProviderHeight: charge.ProviderHeight, Stake: charge.Offender.Power}
	// isAnswered also brings v.Penalty up to date.
	isAnswered := func(ctx context.Context) (bool, error) {
		duplicate, err := client.Query(ctx, ledger, provider.DuplicateQuery, accusation)
		if err != nil {
			return false, err
		}
		offender, err := p.validatorRecord(ctx, v.Validator)
		i := slices.IndexFunc(offender.Penalties, func(one provider.Penalty) bool { return one.Offence == provider.OffenceDoubleSign })
		if i < 0 {
			return false, err
		}
		v.Penalty = offender.Penalties[i]
		return duplicate.Value, nil
	}
	if answered, err := isAnswered(ctx); answered || err != nil {
		return v, err
	}

	before := v.Penalty
	redundant, err := ledger.Deliver(ctx, &chain.Delivery{Evidence: evidence})
	if anchor := evidence.Anchor; err != nil && anchor != nil && anchor.Header.ProviderHeight < charge.ProviderHeight {
		// The header before the votes has older signers, by as long as a halt lasted, and so ages first.
		if anchored, lack := p.anchorAtOwnHeight(ctx, *evidence); lack != nil {
			err = fmt.Errorf("%w; the header of height %d could serve as a newer anchor, but: %w", err, charge.Height, lack)
		} else {
			redundant, err = ledger.Deliver(ctx, &chain.Delivery{Evidence: anchored})
		}
	}
	if err != nil {
		return nil, fmt.Errorf("the evidence was not taken: %w", err)
	}
	patient, cancel := context.WithTimeout(ctx, penaltyWithin)
	defer cancel()
	var recorded bool
	err = poll(patient, func() (bool, error) {
		answered, err := isAnswered(patient)
		recorded, v.raised = recorded || answered, before.Number > 0 && v.Penalty.Stake > before.Stake
		// Only the sweep shows whether a further height costs anyone more.
		return recorded && (before.Number == 0 || v.raised || v.Penalty.Settled), err
	})
	if timedOut := errors.Is(err, context.DeadlineExceeded); timedOut && !recorded {
		return nil, fmt.Errorf("a node took the evidence, but no penalty of %s records it after %v; see `harbor status`, and submit it again", v.Validator, penaltyWithin)
	} else if timedOut {
		err = nil
	}
	if !redundant && (before.Number == 0 || v.raised || !v.Penalty.Settled) {
		v.Status = "accepted"
	}
	return v, err
}

// anchorAtOwnHeight returns evidence with the header of its votes' height, from the ledger of the offence.
func (p *program) anchorAtOwnHeight(ctx context.Context, evidence chain.Evidence) (*chain.Evidence, error) {
	scene, err := p.ledger(ctx, byID(evidence.Ledger))
	if err != nil {
		return nil, err
	}
	header, err := scene.Header(ctx, evidence.First.Height)
	if err != nil {
		return nil, err
	}
	evidence.Anchor = &header.CertifiedHeader
	return &evidence, nil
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
