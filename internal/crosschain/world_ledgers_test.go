package crosschain

import (
	"fmt"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/ledger/ledgertest"
)

// No validator approves what the squatter launches.
const squatter = "carol"

// launch retires ledgers, and launches new ones and successors under new and retired names.
func (w *world) launch() {
	m, secured := w.model, w.secured()
	if len(secured) > 0 && w.oneIn(90) {
		id := pick(w, secured...).ID()
		m.consumers[id].votedOut = true
		if e := m.byID(id); w.oneIn(2) {
			// What it sends from now on cannot leave, so a successor may start from here.
			w.severed[id], w.earlier[e] = true, m.export(e)
			e.ledger.Send("bob", app.SendTransfer.With(app.Remittance{To: watched, Asset: e.line, Amount: 9}))
		}
		w.SendFromEach(func(v string) chain.Operation {
			return provider.Vote.With(provider.Ballot{Validator: v, Motion: provider.Motion{Retire: &id}})
		})
	}
	if len(secured) < 4 && w.oneIn(60) {
		w.Provider.Send("alice", provider.Launch.With(w.NewLedger(w.name(pick(w, m.launched()[1:]...)))))
	}
	for _, e := range m.launched()[1:] {
		switch {
		case e.successor != nil:
		case m.state(e) == provider.StateRetiring && w.earlier[e] == nil && w.oneIn(4):
			w.earlier[e] = m.export(e)
		case m.state(e) != provider.StateRetired:
		case w.oneIn(25):
			squat := w.NewLedger(e.name)
			squat.Deposit = w.random.Uint64N(100)
			w.Provider.Send(squatter, provider.Launch.With(squat))
		case len(secured) < 4 && w.oneIn(10):
			w.takeOver(e)
		}
	}
	if w.oneIn(5) {
		w.approve()
	}
}

// name returns an old ledger's or a new one.
func (w *world) name(old *entry) string {
	w.names++
	return pick(w, old.name, fmt.Sprint("ledger", w.names))
}

// takeOver proposes a successor from a retired ledger's last state or, where readers can be told the
// height, from an earlier one that the validators have agreed on.
func (w *world) takeOver(e *entry) {
	if w.Provider.Head().Rules < chain.AssetRules || w.Provider.Stopped {
		return
	}
	w.dead[e.ledger], e.ledger.Stopped = true, true
	from := w.earlier[e]
	if from == nil || from.launch.HandoverHeight == 0 || w.oneIn(3) {
		from = w.model.export(e)
	}
	launch := from.launch
	launch.Name, launch.Deposit = w.name(e), pick[uint64](w, 0, 1000)
	w.model.exports[w.Provider.Send("alice", provider.Launch.With(launch)).Tx.ID] = from
}

func (w *world) approve() {
	for _, e := range w.model.ledgers {
		if e.ledger == nil && e.launcher != ledgertest.Address(squatter) {
			w.SendFromEach(func(v string) chain.Operation {
				return provider.Approve.With(provider.Approval{Validator: v, Ledger: e.id})
			})
		}
	}
}
