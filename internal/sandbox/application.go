package sandbox

import (
	"harbor/app"
	"harbor/app/schema"
	"harbor/chain"
	"harbor/codec"
	"harbor/internal/sandbox/abi"
	"harbor/internal/sandbox/vm"
)

// Observed returns the module as a further application, which tells observe of each call, on the caller's goroutine.
// A ledger makes calls on several, and some twice.
func (m *Module) Observed(observe func(Usage)) *app.Application {
	a, r := &app.Application{Name: m.manifest.Name, Version: m.manifest.Version, Module: m.Hash}, &runner{program: m.program, observe: observe}
	a.NewTape = func() app.Tape { return new(vm.Tape) }
	for index, marks := range m.manifest.Operations {
		a.Operations = append(a.Operations, newOperation(r, uint32(index), marks))
	}
	for index, described := range m.manifest.Queries {
		a.Queries = append(a.Queries, &query{described, part{r, abi.Query, uint32(index), "query " + described.Name, app.QueryWork}, m.Hash})
	}
	for _, hook := range m.manifest.Hooks {
		setHook(r, a, hook)
	}
	return a
}

func setHook(r *runner, a *app.Application, hook abi.Entry) {
	reaction := func(name string) func(*app.Context, chain.Transfer) error {
		p := &part{r, hook, 0, name, app.ArrivalWork}
		return func(c *app.Context, t chain.Transfer) error { return p.change(c, codec.Encode(&t)) }
	}
	switch hook {
	case abi.EveryBlock:
		p := &part{r, hook, 0, "EveryBlock", app.QueryWork}
		a.EveryBlock = func(c *app.Context) error { return p.change(c, nil) }
	case abi.Init:
		a.Init = (&part{r, hook, 0, "Init", app.QueryWork}).change
	case abi.OnArrival:
		a.OnArrival = reaction("OnArrival")
	case abi.OnReturn:
		a.OnReturn = reaction("OnReturn")
	case abi.CheckMove:
		p := &part{r, hook, 0, "CheckMove", app.TxWork}
		a.CheckMove = func(v *app.View, m app.Movement) error {
			_, err := p.read(v, codec.Encode(&m))
			return err
		}
	case abi.IsKeyless:
		p := &part{r, hook, 0, "IsKeyless", app.TxWork}
		a.IsKeyless = func(v *app.View, account chain.Address) bool {
			answer, err := p.read(v, account[:])
			if err != nil {
				// A native one has no other way to fail either.
				panic(err)
			}
			return len(answer) > 0
		}
	}
}

type query struct {
	described schema.Query
	part      part
	module    chain.Hash
}

func (q *query) Name() string           { return q.described.Name }
func (q *query) Describe() schema.Query { return q.described }

// Module lets a client check that the state which it has a proof of names this very module.
func (q *query) Module() chain.Hash { return q.module }

func (q *query) AnswerJSON(v *app.View, request []byte) ([]byte, error) {
	return q.part.json(v, request)
}
