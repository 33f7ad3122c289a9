package app

import (
	"bytes"
	"encoding/json"
	"fmt"
	"reflect"

	"harbor/chain"
	"harbor/codec"
)

// An Application is the rules of a ledger.
type Application struct {
	// Name is what a launch calls the application.
	Name string
	// Version is the newest version of the rules that this code can run, from 1. The code keeps
	// the behaviour of each earlier one behind View.Version, so that old blocks still replay.
	Version    uint32
	Operations []AnyOperation
	Queries    []AnyQuery
	// EveryBlock, if set, runs after the transactions of each block that may hold some. Like an
	// operation it is metered, and if it fails it changes nothing.
	EveryBlock func(*Context) error
}

// Check refuses an application that could not run.
func (a *Application) Check() error {
	if err := chain.CheckName(a.Name); err != nil {
		return fmt.Errorf("application %w", err)
	}
	if a.Version == 0 {
		return fmt.Errorf("application %s needs a Version of 1 or more", a.Name)
	}
	for _, operation := range a.Operations {
		if a.Operation(operation.Kind()) != operation {
			return fmt.Errorf("application %s has two operations of kind %q", a.Name, operation.Kind())
		}
	}
	for _, query := range a.Queries {
		if a.Query(query.Name()) != query {
			return fmt.Errorf("application %s has two queries named %q", a.Name, query.Name())
		}
	}
	return nil
}

// Operation returns the operation of a kind, or nil.
func (a *Application) Operation(kind string) AnyOperation {
	for _, operation := range a.Operations {
		if operation.Kind() == kind {
			return operation
		}
	}
	return nil
}

// Query returns the query of a name, or nil. Every application has Balance and Supply.
func (a *Application) Query(name string) AnyQuery {
	for _, query := range append([]AnyQuery{Balance, Supply}, a.Queries...) {
		if query.Name() == name {
			return query
		}
	}
	return nil
}

// AnyOperation is an Operation of any type.
type AnyOperation interface {
	Kind() string
	// FirstVersion is the version of the application that brought the operation.
	FirstVersion() uint32
	// Decode reads and checks an operation's body, and returns the step that applies it.
	Decode(body []byte) (Step, error)
	// Payee returns the operation's first argument, if that is an account. It is only a hint of
	// which balance to fetch from memory ahead of time.
	Payee(body []byte) (chain.Address, bool)
	// FromJSON and ToJSON convert for tools that were not built with the operation's type.
	FromJSON(text []byte) (chain.Operation, error)
	ToJSON(body []byte) ([]byte, error)
}

// A Step is a decoded operation.
type Step interface{ Apply(*Context) error }

// An Operation is one kind of change, whose arguments are a T. If T has a method Check() error, a
// node calls it first and refuses the transaction at once if it fails.
type Operation[T any] struct {
	kind  string
	apply func(*Context, T) error
	since uint32
	// hasPayee means that T's encoding starts with an address.
	hasPayee bool
}

// NewOperation declares an operation. If apply returns an error or panics, its whole transaction is
// saved as failed and changes nothing but the fee.
func NewOperation[T any](kind string, apply func(*Context, T) error) *Operation[T] {
	mustBeName(kind)
	codec.Check[T]()
	t := reflect.TypeFor[T]()
	hasPayee := t.Kind() == reflect.Struct && t.NumField() > 0 && t.Field(0).Type == reflect.TypeFor[chain.Address]()
	return &Operation[T]{kind: kind, apply: apply, since: 1, hasPayee: hasPayee}
}

// Since marks an operation that a later version brought. Until that version is in force the
// operation is unknown, as it is to nodes that still run the old program.
func (o *Operation[T]) Since(version uint32) *Operation[T] {
	o.since = version
	return o
}

// FirstVersion implements AnyOperation.
func (o *Operation[T]) FirstVersion() uint32 { return o.since }

// Kind returns the operation's name.
func (o *Operation[T]) Kind() string { return o.kind }

// With returns the operation with its arguments, to put in a transaction.
func (o *Operation[T]) With(arguments T) chain.Operation {
	return chain.Operation{Kind: o.kind, Body: codec.Encode(&arguments)}
}

type step[T any] struct {
	apply     func(*Context, T) error
	arguments T
}

func (s *step[T]) Apply(c *Context) error { return s.apply(c, s.arguments) }

// Decode implements AnyOperation.
func (o *Operation[T]) Decode(body []byte) (_ Step, err error) {
	defer recoverInto(&err)
	s := &step[T]{apply: o.apply}
	// The copy keeps a handler from changing the block that it came in.
	if s.arguments, err = codec.Decode[T](body); err != nil {
		return nil, err
	}
	if checker, ok := any(&s.arguments).(interface{ Check() error }); ok {
		if err := checker.Check(); err != nil {
			return nil, err
		}
	}
	return s, nil
}

// Payee implements AnyOperation.
func (o *Operation[T]) Payee(body []byte) (payee chain.Address, ok bool) {
	ok = o.hasPayee && copy(payee[:], body) == len(payee)
	return payee, ok
}

// FromJSON implements AnyOperation.
func (o *Operation[T]) FromJSON(text []byte) (chain.Operation, error) {
	arguments, err := decodeJSON[T](text)
	return o.With(arguments), err
}

// ToJSON implements AnyOperation.
func (o *Operation[T]) ToJSON(body []byte) ([]byte, error) {
	arguments, err := codec.DecodeShared[T](body)
	if err != nil {
		return nil, err
	}
	return json.Marshal(arguments)
}

// AnyQuery is a Query of any types.
type AnyQuery interface {
	Name() string
	// AnswerJSON runs the query on a request in JSON, and answers in JSON.
	AnswerJSON(view *View, request []byte) ([]byte, error)
}

// A Query reads state. A node sends a proof of all that the query read, and a client runs the same
// function over that proof, so every answer is verified without more code.
type Query[Request, Answer any] struct {
	name   string
	answer func(*View, Request) (Answer, error)
}

// NewQuery declares a query. Its request and its answer travel as JSON.
func NewQuery[Request, Answer any](name string, answer func(*View, Request) (Answer, error)) *Query[Request, Answer] {
	mustBeName(name)
	return &Query[Request, Answer]{name, answer}
}

// Name returns the query's name.
func (q *Query[Request, Answer]) Name() string { return q.name }

// Answer runs the query. A panic comes back as an error.
func (q *Query[Request, Answer]) Answer(view *View, request Request) (_ Answer, err error) {
	defer recoverInto(&err)
	return q.answer(view, request)
}

// AnswerJSON implements AnyQuery.
func (q *Query[Request, Answer]) AnswerJSON(view *View, text []byte) ([]byte, error) {
	request, err := decodeJSON[Request](text)
	if err != nil {
		return nil, err
	}
	answer, err := q.Answer(view, request)
	if err != nil {
		return nil, err
	}
	return json.Marshal(answer)
}

func decodeJSON[T any](text []byte) (value T, err error) {
	if len(text) == 0 {
		return value, nil
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&value); err != nil {
		return value, ErrInvalid.Because("%v", err)
	}
	if len(bytes.TrimSpace(text[decoder.InputOffset():])) > 0 {
		return value, ErrInvalid.Because("text follows the JSON value")
	}
	return value, nil
}

func mustBeName(name string) {
	if err := chain.CheckName(name); err != nil {
		panic("app: " + err.Error())
	}
}
