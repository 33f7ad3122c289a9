package app

import (
	"encoding/json"
	"reflect"

	"harbor/chain"
	"harbor/codec"
)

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
