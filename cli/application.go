package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"harbor/app"
	"harbor/app/schema"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/crosschain/provider"
	"harbor/internal/host/console"
)

func isProvider(ledger *client.Ledger) bool { return ledger.Domain().Ledger == chain.ProviderID }

// applicationOf returns the application that a ledger runs, or nil if it is a native one that this program does not hold.
func (p *program) applicationOf(ctx context.Context, ledger *client.Ledger, describe describer) (*app.Application, error) {
	if isProvider(ledger) {
		return provider.Application, nil
	}
	name, err := ledger.Application(ctx)
	if err != nil {
		return nil, err
	}
	application, err := p.application(name)
	if isBuilders := application != nil && !slices.Contains(builtInApplications(), application); isBuilders {
		return application, err
	}
	if module, err := p.moduleOf(ctx, ledger); module != nil || err != nil || application == nil {
		return module, err
	}
	if isOther, err := runsNamesake(ctx, ledger, application, describe); isOther || err != nil {
		return nil, err
	}
	return application, nil
}

// runsNamesake reports whether a ledger runs something else under a built-in application's name, as a builder's program may.
func runsNamesake(ctx context.Context, ledger *client.Ledger, builtIn *app.Application, describe describer) (bool, error) {
	own := builtIn.Describe()
	isForeign := func(theirs schema.Operation) bool {
		ours, err := own.Operation(theirs.Name)
		return err != nil || !ours.Arguments.ReadsLike(theirs.Arguments)
	}
	described, err := describe(ledger, ctx)
	if err != nil {
		// A profile that reaches few validators can still use the built-in applications.
		described, err = ledger.DescribeUnverified(ctx)
	}
	if err == nil && slices.ContainsFunc(described.Operations, isForeign) {
		// One node's word must not put aside the code that verifies its answers.
		described, err = ledger.Describe(ctx)
	}
	return err == nil && slices.ContainsFunc(described.Operations, isForeign), err
}

// A describedLedger is a ledger whose operations and queries can be used by name.
type describedLedger struct {
	*client.Ledger
	description *schema.Application
	// code is nil if this program lacks the application, and has the description from the nodes.
	code *app.Application
}

// A describer gets a description from nodes. A command that signs nothing can take one that is unverified.
type describer func(*client.Ledger, context.Context) (*schema.Application, error)

func (p *program) describedLedger(ctx context.Context, name string, describe describer) (l describedLedger, err error) {
	if l.Ledger, err = p.ledger(ctx, name); err != nil {
		return l, err
	}
	switch l.code, err = p.applicationOf(ctx, l.Ledger, describe); {
	case err != nil:
	case l.code != nil:
		l.description = l.code.Describe()
	default:
		l.description, err = describe(l.Ledger, ctx)
	}
	return l, err
}

// A shownOperation is one line of `app show`.
type shownOperation struct {
	schema.Operation
	// Awaits is what must come into force before the ledger takes the operation.
	Awaits string `json:"awaits,omitempty"`
}

func (l describedLedger) shownOperations(status *client.Status) (shown []shownOperation) {
	for _, operation := range l.description.Operations {
		line, code := shownOperation{Operation: operation}, cmp.Or(l.code, new(app.Application)).Operation(operation.Name)
		if operation.Since > status.Terms.Version {
			line.Awaits = fmt.Sprintf("version %d of the application", operation.Since)
		} else if code != nil && code.FirstRules() > status.Rules {
			line.Awaits = fmt.Sprintf("version %d of Harbor's rules", code.FirstRules())
		}
		shown = append(shown, line)
	}
	return shown
}

func (l describedLedger) operation(kind string, arguments []byte) (chain.Operation, error) {
	described, err := l.description.Operation(kind)
	if err != nil {
		return chain.Operation{}, err
	}
	if !json.Valid(arguments) {
		return chain.Operation{}, fmt.Errorf("the arguments of %s are not JSON; put them in single quotes, as in '{\"amount\": 5}'", kind)
	}
	operation, err := l.encode(described, arguments)
	if err != nil {
		return operation, fmt.Errorf("the arguments of %s are refused: %w; their form is %v", kind, err, described.Arguments)
	}
	return operation, nil
}

func (l describedLedger) encode(described schema.Operation, arguments []byte) (chain.Operation, error) {
	if l.code == nil {
		body, err := described.Arguments.Encode(arguments)
		return chain.Operation{Kind: described.Name, Body: body}, err
	}
	declared := l.code.Operation(described.Name)
	read := func(text []byte) ([]byte, error) {
		operation, err := declared.FromJSON(text)
		return operation.Body, err
	}
	var body []byte
	var err error
	if l.code.Module != (chain.Hash{}) && slices.Contains(l.code.Operations, declared) {
		// A module calls EncodeWith itself, since only it has the Go types.
		body, err = read(arguments)
	} else {
		body, err = described.Arguments.EncodeWith(arguments, read)
	}
	if err == nil {
		_, err = declared.Decode(body)
	}
	return chain.Operation{Kind: described.Name, Body: body}, err
}

// query verifies the answer if it has the code to run over a proof.
func (l describedLedger) query(ctx context.Context, name string, request []byte) (none client.Answer[json.RawMessage], _ error) {
	described, err := l.description.Query(name)
	if err != nil {
		return none, err
	}
	if len(request) == 0 && described.Request.Kind == schema.Struct {
		request = []byte("{}")
	}
	if len(request) > 0 {
		if err := described.Request.Check(request); err != nil {
			return none, fmt.Errorf("the request of %s is refused: %w; its form is %v", name, err, described.Request)
		}
	}
	if code := l.queryCode(name); code != nil {
		return l.QueryJSON(ctx, code, request)
	}
	return l.QueryUnverified(ctx, name, request)
}

// queryCode returns nil for a query that this program cannot run. It can run those that every ledger has.
func (l describedLedger) queryCode(name string) app.AnyQuery {
	return cmp.Or(l.code, new(app.Application)).Query(name)
}

func (p *program) appCommand() *cobra.Command {
	show := &cobra.Command{
		Use:     "show",
		Short:   "List a ledger's operations and queries, with the forms of their JSON",
		Example: "  harbor app show --ledger tessel",
	}
	name := ledgerFlag(show)
	show.RunE = func(command *cobra.Command, _ []string) error {
		ledger, err := p.describedLedger(command.Context(), *name, (*client.Ledger).Describe)
		if err != nil {
			return err
		}
		status, err := ledger.Status(command.Context())
		if err != nil {
			return err
		}
		operations := ledger.shownOperations(status)
		return p.Print(struct {
			*schema.Application
			Version    uint32           `json:"version"`
			Operations []shownOperation `json:"operations"`
		}{ledger.description, status.Terms.Version, operations}, func(w io.Writer) {
			fmt.Fprintf(w, "%s runs %s, version %d. A field with ? may be left out.\n\n", ledger.Name(), console.Text(ledger.description.Name), status.Terms.Version)
			console.Row(w, "OPERATION", "ARGUMENTS, FOR harbor tx call")
			for _, operation := range operations {
				if operation.Awaits == "" {
					console.Row(w, operation.Name, operation.Arguments)
				} else {
					console.Row(w, operation.Name, fmt.Sprintf("%v (not in force until %s)", operation.Arguments, operation.Awaits))
				}
			}
			fmt.Fprintln(w)
			console.Row(w, "QUERY", "REQUEST, FOR harbor query")
			for _, query := range ledger.description.Queries {
				console.Row(w, query.Name, query.Request)
			}
		})
	}
	return console.Group("app", "See what a ledger's application can do, or build one", show, p.appBuildCommand(), p.appVerifyCommand())
}
