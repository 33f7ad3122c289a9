package cli

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"harbor/chain"
	"harbor/client"
)

func (p *program) txCallCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "call OPERATION JSON [OPERATION JSON]...",
		Short: "Send any operations of a ledger's application, with their arguments in JSON",
		Long: `Send any operations of a ledger's application, with their arguments in JSON.
Several go in one transaction, and succeed or fail together. "harbor app show" lists them.`,
		Example: `  harbor tx call deposit '{"amount": 100}' borrow '{"amount": 50}' --ledger brightwater --from alice`,
		Args: func(_ *cobra.Command, args []string) error {
			if len(args) == 0 || len(args)%2 == 1 {
				return errors.New("give each operation's name and then its arguments in JSON")
			}
			return nil
		},
	}
	s, name := p.sending(command), ledgerFlag(command)
	s.isDescribed = true
	command.RunE = func(command *cobra.Command, args []string) error {
		ledger, err := p.describedLedger(command.Context(), *name, (*client.Ledger).Describe)
		if err != nil {
			return err
		}
		var operations []chain.Operation
		for ; len(args) > 0; args = args[2:] {
			operation, err := ledger.operation(args[0], []byte(args[1]))
			if err != nil {
				return err
			}
			operations = append(operations, operation)
		}
		return s.send(command.Context(), byID(ledger.Domain().Ledger), "The transaction succeeded", operations...)
	}
	return command
}

func (p *program) queryCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "query NAME [JSON]",
		Short: "Run any query of a ledger's application",
		Long: `Run any query of a ledger's application. "harbor app show" lists them.
The answer is verified if the ledger runs a module, or this program holds its application. Otherwise it is one node's word, and says so.`,
		Example: `  harbor query terms --ledger brightwater
  harbor query item '{"item": 7}' --ledger tessel`,
		Args: cobra.RangeArgs(1, 2),
	}
	name := ledgerFlag(command)
	command.RunE = func(command *cobra.Command, args []string) error {
		request := []byte(strings.Join(args[1:], ""))
		if len(request) > 0 && !json.Valid(request) {
			return errors.New("the request is not JSON; put it in single quotes, as in '{\"item\": 7}'")
		}
		ledger, err := p.describedLedger(command.Context(), *name, (*client.Ledger).DescribeUnverified)
		if err != nil {
			return err
		}
		answer, err := ledger.query(command.Context(), args[0], request)
		if errors.Is(err, client.ErrOutdated) && ledger.code != nil && ledger.code.Module != (chain.Hash{}) {
			// The ledger was upgraded while its module was being started.
			if ledger, err = p.describedLedger(command.Context(), *name, (*client.Ledger).DescribeUnverified); err == nil {
				answer, err = ledger.query(command.Context(), args[0], request)
			}
		}
		if err != nil {
			return err
		}
		verified := ledger.queryCode(args[0]) != nil
		if !verified {
			p.Progress("This answer is one node's word. To verify it, use the program of %s's builder.", ledger.description.Name)
		}
		return p.Print(struct {
			Answer   json.RawMessage `json:"answer"`
			Verified bool            `json:"verified"`
			reading
		}{answer.Value, verified, readingOf(ledger.Ledger, answer)}, func(w io.Writer) {
			var indented bytes.Buffer
			_ = json.Indent(&indented, answer.Value, "", "  ") // The client has checked the JSON.
			fmt.Fprintln(w, &indented)
		})
	}
	return command
}

func joinNames[T any](all []T, nameOf func(T) string) string {
	names := make([]string, len(all))
	for i, one := range all {
		names[i] = nameOf(one)
	}
	return strings.Join(names, ", ")
}
