package cli

import (
	"context"
	"encoding/json"
	"fmt"

	"harbor/app"
	"harbor/client"
)

// A builtInQuery is a query of a built-in application, as one ledger answers it.
type builtInQuery[Request, Value any] struct {
	ledger *client.Ledger
	own    *app.Query[Request, Value]
	// inModule is the module's query of that name and form, if the ledger runs a module. It may keep its state otherwise.
	inModule app.AnyQuery
}

func builtInQueryOn[Request, Value any](ctx context.Context, p *program, name string, own *app.Query[Request, Value]) (q builtInQuery[Request, Value], err error) {
	q.own = own
	if q.ledger, err = p.ledger(ctx, name); err != nil {
		return q, err
	}
	module, err := p.moduleOf(ctx, q.ledger)
	if module == nil {
		return q, err
	}
	if q.inModule = module.Query(own.Name()); q.inModule != nil {
		ours, theirs := own.Describe(), q.inModule.Describe()
		if ours.Request.ReadsLike(theirs.Request) && ours.Answer.ReadsLike(theirs.Answer) {
			return q, nil
		}
	}
	return q, fmt.Errorf("%s has no query %q like the built-in one; `harbor app show` lists its queries, and `harbor query` asks them", q.ledger.Name(), own.Name())
}

func (q builtInQuery[Request, Value]) ask(ctx context.Context, request Request) (found answered[Value], _ error) {
	if q.inModule == nil {
		answer, err := client.Query(ctx, q.ledger, q.own, request)
		return answered[Value]{answer.Value, readingOf(q.ledger, answer)}, err
	}
	text, err := json.Marshal(request)
	if err != nil {
		return found, err
	}
	answer, err := q.ledger.QueryJSON(ctx, q.inModule, text)
	if err == nil {
		found.reading = readingOf(q.ledger, answer)
		err = json.Unmarshal(answer.Value, &found.Value)
	}
	return found, err
}

// askBuiltIn is ask for a query of a built-in application, which the ledger may run as a module.
func askBuiltIn[Request, Value any](ctx context.Context, p *program, name string, own *app.Query[Request, Value], request Request) (none answered[Value], _ error) {
	query, err := builtInQueryOn(ctx, p, name, own)
	if err != nil {
		return none, err
	}
	return query.ask(ctx, request)
}
