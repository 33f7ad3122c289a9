package app

import (
	"slices"

	"harbor/app/schema"
)

// Describe lists the application's operations and queries, with those that every application has.
func (a *Application) Describe() *schema.Application {
	described := &schema.Application{Name: a.Name}
	for _, operation := range slices.Concat(a.Operations, commonOperations) {
		if _, err := described.Operation(operation.Kind()); err != nil {
			described.Operations = append(described.Operations, operation.Describe())
		}
	}
	for _, query := range a.AllQueries() {
		described.Queries = append(described.Queries, query.Describe())
	}
	return described
}

// Describe implements AnyOperation.
func (o *Operation[T]) Describe() schema.Operation {
	return schema.Operation{Name: o.kind, Arguments: schema.OfArguments[T](), Since: o.since}
}

// CheckDecoders implements AnyOperation.
func (*Operation[T]) CheckDecoders() error { return schema.CheckDecoders[T]() }

// Describe implements AnyQuery.
func (q *Query[Request, Answer]) Describe() schema.Query {
	return schema.Query{Name: q.name, Request: schema.OfJSON[Request](), Answer: schema.OfJSON[Answer]()}
}
