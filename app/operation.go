package app

import (
	"encoding/json"
	"reflect"
	"unicode/utf8"

	"harbor/app/schema"
	"harbor/chain"
	"harbor/codec"
)

// AnyOperation is an Operation of any type.
type AnyOperation interface {
	Kind() string
	// FirstVersion is the version of the application that brought the operation.
	FirstVersion() uint32
	// FirstRules is the version of Harbor's own rules that the operation needs, or 0.
	FirstRules() uint32
	// Decode reads and checks an operation's body, and returns the step that applies it.
	Decode(body []byte) (Step, error)
	// FromJSON and ToJSON convert for tools that were not built with the operation's type.
	FromJSON(text []byte) (chain.Operation, error)
	ToJSON(body []byte) ([]byte, error)
	// Describe gives the form of the arguments, for programs that lack the operation's code.
	Describe() schema.Operation
	// CheckDecoders is schema.CheckDecoders for the arguments.
	CheckDecoders() error
}

// A Step is a decoded operation.
type Step interface {
	Apply(*Context) error
	// FirstRules is the version of Harbor's own rules that the step needs, or 0.
	FirstRules() uint32
	// CheckUnder makes the checks of the arguments that only some versions of Harbor's rules make.
	CheckUnder(rules uint32) error
	// IsVital reports whether its operation is marked Vital.
	IsVital() bool
	// Spends is what its operation says that it takes from the sender's balance, or 0.
	Spends(*View) uint64
	// Hint names the entries that the step will probably touch.
	Hint(*Hints)
	// DecodingWork is what decoding the step has cost, with its checks and hints. Only a module's is metered.
	DecodingWork() uint64
	// Decode replaces the arguments.
	Decode(body []byte) error
}

// An Operation is one kind of change, whose arguments are a T. If T has a method Check() error, a
// node calls it first and refuses the transaction at once if it fails.
//
// Since, Vital and the other marks change an operation only in the package that declared it. Anywhere else they
// return a changed copy, since other applications list the original.
type Operation[T any] struct {
	home
	kind  string
	codec codec.Codec[T]
	apply func(*Context, T) error
	// byPointer is whether T is a pointer, which hides its methods from a pointer to the arguments.
	byPointer bool
	since     uint32
	rules     uint32
	vital     bool
	frees     bool
	// freesSince is 0 unless FreeingFundsSince has named a version.
	freesSince uint32
	hints      func(*Hints, T)
	spend      func(*View, T) uint64
}

// NewOperation declares an operation. If apply returns an error or panics, its whole transaction is
// saved as failed and changes nothing but the fee.
func NewOperation[T any](kind string, apply func(*Context, T) error) *Operation[T] {
	mustBeName(kind)
	o := &Operation[T]{
		home: declareHandler(kind), kind: kind, codec: codec.For[T](), apply: apply,
		byPointer: reflect.TypeFor[T]().Kind() == reflect.Pointer, since: 1,
	}
	o.noteIfBuiltIn()
	return o
}

func (o *Operation[T]) toMark() *Operation[T] {
	if packageOf(declaredBy(1).scope) == packageOf(o.scope) {
		return o
	}
	return new(*o)
}

// Touching gives the operation a function that names the entries that it will probably touch, which
// makes it faster in a large state. The function must not change the arguments.
func (o *Operation[T]) Touching(hints func(*Hints, T)) *Operation[T] {
	o = o.toMark()
	o.hints = hints
	return o
}

// Spending gives the operation a function that says how much of the ledger's own currency it takes from
// the sender. Nodes then accept no more of a sender's transactions than can all pay their fees. It
// changes no result.
func (o *Operation[T]) Spending(amount func(*View, T) uint64) *Operation[T] {
	o = o.toMark()
	o.spend = amount
	return o
}

// Since marks an operation that a later version brought. Until that version is in force the
// operation is unknown, as it is to nodes that still run the old program.
func (o *Operation[T]) Since(version uint32) *Operation[T] {
	o = o.toMark()
	o.since = version
	return o
}

// FirstVersion implements AnyOperation.
func (o *Operation[T]) FirstVersion() uint32 { return o.since }

// SinceRules is Since for an operation that needs a version of Harbor's own rules. It is known from
// the block after the one in which the ledger moves to them. Where only some arguments need them,
// T says so with a method FirstRules() uint32.
func (o *Operation[T]) SinceRules(version uint32) *Operation[T] {
	o = o.toMark()
	o.rules = version
	return o
}

// FirstRules implements AnyOperation.
func (o *Operation[T]) FirstRules() uint32 { return o.rules }

// Vital marks an operation that must work even when the ledger's state is full, such as taking funds
// out. What it adds is neither refused nor priced, so the operation must bound that itself, or
// call Context.WaiveVital.
func (o *Operation[T]) Vital() *Operation[T] {
	o = o.toMark()
	o.vital = true
	return o
}

// FreeingFunds marks an operation that lets any sender pay any of its balance to anyone. While a ledger
// has one, SendTransfer also lets the sender take that balance to other ledgers.
func (o *Operation[T]) FreeingFunds() *Operation[T] {
	o = o.toMark()
	o.frees = true
	return o
}

// FreeingFundsSince is FreeingFunds for a currency that a later version opens.
func (o *Operation[T]) FreeingFundsSince(version uint32) *Operation[T] {
	o = o.toMark()
	o.frees, o.freesSince = true, version
	return o
}

// FreesFunds reports whether the mark FreeingFunds is in force.
func (o *Operation[T]) FreesFunds(at *Moment) bool {
	// Earlier rules freed funds even under a version that lacks the operation, and their blocks must replay.
	return o.frees && o.freesSince <= at.Version && (o.since <= at.Version || at.Rules < chain.StrictRules)
}

// Kind returns the operation's name.
func (o *Operation[T]) Kind() string { return o.kind }

// With returns the operation with its arguments, to put in a transaction.
func (o *Operation[T]) With(arguments T) chain.Operation {
	return chain.Operation{Kind: o.kind, Body: codec.Encode(&arguments)}
}

type step[T any] struct {
	operation *Operation[T]
	arguments T
}

func (s *step[T]) Apply(c *Context) error { return s.operation.apply(c, s.arguments) }

func (*step[T]) DecodingWork() uint64 { return 0 }

func (s *step[T]) IsVital() bool { return s.operation.vital }

func (s *step[T]) FirstRules() uint32 {
	if arguments, ok := asRuled(&s.arguments); ok {
		return max(s.operation.rules, arguments.FirstRules())
	}
	return s.operation.rules
}

func (s *step[T]) Spends(v *View) uint64 {
	if s.operation.spend == nil {
		return 0
	}
	// A faulty function must not stop the node.
	defer func() { passOnFault(recover()) }()
	return min(s.operation.spend(v, s.arguments), chain.MaxAmount)
}

func (s *step[T]) Hint(h *Hints) {
	if s.operation.hints != nil {
		s.operation.hints(h, s.arguments)
	}
}

func (s *step[T]) Decode(body []byte) (err error) {
	defer recoverInto(&err)
	// The copy keeps a handler from changing the block that it came in.
	if s.arguments, err = s.operation.codec.Decode(body); err != nil {
		return err
	}
	return check(&s.arguments)
}

func (s *step[T]) CheckUnder(rules uint32) (err error) {
	if !s.operation.byPointer || rules < chain.StrictRules {
		return nil
	}
	defer recoverInto(&err)
	return check(s.arguments)
}

// These assertions each stay in one place, and so have one cache, which a module fills as it starts.
//
//go:noinline
func asChecker(arguments any) (checker interface{ Check() error }, is bool) {
	checker, is = arguments.(interface{ Check() error })
	return checker, is
}

//go:noinline
func asRuled(arguments any) (ruled interface{ FirstRules() uint32 }, is bool) {
	ruled, is = arguments.(interface{ FirstRules() uint32 })
	return ruled, is
}

func check(arguments any) error {
	if checker, ok := asChecker(arguments); ok {
		return checker.Check()
	}
	return nil
}

// Decode implements AnyOperation.
func (o *Operation[T]) Decode(body []byte) (Step, error) {
	s := &step[T]{operation: o}
	if err := s.Decode(body); err != nil {
		return nil, err
	}
	return s, nil
}

// FromJSON implements AnyOperation.
func (o *Operation[T]) FromJSON(text []byte) (_ chain.Operation, err error) {
	defer recoverInto(&err)
	arguments, err := decodeJSON[T](text)
	return o.With(arguments), err
}

// ToJSON implements AnyOperation.
func (o *Operation[T]) ToJSON(body []byte) (_ []byte, err error) {
	defer recoverInto(&err)
	arguments, err := codec.DecodeShared[T](body)
	if err != nil {
		return nil, err
	}
	text, err := json.Marshal(arguments)
	// A json.RawMessage passes its sender's bytes on.
	if err == nil && !utf8.Valid(text) {
		return nil, ErrInvalid.Because("the arguments hold text that is not UTF-8")
	}
	return text, err
}
