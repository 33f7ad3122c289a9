package sandbox

import (
	"bytes"

	"harbor/app"
	"harbor/app/schema"
	"harbor/chain"
	"harbor/internal/sandbox/abi"
)

const (
	// CheckWork is the budget for decoding an operation, with its Check and its hints.
	// app.CheckDecoding bounds the checks of a whole transaction.
	CheckWork = app.TxWork / 8
	// spendingWork is for a Spending function, which only admission runs.
	spendingWork = app.TxWork / chain.MaxOperations
	maxHints     = 32
)

// An operation implements app.AnyOperation.
type operation struct {
	marks                                  abi.Operation
	check, apply, spends, fromJSON, toJSON part
}

func newOperation(r *runner, index uint32, marks abi.Operation) *operation {
	of := func(entry abi.Entry, name string, work uint64) part {
		return part{r, entry, index, name + marks.Name, work}
	}
	return &operation{
		marks: marks,
		check: of(abi.Check, "check of ", CheckWork), apply: of(abi.Apply, "operation ", app.TxWork), spends: of(abi.Spends, "Spending of ", spendingWork),
		fromJSON: of(abi.FromJSON, "JSON for ", app.QueryWork), toJSON: of(abi.ToJSON, "JSON of ", app.TxWork),
	}
}

func (o *operation) Kind() string               { return o.marks.Name }
func (o *operation) FirstVersion() uint32       { return o.marks.Since }
func (o *operation) FirstRules() uint32         { return o.marks.Rules }
func (o *operation) Describe() schema.Operation { return o.marks.Operation }

// CheckDecoders needs the Go types, so the module has run it as it started.
func (*operation) CheckDecoders() error { return nil }

func (o *operation) FreesFunds(at *app.Moment) bool {
	return o.marks.FreesSince != 0 && o.marks.FreesSince <= at.Version
}

func (o *operation) FromJSON(text []byte) (chain.Operation, error) {
	body, err := o.fromJSON.read(nil, text)
	return chain.Operation{Kind: o.Kind(), Body: body}, err
}

func (o *operation) ToJSON(body []byte) ([]byte, error) { return o.toJSON.json(nil, body) }

func (o *operation) Decode(body []byte) (app.Step, error) {
	s := &step{operation: o}
	if err := s.Decode(body); err != nil {
		return nil, err
	}
	return s, nil
}

// A step implements app.Step and app.ModuleCheck. Nothing in a module outlives a call, so each call decodes the body again.
type step struct {
	operation *operation
	body      []byte
	*checked
}

// checked is what the check of an operation has reported.
type checked struct {
	isValid  bool
	rules    uint32
	work     uint64
	accounts []chain.Address
	// keys has each hinted key after its length.
	keys  []byte
	hints int
	// footprint is what the check's call has touched.
	footprint []byte
}

// anySender stands for the sender while hints are made. They come with the check, which saves a call. Since that sees
// nothing but the operation's body, its price is the same wherever and whenever it runs.
var anySender = chain.ReservedAddress("the sender in a hint")

func (s *step) Decode(body []byte) (err error) {
	check := &s.operation.check
	if s.body, s.checked = body, check.recent.find(check.index, body); s.checked != nil {
		return nil
	}
	if s.checked, err = runCheck(check, body); err == nil {
		check.recent.keep(check.index, body, s.checked)
	}
	return err
}

func runCheck(check *part, body []byte) (*checked, error) {
	call := newSession(nil, nil)
	defer call.end()
	call.checked, call.request.Header.Sender = new(checked), anySender
	work, err := call.run(check, body)
	// A faulty hint costs its fuel, and fails nothing.
	call.checked.work, call.checked.footprint = work, bytes.Clone(call.request.Footprint)
	if call.checked.isValid {
		return call.checked, nil
	}
	if err == nil {
		err = app.ErrFailed.Because("the module did not check the operation")
	}
	return nil, failedCheck{err, call.checked}
}

// A failedCheck implements app.ModuleCheck.
type failedCheck struct {
	error
	*checked
}

func (f failedCheck) Unwrap() error { return f.error }

func (c *checked) DecodingWork() uint64   { return c.work }
func (c *checked) CheckFootprint() []byte { return c.footprint }

func (c *checked) heldBytes() int {
	return cap(c.keys) + cap(c.accounts)*len(chain.Address{}) + cap(c.footprint)
}

func (c *checked) note(call abi.Call, argument []byte) {
	switch {
	case call == abi.Checked:
		c.isValid, c.rules = true, uint32(abi.Read[abi.Order](argument).Amount)
	case c.hints == maxHints || len(argument) > app.MaxKeyBytes:
	case call == abi.HintAccount:
		c.hints, c.accounts = c.hints+1, append(c.accounts, abi.Read[abi.Order](argument).From)
	default:
		c.hints, c.keys = c.hints+1, append(append(c.keys, byte(len(argument))), argument...)
	}
}

func (s *step) Hint(h *app.Hints) {
	for _, account := range s.accounts {
		if account != anySender {
			h.Account(account)
		}
	}
	var space [app.MaxKeyBytes]byte
	for rest := s.keys; len(rest) > 0; rest = rest[1+int(rest[0]):] {
		key := append(space[:0], rest[1:1+int(rest[0])]...)
		if at := bytes.Index(key, anySender[:]); at >= 0 {
			copy(key[at:], h.Sender[:])
		}
		app.HintEntry(h, key)
	}
}

func (s *step) Apply(c *app.Context) error { return s.operation.apply.change(c, s.body) }
func (s *step) FirstRules() uint32         { return max(s.rules, s.operation.marks.Rules) }
func (s *step) IsVital() bool              { return s.operation.marks.IsVital }

// CheckUnder has nothing to add, since modules are newer than all rules that check less.
func (*step) CheckUnder(uint32) error { return nil }

func (s *step) Spends(v *app.View) uint64 {
	if !s.operation.marks.Spends {
		return 0
	}
	// A faulty function gives no answer, which counts as 0.
	answer, _ := s.operation.spends.read(v, s.body)
	return min(abi.Read[uint64](answer), chain.MaxAmount)
}
