package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"harbor/api"
	"harbor/app"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/crosschain/provider"
	"harbor/internal/host/console"
	"harbor/internal/sleep"
)

const handOverRetry = 3 * time.Second

// A launch is one run of `consumer launch`.
type launch struct {
	*sending
	funding     *funding
	application *string
	modulePath  string
	// module is nil for a native application.
	module  *moduleFile
	version *uint64
	fee     *uint64
	deposit *uint64
	state   stateFlags
	gap     chain.Duration
	wait    time.Duration
}

func (p *program) launchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "launch NAME",
		Short: "Start a new ledger on the provider's validators",
		Long: `Start a new ledger: build its first state, ask the validators to approve it, hand them the
state, and wait until the ledger takes transactions. Its funds are its own, and cost
nothing on the provider. If the command is cut short, run it again: it carries on.

A successor has its predecessor's module, fee, state price and state limit, unless flags name others.`,
		Example: `  harbor consumer launch game --module game.wasm --init @settings.json --from studio --fund studio=1000
  harbor consumer launch mint --app payments --from alice --fund alice=1000 --fund bob=500
  harbor consumer launch airdrop --app payments --from alice --fund-file accounts.csv
  harbor consumer launch credit --app lending --from alice --fund alice=1000 --interest-rate 8%
  harbor consumer launch quill2 --app payments --from alice --state quill.state`,
		Args: console.Arguments("NAME"),
	}
	l := &launch{
		sending: p.sending(command), funding: p.funding(command),
		application: command.Flags().String("app", "", "a native `application`: payments, items, lending or one that validators have installed"),
		version:     numberFlag(command, "version", "the application's version (default that of the ledger in --state, or else the newest in this program)"),
		fee:         numberFlag(command, "fee", "what each transaction on the new ledger pays (default 1, or 0 on a devnet, or a predecessor's)"),
		state:       newStateFlags(command, " (default the fee, or 0 on a devnet, or a predecessor's)"),
		deposit:     numberFlag(command, "deposit", "funds to hold while the launch waits, to outbid another for its name or place"),
	}
	command.Flags().StringVar(&l.modulePath, "module", "", "the application as a `file` of harbor app build, which no validator has to install")
	command.MarkFlagsMutuallyExclusive("module", "app")
	command.MarkFlagsMutuallyExclusive("module", "version")
	console.BlockGapFlag(command, &l.gap, "the ledger")
	command.Flags().DurationVar(&l.wait, "wait", time.Minute, "how long to wait for approval and the first block; with 0, do not wait")
	command.RunE = func(command *cobra.Command, args []string) error { return l.run(command.Context(), args[0]) }
	return command
}

func (l *launch) run(ctx context.Context, name string) error {
	request, firstState, err := l.prepare(ctx, name)
	if err != nil {
		return err
	}
	if err := l.setPrices(ctx, &request); err != nil {
		return err
	}
	receipt, record, err := l.enter(ctx, request)
	if err != nil || l.signOnly {
		return err
	}
	if l.module != nil {
		l.p.Progress("Handing the validators its module (%s bytes).", console.Amount(request.Module.Bytes))
		if err := l.offer(ctx, func(to *client.Ledger) error { return to.PutModule(ctx, l.module.code) }); err != nil {
			return fmt.Errorf("the launch of %s is entered, but no validator took its module (%w); run the same command again", name, err)
		}
	}
	if isOversized(request.FirstStateBytes) && record.ApprovedPower <= record.SetPower/3 {
		if err := l.leaveToApprovers(&record, firstState); err != nil {
			return err
		}
	} else if err := l.handOver(ctx, request.FirstState, firstState); err != nil {
		return fmt.Errorf("the launch of %s is entered, but no validator took its first state (%w); run the same command again", name, err)
	}
	summary := fmt.Sprintf("The launch of %s awaits approval; see `harbor consumer show %[1]s`", name)
	if l.wait > 0 {
		if err := l.await(ctx, &record); err != nil {
			return err
		}
		summary = fmt.Sprintf("Launched %s, which runs %s and takes transactions", name, request.Terms.Application)
	}
	if receipt == nil {
		return l.p.Printf(record, "%s.", summary)
	}
	return l.p.printReceipt(receipt, summary)
}

// prepare checks the flags, and builds the first state's file.
func (l *launch) prepare(ctx context.Context, name string) (request provider.NewLedger, firstState *io.SectionReader, err error) {
	key, err := l.key()
	if err != nil {
		return request, nil, err
	}
	if err := l.funding.readSettings(); err != nil {
		return request, nil, fmt.Errorf("--init: %w", err)
	}
	if err := l.chooseModule(ctx); err != nil {
		return request, nil, err
	}
	if err := l.checkRules(ctx); err != nil {
		return request, nil, err
	}
	request = provider.NewLedger{Name: name, Deposit: *l.deposit, BlockGap: l.gap, Terms: chain.Terms{
		Application: *l.application, Version: uint32(min(*l.version, math.MaxUint32)), Fee: *l.fee,
	}}
	if request.Terms.Version == 0 {
		if request.Terms.Version, err = l.funding.inheritedVersion(ctx, *l.application); err != nil {
			return request, nil, fmt.Errorf("--state: %w", err)
		}
	}
	if l.module != nil {
		request.Module = l.module.record()
	}
	application, err := l.code()
	switch {
	case err != nil:
		return request, nil, fmt.Errorf("unknown application, or one that cannot run: %w", err)
	case request.Terms.Version > application.Version:
		return request, nil, fmt.Errorf("this program has only version %d of %s; use the newer program, with version %d", application.Version, application.Name, request.Terms.Version)
	case request.Terms.Version == 0:
		request.Terms.Version = application.Version
	}
	if err := request.Check(); err != nil {
		return request, nil, fmt.Errorf("the ledger cannot launch: %w", err)
	}
	firstState, request.FirstState, err = l.funding.build(ctx, application, request.Terms.Version, key.Address())
	if err != nil {
		return request, nil, err
	}
	request.FirstStateBytes, request.Succession, request.HandoverHeight = uint64(firstState.Size()), l.funding.succession, l.funding.handoverHeight
	return request, firstState, nil
}

// setPrices charges for transactions and state unless the flags say otherwise, since anyone could fill
// a free ledger. A devnet's stay free, so that sums come out round. A successor keeps the terms of its
// predecessor, whose holders may have nothing to pay a new fee with.
func (l *launch) setPrices(ctx context.Context, request *provider.NewLedger) error {
	c, err := l.p.Connect()
	if err != nil {
		return err
	}
	var usual chain.StateTerms
	isFeeGiven := l.command.Flags().Changed("fee")
	if last := l.funding.takenOver; last != nil {
		if usual = last.StateTerms; !isFeeGiven {
			request.Terms.Fee = last.Terms.Fee
		}
		if !l.command.Flags().Changed("block-gap") {
			request.BlockGap = last.BlockGap
		}
	} else if c.Profile().TrustFor != 0 { // Only a devnet's validators are trusted for ever.
		if !isFeeGiven {
			if request.Terms.Fee = 1; l.funding.isEmpty() {
				return errors.New("the ledger would have no funds to pay its fee with; add --fund, or pass --fee 0 to let anyone fill it for nothing")
			}
		}
		if !l.p.isOnFirstRules(ctx, chain.ProviderName) {
			usual.Price = request.Terms.Fee
		}
	}
	if request.Succession == (chain.Succession{}) && request.Terms.Fee > l.funding.mostToOpen {
		return fmt.Errorf("only shared accounts could pay the ledger's fee of %d, and they can pay nothing until somebody has paid to open them there; --fund a key's own account too", request.Terms.Fee)
	}
	request.StateTerms, err = l.state.over(usual)
	return err
}

func (l *launch) handOver(ctx context.Context, root chain.Hash, firstState *io.SectionReader) error {
	l.p.Progress("Handing the validators its first state (%s bytes).", console.Amount(uint64(firstState.Size())))
	return l.offer(ctx, func(to *client.Ledger) error {
		return to.PutFirstState(ctx, root, firstState, firstState.Size())
	})
}

// offer tries again for as long as the command may wait, since the launches that take the
// validators' room for waiting ones may be about to start.
func (l *launch) offer(ctx context.Context, put func(to *client.Ledger) error) error {
	ledger, err := l.p.ledger(ctx, chain.ProviderName)
	if err != nil {
		return err
	}
	for end := time.Now().Add(l.wait); ; {
		err = put(ledger)
		if connect.CodeOf(err) != connect.CodeResourceExhausted || time.Now().After(end) || !sleep.For(ctx, handOverRetry) {
			return err
		}
	}
}

// enter sends the launch, unless this very one is waiting already. Then there is no receipt.
func (l *launch) enter(ctx context.Context, request provider.NewLedger) (*client.Receipt, provider.Ledger, error) {
	var record provider.Ledger
	if !l.signOnly {
		waiting, err := l.p.ledgerDetail(ctx, request.Name)
		module, _ := waiting.Module()
		switch record = waiting.Ledger; {
		case errors.Is(err, app.ErrNotFound) || err == nil && record.State == provider.StateRetired:
		case err != nil:
			return nil, record, err
		case record.State == provider.StateRunning && isOversized(request.FirstStateBytes) && record.FirstState == request.FirstState:
			l.p.Progress("This launch is approved already, so it carries on.")
			return nil, record, nil
		case record.State != provider.StateLaunching:
			return nil, record, fmt.Errorf("the name %s is in use by a ledger that is %s; choose another", record.Name, record.State)
		case record.FirstState == request.FirstState && record.FirstStateBytes == request.FirstStateBytes && module == request.Module &&
			record.Terms == request.Terms && waiting.StateTerms == request.StateTerms && waiting.BlockGap == request.BlockGap && record.Deposit >= request.Deposit:
			l.p.Progress("This launch is entered already, so it carries on.")
			return nil, record, nil
		}
	}
	receipt, err := l.submit(ctx, chain.ProviderName, provider.Launch.With(request))
	if receipt == nil {
		return nil, record, err
	}
	entered, err := l.p.ledgerDetail(ctx, request.Name)
	return receipt, entered.Ledger, err
}

// await returns once the ledger takes transactions, and keeps its record up to date meanwhile.
func (l *launch) await(ctx context.Context, record *provider.Ledger) error {
	patient, cancel := context.WithTimeout(ctx, l.wait)
	defer cancel()
	l.p.Progress("Waiting for the validators to approve it.")
	err := poll(patient, func() (bool, error) {
		newer, err := askProvider(patient, l.p, provider.LedgerQuery, provider.LedgerRequest{ID: record.ID})
		if errors.Is(err, app.ErrNotFound) {
			return false, fmt.Errorf("the launch of %s lapsed or was outbid; launch it again, with a higher --deposit", record.Name)
		}
		if err == nil {
			*record = newer
		}
		return record.State != provider.StateLaunching, nil
	})
	// With --node, the new ledger's nodes may not be asked.
	if err == nil && l.p.Node == "" {
		l.p.Progress("Approved at provider height %d. Waiting for its first block.", record.LaunchHeight)
		err = l.awaitFirstBlock(patient, byID(record.ID))
	}
	switch {
	case err == nil || ctx.Err() != nil || patient.Err() == nil:
		return err
	case record.State == provider.StateLaunching:
		first := "install " + record.Terms.Application + " and "
		if l.module != nil {
			first = ""
		}
		return fmt.Errorf("%s still awaits approval after %v, and has that of %s; the launch stands, so ask validators to %srun `harbor consumer approve %[1]s --id %[5]d`",
			record.Name, l.wait, describeApprovals(*record), first, record.ID)
	default:
		return fmt.Errorf("%s is approved, but has made no block after %v; see `harbor status`", record.Name, l.wait)
	}
}

func (l *launch) awaitFirstBlock(ctx context.Context, name string) error {
	ledger, err := l.p.ledger(ctx, name)
	if err != nil {
		return err
	}
	return poll(ctx, func() (bool, error) {
		// Errors are expected while the nodes start.
		if status, _ := ledger.Status(ctx); status == nil || status.Height == 0 || status.State != api.StateRunning {
			return false, nil
		}
		proven, _ := ledger.Header(ctx, 0)
		return proven != nil, nil
	})
}
