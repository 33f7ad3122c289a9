package app

import (
	"encoding/json"
	"math"

	"harbor/chain"
	"harbor/codec"
	"harbor/internal/sandbox/abi"
	"harbor/internal/sandbox/guest"
)

// served is the application inside its module. It is one variable so that a call writes to little memory, all of
// which the node restores afterwards.
var served struct {
	*Application
	manifest []byte
	steps    []Step
	run      Run
	context  Context
	hints    Hints
	key      [MaxKeyBytes]byte
	value    [256]byte
}

// ServeModule is for cli.Main. It answers the node's calls, and does not return.
func ServeModule(a *Application) {
	if err := a.CheckAlone(); err != nil {
		panic(err)
	}
	s, manifest := &served, abi.Manifest{Name: a.Name, Version: a.Version}
	for i, isSet := range []bool{a.EveryBlock != nil, a.OnArrival != nil, a.OnReturn != nil, a.IsKeyless != nil, a.CheckMove != nil, a.Init != nil} {
		if isSet {
			manifest.Hooks = append(manifest.Hooks, abi.EveryBlock+abi.Entry(i))
		}
	}
	for _, operation := range a.Operations {
		marks, step := operation.(interface{ export() (abi.Operation, Step) }).export()
		manifest.Operations, s.steps = append(manifest.Operations, marks), append(s.steps, step)
	}
	for _, query := range a.Queries {
		manifest.Queries = append(manifest.Queries, query.Describe())
		query.(interface{ warm() }).warm()
	}
	text, err := json.Marshal(manifest)
	if err != nil {
		panic(err)
	}
	s.Application, s.manifest = a, text
	s.run = Run{meter: meter{left: math.MaxUint64}, application: a, value: s.value[:0]}
	s.context = Context{View: View{reader: &nodeState{get: abi.Get, seek: abi.Seek}, meter: &s.run.meter, scratch: s.key[:0]}, run: &s.run}
	warmCommon()
	guest.Serve(serve)
}

func (o *Operation[T]) export() (abi.Operation, Step) {
	marks := abi.Operation{Operation: o.Describe(), Rules: o.rules, IsVital: o.vital, Spends: o.spend != nil}
	if o.frees {
		marks.FreesSince = max(o.since, o.freesSince, 1)
	}
	s := &step[T]{operation: o}
	s.warm()
	return marks, s
}

func serve(entry abi.Entry, index uint32, h *abi.Header, input []byte) {
	c := &served.context
	c.Network, c.Ledger, c.Height, c.Time, c.Version, c.Rules, c.Sender = h.Network, h.Ledger, h.Height, h.Time, h.Version, h.Rules, h.Sender
	if answer, err := dispatch(c, entry, index, input); err != nil {
		// Writing out a stack may take the last of the fuel, so the failure goes first without one.
		code, detail := []byte(FailureCode(err)), []byte(err.Error())
		guest.Call(abi.Fail, code, detail, nil)
		if stack := PanicStack(err); stack != "" {
			guest.Call(abi.Fail, code, detail, []byte(stack))
		}
	} else if answer != nil {
		guest.Call(abi.Output, answer, nil, nil)
	}
}

func dispatch(c *Context, entry abi.Entry, index uint32, input []byte) (answer []byte, err error) {
	defer recoverInto(&err)
	switch entry {
	case abi.Check, abi.Apply, abi.Spends:
		return serveStep(c, entry, served.steps[index], input)
	case abi.Describe:
		return served.manifest, nil
	case abi.Query:
		return served.Queries[index].AnswerJSON(&c.View, input)
	case abi.FromJSON:
		// The description in the manifest lacks some of what the Go types say, so the strict reading is done here.
		return served.Operations[index].Describe().Arguments.EncodeWith(input, func(text []byte) ([]byte, error) {
			operation, err := served.Operations[index].FromJSON(text)
			return operation.Body, err
		})
	case abi.ToJSON:
		return served.Operations[index].ToJSON(input)
	case abi.Init:
		return nil, served.Init(c, input)
	case abi.EveryBlock:
		return nil, served.EveryBlock(c)
	case abi.CheckMove:
		movement, err := codec.Decode[Movement](input)
		if err != nil {
			return nil, err
		}
		return nil, served.CheckMove(&c.View, movement)
	case abi.IsKeyless:
		if served.IsKeyless(&c.View, chain.Address(input)) {
			answer = input
		}
		return answer, nil
	}
	transfer, err := codec.Decode[chain.Transfer](input)
	if err != nil {
		return nil, err
	}
	if entry == abi.OnArrival {
		return nil, served.OnArrival(c, transfer)
	}
	return nil, served.OnReturn(c, transfer)
}

// serveStep runs Check for every entry, since a Check may also tidy the arguments.
func serveStep(c *Context, entry abi.Entry, s Step, body []byte) ([]byte, error) {
	if err := s.Decode(body); err != nil {
		return nil, err
	}
	if err := s.CheckUnder(c.Rules); err != nil {
		return nil, err
	}
	switch entry {
	case abi.Apply:
		return nil, s.Apply(c)
	case abi.Spends:
		return abi.Bytes(new(s.Spends(&c.View))), nil
	}
	guest.Ask(abi.Checked, abi.Order{Amount: uint64(s.FirstRules())})
	served.hints.View, served.hints.Sender = c.View, c.Sender
	s.Hint(&served.hints)
	return nil, nil
}
