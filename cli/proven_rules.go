package cli

import (
	"context"
	"fmt"

	"harbor/apps/payments"
	"harbor/chain"
	"harbor/client"
)

// checkRulesHave refuses a feature of ProvenRules, named in the plural, if a ledger is not yet on those.
func (p *program) checkRulesHave(ctx context.Context, name, feature string) error {
	ledger, err := p.ledger(ctx, name)
	if err != nil {
		return err
	}
	return checkRulesOf(ctx, ledger, feature)
}

func needsProvenRules(operation chain.Operation) bool {
	common := payments.Application.Operation(operation.Kind)
	return common != nil && common.FirstRules() == chain.ProvenRules
}

func checkRulesOf(ctx context.Context, ledger *client.Ledger, feature string) error {
	status, err := ledger.Status(ctx)
	if err == nil && status.Rules < chain.ProvenRules {
		err = fmt.Errorf("%s need version %d of Harbor's rules, and %s is on %d; it moves once a quorum of its validators has upgraded",
			feature, chain.ProvenRules, ledger.Name(), status.Rules)
	}
	return err
}

// checkRules asks the provider, since a new ledger starts on its rules.
func (l *launch) checkRules(ctx context.Context) error {
	var feature string
	switch {
	case l.module != nil:
		feature = "modules"
	case l.gap != 0:
		feature = "quick blocks"
	case *l.funding.issue.issuer != "":
		feature = "issuers"
	}
	if feature == "" || l.signOnly {
		return nil
	}
	return l.p.checkRulesHave(ctx, chain.ProviderName, feature)
}
