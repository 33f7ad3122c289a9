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
	"harbor/chain"
	"harbor/client"
	"harbor/internal/crosschain/provider"
)

// applicationOf returns the application that a ledger runs, if this program holds it.
func (p *program) applicationOf(ctx context.Context, ledger *client.Ledger) (*app.Application, error) {
	if ledger.Domain().Ledger == chain.ProviderID {
		return provider.Application, nil
	}
	genesis, err := ledger.Genesis(ctx)
	if err != nil {
		return nil, err
	}
	return p.application(genesis.Terms.Application)
}

func (p *program) ledgerWithApplication(ctx context.Context, name string) (*client.Ledger, *app.Application, error) {
	ledger, err := p.ledger(ctx, name)
	if err != nil {
		return nil, nil, err
	}
	application, err := p.applicationOf(ctx, ledger)
	return ledger, application, err
}

func (p *program) txCallCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "call OPERATION JSON [OPERATION JSON]...",
		Short: "Send any operations of a ledger's application, with their arguments in JSON",
		Long: `Send any operations of a ledger's application, with their arguments in JSON.
Several go in one transaction, and succeed or fail together.`,
		Example: `  harbor tx call deposit '{"amount": 100}' borrow '{"amount": 50}' --ledger brightwater --from alice`,
		Args: func(_ *cobra.Command, args []string) error {
			if len(args) == 0 || len(args)%2 == 1 {
				return errors.New("give each operation's name and then its arguments in JSON")
			}
			return nil
		},
	}
	s, name := p.sending(command), ledgerFlag(command)
	command.RunE = func(command *cobra.Command, args []string) error {
		ledger, application, err := p.ledgerWithApplication(command.Context(), *name)
		if err != nil {
			return err
		}
		var operations []chain.Operation
		for ; len(args) > 0; args = args[2:] {
			operation, err := parseOperation(application, args[0], args[1])
			if err != nil {
				return err
			}
			operations = append(operations, operation)
		}
		return s.send(command.Context(), byID(ledger.Domain().Ledger), "The transaction succeeded", operations...)
	}
	return command
}

func parseOperation(application *app.Application, kind, arguments string) (chain.Operation, error) {
	declared := application.Operation(kind)
	if declared == nil {
		return chain.Operation{}, fmt.Errorf("%s has no operation %q; it has %s",
			application.Name, kind, joinNames(application.Operations, app.AnyOperation.Kind))
	}
	if !json.Valid([]byte(arguments)) {
		return chain.Operation{}, fmt.Errorf("the arguments of %s are not JSON; put them in single quotes, as in '{\"amount\": 5}'", kind)
	}
	operation, err := declared.FromJSON([]byte(arguments))
	if err == nil {
		_, err = declared.Decode(operation.Body)
	}
	if err != nil {
		blank, _ := declared.FromJSON(nil)
		form, _ := declared.ToJSON(blank.Body)
		return chain.Operation{}, fmt.Errorf("the arguments of %s are refused: %w; their form is %s", kind, err, form)
	}
	return operation, nil
}

func joinNames[T any](all []T, nameOf func(T) string) string {
	names := make([]string, len(all))
	for i, one := range all {
		names[i] = nameOf(one)
	}
	return strings.Join(names, ", ")
}

func (p *program) queryCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "query NAME [JSON]",
		Short: "Run any query of a ledger's application, and verify its answer",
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
		ledger, application, err := p.ledgerWithApplication(command.Context(), *name)
		if err != nil {
			return err
		}
		query := application.Query(args[0])
		if query == nil {
			return fmt.Errorf("%s has no query %q; it has %s", application.Name, args[0],
				joinNames(append([]app.AnyQuery{app.Balance, app.Supply}, application.Queries...), app.AnyQuery.Name))
		}
		answer, err := ledger.QueryJSON(command.Context(), query, request)
		if err != nil {
			return err
		}
		return p.Print(struct {
			Answer json.RawMessage `json:"answer"`
			reading
		}{answer.Value, readingOf(ledger, answer)}, func(w io.Writer) {
			var indented bytes.Buffer
			_ = json.Indent(&indented, answer.Value, "", "  ") // This program wrote the JSON.
			fmt.Fprintln(w, &indented)
		})
	}
	return command
}
