package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"harbor/app"
	"harbor/app/schema"
	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/crosschain/provider/votes"
	"harbor/internal/host/console"
	"harbor/internal/storage/state"
)

// chooseModule finds the module of a launch, if it has one: that of --module, or else that of the ledger in --state.
func (l *launch) chooseModule(ctx context.Context) (err error) {
	if l.modulePath != "" {
		l.module, err = l.p.readModule(ctx, l.modulePath)
	} else if l.funding.predecessor != "" {
		l.module, err = l.inheritedModule(ctx)
	}
	switch {
	case err != nil:
		return err
	case l.module == nil && *l.application == "":
		return errors.New("say what the ledger runs: --module with a file of `harbor app build`, or --app with payments, items or lending")
	case l.module == nil:
		return nil
	}
	*l.application, *l.version = l.module.application.Name, uint64(l.module.application.Version)
	return nil
}

// inheritedModule fetches the module of the exported ledger from the validators, since its builder may be gone.
func (l *launch) inheritedModule(ctx context.Context) (*moduleFile, error) {
	file, err := readExport(l.funding.predecessor)
	if err != nil || !l.p.isOfThisNetwork(file) {
		return nil, nil //nolint:nilerr // Building the first state says what is wrong with the file.
	}
	exported, err := l.p.ledgerDetail(ctx, byID(file.LedgerID))
	module, isModule := exported.Module()
	isSame := (*l.application == "" || *l.application == exported.Terms.Application) && (*l.version == 0 || *l.version == uint64(module.Version))
	if err != nil || !isModule || !isSame {
		return nil, err
	}
	validators, err := l.p.ledger(ctx, chain.ProviderName)
	if err != nil {
		return nil, err
	}
	l.p.Progress("It runs the module of %s: version %d of %s.", exported.Name, module.Version, exported.Terms.Application)
	return l.p.fetchModule(ctx, validators, module.Hash)
}

// code returns the application that the launch names.
func (l *launch) code() (*app.Application, error) {
	if l.module != nil {
		return l.module.application, nil
	}
	return l.p.application(*l.application)
}

// readSettings replaces the @FILE of --init with its text.
func (f *funding) readSettings() error {
	path, isFile := strings.CutPrefix(f.settings, "@")
	if !isFile {
		if f.settings != "" && !json.Valid([]byte(f.settings)) {
			return errors.New("it is not JSON; put it in single quotes, or for a file write @ before its name")
		}
		return nil
	}
	text, err := f.p.readDocument(path)
	if err != nil {
		return err
	}
	// Init would take that for no settings, and it never runs again.
	if len(bytes.TrimSpace(text)) == 0 {
		return fmt.Errorf("%s is empty; to launch without settings, leave the flag out", path)
	}
	if err := json.Unmarshal(text, new(json.RawMessage)); err != nil {
		return fmt.Errorf("%s is not JSON: %w", path, err)
	}
	f.settings = string(text)
	return nil
}

// initialize runs the application's Init on a first state. One from --state has been through that already.
func (f *funding) initialize(tree *state.Tree, application *app.Application, version uint32, launcher chain.Address) error {
	if f.predecessor != "" {
		return nil
	}
	if err := schema.CheckDistinct([]byte(f.settings), func(name string) string { return name }); err != nil {
		return fmt.Errorf("--init: %w", err)
	}
	draft := tree.Draft()
	defer draft.Discard()
	if err := application.Initialize(draft, version, launcher, []byte(f.settings)); err != nil {
		return fmt.Errorf("%s refuses to start with this --init (%s): %w", application.Name, app.FailureCode(err), err)
	}
	draft.Commit()
	return nil
}

// proposeUpgrade is `consumer upgrade --module`. It can be run again, since the same proposal keeps its number.
func (s *sending) proposeUpgrade(ctx context.Context, name, path string) error {
	p := s.p
	record, err := p.ledgerRecord(ctx, name)
	if err != nil {
		return err
	}
	if err := p.checkRulesHave(ctx, chain.ProviderName, "modules"); err != nil {
		return err
	}
	module, err := p.readModule(ctx, path)
	if err != nil {
		return err
	}
	switch a, terms := module.application, record.Terms; {
	case a.Name != terms.Application:
		return fmt.Errorf("%s holds the application %s, and %s runs %s; an upgrade keeps the application's Name", path, a.Name, record.Name, terms.Application)
	case a.Version <= terms.Version:
		return fmt.Errorf("%s is version %d, and %s runs version %d; raise the application's Version, and build it again", path, a.Version, record.Name, terms.Version)
	}
	receipt, err := s.submit(ctx, chain.ProviderName, provider.ProposeUpgrade.With(provider.Upgrade{Ledger: record.ID, Module: module.record()}))
	if receipt == nil {
		return err
	}
	validators, err := p.ledger(ctx, chain.ProviderName)
	if err == nil {
		err = validators.PutModule(ctx, module.code)
	}
	if err != nil {
		return fmt.Errorf("the upgrade is proposed, but no validator took its module (%w); run the same command again", err)
	}
	summary := fmt.Sprintf("Proposed version %d of %s", module.application.Version, record.Name)
	if detail, err := p.ledgerDetail(ctx, byID(record.ID)); err == nil && detail.Proposal != nil {
		summary += fmt.Sprintf(". Validators vote for it with `%s`", voteForProposal(&detail))
	}
	return p.printReceipt(receipt, summary)
}

func voteForProposal(l *provider.LedgerDetail) string {
	return "harbor " + describeMotion(votes.ForProposal(l.ID, l.Proposal.Number), []provider.Ledger{l.Ledger})
}

// checkProposal is a validator's check before it votes for an upgrade. The provider answers a vote for any but the open proposal.
func (p *program) checkProposal(ctx context.Context, id chain.LedgerID, number uint64) error {
	detail, err := p.ledgerDetail(ctx, byID(id))
	if err != nil || detail.Proposal == nil || detail.Proposal.Number != number {
		return err
	}
	// On older rules the ledger would take the new version, pass over its module, and stop.
	if len(detail.Modules) == 0 {
		if err := p.checkRulesHave(ctx, byID(id), "modules"); err != nil {
			return err
		}
	}
	if err := p.tryModule(ctx, detail.Terms.Application, detail.Proposal.Module); err != nil {
		return fmt.Errorf("proposal %d of %s cannot be approved: %w", number, detail.Name, err)
	}
	return nil
}

func (p *program) setOwnerCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "set-owner NAME",
		Short:   "Give a ledger that you own to another account",
		Long:    "Give a ledger that you own to another account. Only the owner can propose its upgrades, and only the new owner can give it back.",
		Example: "  harbor consumer set-owner game --to treasury --from studio",
		Args:    console.Arguments("NAME"),
	}
	s, to := p.sending(command), requiredFlag(command, "to", "the `account` that is to own the ledger")
	command.RunE = func(command *cobra.Command, args []string) error {
		owner, err := p.Home.Account(*to)
		if err != nil {
			return fmt.Errorf("--to: %w", err)
		}
		record, err := p.ledgerRecord(command.Context(), args[0])
		if err != nil {
			return err
		}
		summary := fmt.Sprintf("%v now owns %s", owner, record.Name)
		return s.send(command.Context(), chain.ProviderName, summary, provider.SetOwner.With(provider.NewOwner{Ledger: record.ID, Owner: owner}))
	}
	return command
}

// describeCode writes the rows of `consumer show` about a ledger's owner and modules.
func describeCode(w io.Writer, l *provider.LedgerDetail) {
	describe := func(m chain.Module) string { return fmt.Sprintf("%v (%s bytes)", m.Hash, console.Amount(m.Bytes)) }
	if module, found := l.Module(); found {
		console.Row(w, "Module", describe(module))
	}
	if !l.Owner.IsZero() {
		console.Row(w, "Owner", l.Owner)
	}
	if l.Proposal != nil {
		console.Row(w, "Proposed upgrade", fmt.Sprintf("version %d, %s", l.Proposal.Version, describe(l.Proposal.Module)))
		console.Row(w, "To vote for it", voteForProposal(l))
	}
}
