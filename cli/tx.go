package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"harbor/chain"
	"harbor/client"
	"harbor/internal/host/console"
)

func (p *program) txCommand() *cobra.Command {
	return console.Group("tx", "Look up a transaction, or send any", p.txShowCommand(), p.txInspectCommand(), p.txSignCommand(), p.txSendCommand(), p.txCallCommand())
}

// A signedTx is what --sign-only prints. The fields before Bytes repeat what it holds, for a reader.
type signedTx struct {
	ID     chain.TxID    `json:"id"`
	Ledger string        `json:"ledger"`
	Sender chain.Address `json:"sender"`
	Expiry chain.Time    `json:"expiry"`
	Bytes  chain.Bytes   `json:"transaction"`
	// Unchecked means that its signer could not ask whether the ledger reads its built-in operations as they were meant.
	Unchecked bool `json:"unchecked,omitempty"`
}

// printSigned prints JSON with or without --json, since the output is for a file.
func (p *program) printSigned(ledger string, tx *chain.Tx, isChecked bool) error {
	return json.NewEncoder(p.Out).Encode(signedTx{tx.ID, ledger, tx.Sender, tx.Guard.Expiry, tx.Raw, !isChecked})
}

func (s *signedTx) parse(network chain.Hash) (*chain.Tx, error) {
	tx, err := chain.ParseTx(network, s.Bytes)
	switch {
	case err != nil:
		return nil, err
	case len(chain.VerifyTxs([]*chain.Tx{tx})) > 0:
		return nil, errors.New("its signature is bad, so it was altered or is for another network")
	case tx.ID != s.ID || tx.Sender != s.Sender || tx.Guard.Expiry != s.Expiry:
		return nil, errors.New("its id, sender or expiry is not the one that was signed")
	}
	return tx, nil
}

// A signedFile is a signedTx that has been checked, with the ledger that it is for.
type signedFile struct {
	signedTx
	tx     *chain.Tx
	ledger *client.Ledger
}

// openSigned refuses a file for any other ledger than the one expected, if that is named.
func (p *program) openSigned(ctx context.Context, path, expected string) (*signedFile, error) {
	text, err := p.readDocument(path)
	if err != nil {
		return nil, err
	}
	signed, err := decodeExactly[signedTx](text)
	if err != nil || len(signed.Bytes) == 0 {
		return nil, fmt.Errorf("%s is not a signed transaction (%w); a command writes one with --sign-only, and without that it sends its transaction itself", path, cmp.Or(err, errors.New("it holds none")))
	}
	c, err := p.Connect()
	if err != nil {
		return nil, err
	}
	tx, err := signed.parse(c.Provider().Domain().Network)
	if err != nil {
		return nil, fmt.Errorf("%s cannot be sent: %w; send the file as it was written, from a home of its network", path, err)
	}
	// The signed id counts, since the name may have passed to another ledger.
	ledger, err := p.ledger(ctx, cmp.Or(expected, byID(tx.Ledger)))
	if err != nil {
		return nil, err
	}
	if tx.Ledger != ledger.Domain().Ledger || ledger.Name() != signed.Ledger {
		return nil, fmt.Errorf("%s was signed for another ledger than %s, that with id %d; send it there, with --ledger %[3]d, which also tells whether it was saved", path, cmp.Or(expected, signed.Ledger), tx.Ledger)
	}
	return &signedFile{*signed, tx, ledger}, nil
}

func (p *program) txSendCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "send FILE",
		Short: "Send a transaction that was signed with --sign-only",
		Long: `Send a transaction that was signed with --sign-only. FILE may be - for standard input.
Sending the same file again is safe: it applies once, and gives the same receipt.
If it was signed with --expires-at and is not valid yet, this waits until it is.`,
		Example: `  harbor tx send payment.json
  harbor pay --ledger quill --from alice --to bob --amount 25 --sign-only | harbor tx send -`,
		Args: console.Arguments("FILE"),
	}
	expected := command.Flags().String("ledger", "", "refuse a transaction that is not for the ledger of this `name` or id")
	dryRun := command.Flags().Bool("dry-run", false, dryRunUsage)
	command.RunE = func(command *cobra.Command, args []string) error {
		file, err := p.openSigned(command.Context(), args[0], *expected)
		if err != nil {
			return err
		}
		ledger, tx := file.ledger, file.tx
		if file.Unchecked {
			if err := p.checkBuiltIn(command.Context(), ledger, tx.Operations...); err != nil {
				return fmt.Errorf("%s is not sent: %w; if it was sent before, look it up with `harbor tx show`", args[0], err)
			}
		}
		if *dryRun {
			if ledger.Holds(command.Context(), tx.ID) {
				return fmt.Errorf("transaction %v is saved already, so sending it again would change nothing; see `harbor tx show`", tx.ID)
			}
			return p.previewFile(command.Context(), ledger, tx)
		}
		receipt, err := p.transact(command.Context(), ledger, tx)
		_, undecided := errors.AsType[*client.Undecided](err)
		if _, refused := errors.AsType[*client.Refusal](err); refused && !undecided {
			return fmt.Errorf("%w; if this file was sent before, look it up with `harbor tx show` before you sign afresh", err)
		}
		if err != nil {
			return err
		}
		return p.printReceipt(receipt, "The transaction succeeded")
	}
	return command
}
