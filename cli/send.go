package cli

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"harbor/app"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/sleep"
)

// A sending is the flags and the steps that every transaction command shares.
type sending struct {
	p       *program
	command *cobra.Command
	from    string
	after   string
	expiry  string
	draft   client.Draft
	parties
	printsSigned, dryRun, proposes bool
	proposeFor                     chain.Duration
	// signOnly is set by each of those three. It means that the operations do not run now.
	signOnly bool
	// isDescribed means that the operations were written by the ledger's own description.
	isDescribed bool
}

// sending gives a command the flags of a transaction.
func (p *program) sending(command *cobra.Command) *sending {
	s := &sending{p: p, command: command}
	flags := command.Flags()
	flags.StringVar(&s.from, "from", "", "the `account` that sends: the name of a key or of a shared account, or an address")
	s.define(flags)
	flags.StringVar(&s.draft.Memo, "memo", "", "public `text` to save with the transaction")
	flags.StringVar(&s.after, "after", "", "run only after the transaction with this `id` has succeeded")
	flags.DurationVar(&s.draft.Lifetime, "expires-in", client.DefaultLifetime, "how long the transaction stays valid, at most 2m")
	flags.StringVar(&s.expiry, "expires-at", "", "the `time` at which it expires, such as 2027-03-01T12:00:00Z; it is valid for the two minutes before")
	command.MarkFlagsMutuallyExclusive("expires-in", "expires-at")
	flags.Var(number{&s.draft.MaxFee, 0}, "max-fee", "the highest fee to accept (default the ledger's fee, and its price for the state that this is likely to add)")
	s.holdingFlag(&s.printsSigned, "sign-only", "print the signed transaction, for harbor tx send, and do not send it")
	s.holdingFlag(&s.dryRun, "dry-run", dryRunUsage)
	s.holdingFlag(&s.proposes, "propose", "only propose this to the --from account's other keys, for harbor account approve")
	flags.TextVar(&s.proposeFor, "propose-for", defaultProposalPeriod, "the `period` for which a proposal stays open, at most 30d")
	command.MarkFlagsMutuallyExclusive("sign-only", "dry-run")
	return s
}

// holdingFlag defines a flag with which the operations do not run now.
func (s *sending) holdingFlag(value *bool, name, usage string) {
	s.command.Flags().BoolFunc(name, usage, func(text string) (err error) {
		*value, err = strconv.ParseBool(text)
		s.signOnly = s.printsSigned || s.dryRun || s.proposes
		return err
	})
}

// send signs the operations, waits for their verified receipt and prints it. Summary says what they
// did, for a person. If they failed, so does the command.
func (s *sending) send(ctx context.Context, ledgerName, summary string, operations ...chain.Operation) error {
	receipt, err := s.submit(ctx, ledgerName, operations...)
	if receipt == nil || err != nil {
		return err
	}
	return s.p.printReceipt(receipt, summary)
}

// submit is send for a command that has more to do before it prints. With --sign-only it prints the
// signed transaction, with --dry-run a preview, and with --propose the proposal. Then it returns no receipt.
func (s *sending) submit(ctx context.Context, ledgerName string, operations ...chain.Operation) (*client.Receipt, error) {
	sender, err := s.key()
	if err != nil {
		return nil, err
	}
	if err := s.completeDraft(operations); err != nil {
		return nil, err
	}
	ledger, err := s.p.ledger(ctx, ledgerName)
	if err != nil {
		return nil, err
	}
	if s.proposes {
		sender, err = s.wrapInProposal(ctx, ledger, sender)
	}
	if err == nil {
		err = s.nameParties(sender)
	}
	if err != nil {
		return nil, err
	}
	return s.dispatch(ctx, ledger, sender.keys[0])
}

// dispatch signs the finished draft, and does with it what the flags ask.
func (s *sending) dispatch(ctx context.Context, ledger *client.Ledger, key client.Signer) (*client.Receipt, error) {
	tx, isChecked, err := s.signChecked(ctx, ledger, key)
	switch {
	case err != nil:
		return nil, err
	case s.dryRun:
		return nil, s.p.preview(ctx, ledger, tx)
	case s.printsSigned:
		return nil, s.p.printSigned(ledger.Name(), tx, isChecked)
	}
	if tx.Proposal != 0 {
		if err := spareProposal(ctx, ledger, tx); err != nil {
			return nil, err
		}
	}
	receipt, err := s.p.transact(ctx, ledger, tx)
	if err == nil && s.proposes {
		return nil, s.printProposal(receipt)
	}
	return receipt, err
}

func (s *sending) completeDraft(operations []chain.Operation) error {
	switch {
	case s.draft.Lifetime <= 0 || s.draft.Lifetime > chain.MaxTxLifetime.Std():
		return fmt.Errorf("--expires-in must be above zero and at most %v; to sign for later, use --expires-at", chain.MaxTxLifetime)
	case s.command.Flags().Changed("propose-for") && !s.proposes:
		return errors.New("--propose-for needs --propose")
	case s.proposeFor == 0 || s.proposeFor > app.MaxProposalLifetime:
		return fmt.Errorf("--propose-for must be above zero and at most %v", app.MaxProposalLifetime)
	case len(s.draft.Memo) > chain.MaxMemoBytes:
		return fmt.Errorf("--memo has %d bytes, over the limit of %d; shorten it", len(s.draft.Memo), chain.MaxMemoBytes)
	case !utf8.ValidString(s.draft.Memo):
		return errors.New("--memo is not UTF-8 text; check the terminal's encoding")
	case s.after != "":
		s.draft.After = new(chain.TxID)
		if err := s.draft.After.UnmarshalText([]byte(s.after)); err != nil {
			return fmt.Errorf("--after: %w; copy the id from a receipt", err)
		}
	}
	s.draft.Operations = operations
	return s.readExpiry()
}

// endOf returns the end of a flag's period, which counts from now. One that is over before the transaction is valid would only cost the fee.
func (s *sending) endOf(flag string, period chain.Duration) (chain.Time, error) {
	if err := s.readExpiry(); err != nil {
		return 0, err
	}
	end := chain.TimeOf(time.Now()).Add(period)
	if end.Add(chain.MaxTxLifetime) < s.draft.Expiry {
		return 0, fmt.Errorf("%s counts from now and ends at %v, before a transaction with --expires-at %s is valid; pass a longer period", flag, end, s.expiry)
	}
	return end, nil
}

func (s *sending) readExpiry() error {
	if !s.command.Flags().Changed("expires-at") {
		return nil
	}
	at, err := time.Parse(time.RFC3339, s.expiry)
	switch s.draft.Expiry = chain.TimeOf(at); {
	case err != nil:
		return fmt.Errorf("--expires-at takes a time with its zone, such as 2027-03-01T12:00:00Z, not %.40q", s.expiry)
	case time.Until(at) <= 0:
		return fmt.Errorf("--expires-at %s has passed, since it is now %v; pass a later time", s.expiry, chain.TimeOf(time.Now()))
	case s.draft.Expiry >= chain.EndOfTime:
		return fmt.Errorf("--expires-at %s is later than any ledger can run; pass an earlier time", s.expiry)
	}
	return nil
}

// offlineAfter is how long --sign-only waits for a node to tell it the fee.
const offlineAfter = 2 * time.Second

func (s *sending) sign(ctx context.Context, ledger *client.Ledger, key client.Signer) (*chain.Tx, error) {
	switch {
	case s.command.Flags().Changed("max-fee"):
	case !s.printsSigned && !s.dryRun:
		return ledger.Sign(ctx, key, s.draft)
	default:
		s.draft.MaxFee = s.likelyFee(ctx, ledger)
	}
	if s.dryRun {
		return client.Unsigned(ledger.Domain(), key.AccountKey(), s.draft)
	}
	return client.SignWith(ctx, ledger.Domain(), key, s.draft)
}

func (s *sending) likelyFee(ctx context.Context, ledger *client.Ledger) uint64 {
	brief, cancel := context.WithTimeout(ctx, offlineAfter)
	defer cancel()
	if status, err := ledger.PricedStatus(brief); err == nil {
		return status.MaxFee(s.draft.Operations)
	}
	// Any guess could be too low by the time that it is sent. Only a quorum's vote can raise a fee.
	s.p.Progress("No node told the fee, so this transaction accepts whatever %s charges when it is sent. --max-fee sets a limit.", ledger.Name())
	return chain.MaxAmount
}

// slowAfter is when a person who waits for a receipt is told the id to look up later.
const slowAfter = 5 * time.Second

// transact sends a signed transaction and returns its receipt if it succeeded. A script also gets
// the receipt of one that failed, since that proves it can never succeed.
func (p *program) transact(ctx context.Context, ledger *client.Ledger, tx *chain.Tx) (*client.Receipt, error) {
	if err := p.awaitValidity(ctx, ledger, tx); err != nil {
		return nil, err
	}
	notice := time.AfterFunc(slowAfter, func() {
		p.Progress("Still waiting for transaction %v, which can be saved until %v.", tx.ID, tx.Guard.Expiry)
	})
	receipt, err := ledger.Send(ctx, tx)
	notice.Stop()
	if err != nil {
		return nil, explainRefusal(err)
	}
	if receipt.Succeeded() {
		p.Done = fmt.Sprintf("transaction %v has succeeded in block %d of %s", receipt.ID, receipt.Height, receipt.Ledger)
		return receipt, nil
	}
	if p.JSON {
		err = p.Print(receipt, nil)
	}
	return nil, errors.Join(explainFailure(receipt), err)
}

// awaitValidity waits until a block could hold a transaction, by this clock or by the ledger's. Asking for
// headers meanwhile also keeps the checkpoint young.
func (p *program) awaitValidity(ctx context.Context, ledger *client.Ledger, tx *chain.Tx) error {
	const longestNap = time.Minute
	from := client.ValidFrom(tx.ID)
	for told := false; time.Until(from.Std()) > 0; told = true {
		brief, cancel := context.WithTimeout(ctx, offlineAfter)
		newest, err := ledger.Header(brief, 0)
		if cancel(); err == nil && newest.Header.Time >= from {
			break
		}
		if !told {
			// A script's log should show this too, since the wait may be days.
			fmt.Fprintf(p.Err, "The transaction is not valid yet. Waiting %v, until %v.\n", time.Until(from.Std()).Round(time.Second), from)
		}
		if !sleep.For(ctx, min(time.Until(from.Std()), longestNap)) {
			return fmt.Errorf("the transaction was not sent, since it is valid only from %v; send it again by %v", from, tx.Guard.Expiry)
		}
	}
	return nil
}

func (p *program) printReceipt(receipt *client.Receipt, summary string) error {
	return p.Printf(receipt, "%s.\nSaved in block %d of %s, and verified. Transaction %v", summary, receipt.Height, receipt.Ledger, receipt.ID)
}
