package sim

import (
	"fmt"
	"slices"
	"time"

	"harbor/app"
	"harbor/apps/payments"
	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/lab/stakemodel"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/signer"
	"harbor/internal/storage/disk/memdisk"
	"harbor/internal/storage/state"
)

const (
	funds    = 1_000_000
	basePort = 7000
)

// users pay each other on every ledger, and delegate on the provider.
var users = []string{"alice", "bob", "carol", "dave"}

func consumerNames(count int) []string {
	names := []string{"quill", "tessel", "brightwater"}
	for len(names) < count {
		names = append(names, fmt.Sprint("ledger", len(names)+1))
	}
	return names[:count]
}

// A validator is one machine, with a node of every ledger and a relay between them.
type validator struct {
	validatorPlan
	index int
	name  string
	keys  []chain.PrivateKey
	// nodes is indexed by ledger id, and so is standbys if it has any.
	nodes, standbys []*node
	// cheat is nil for an honest validator.
	cheat  cheat
	forges bool
	// holdsBack, if set, returns how long a cheat delays a message that one of its processes sends now.
	holdsBack func(p *process, lane int) time.Duration
	machine   machine
}

func validatorName(index int) string { return fmt.Sprintf("v%02d", index) }

func (v *validator) String() string { return v.name }

// must is for the simulator's own steps, which fail only through a mistake in it or in the product.
// The run reports the panic as a violation.
func must[T any](value T, err error) T {
	succeed(err)
	return value
}

func succeed(err error) {
	if err != nil {
		panic(err)
	}
}

func (w *world) found() {
	for i, planned := range w.plan.validators {
		v := &validator{validatorPlan: planned, index: i, name: validatorName(i), machine: w.newMachine()}
		if v.keys = append(v.keys, ledgertest.SigningKey(v.name)); v.rotates {
			v.keys = append(v.keys, ledgertest.SigningKey("later "+v.name))
		}
		w.validators = append(w.validators, v)
	}
	tree, genesis := w.foundProvider()
	w.ledgers = append(w.ledgers, newChronicle(genesis, tree))
	view := app.NewUnmeteredView(tree.Pin(), app.Namespace, app.Moment{Domain: genesis.Domain})
	for _, name := range consumerNames(w.plan.consumers) {
		launched := must(provider.GenesisQuery.Answer(view, provider.LedgerRequest{Name: name}))
		w.ledgers = append(w.ledgers, newChronicle(launched, w.funded(w.plan.ballast)))
	}
	for _, v := range w.validators {
		for _, c := range w.ledgers {
			v.nodes = append(v.nodes, w.addNode(v.name, v, c))
		}
	}
	if w.plan.follower {
		w.addNode("follower", nil, w.ledgers[len(w.ledgers)-1])
	}
	for _, v := range w.validators {
		if v.adversary != "" {
			w.corrupt(v)
		} else if w.plan.standbys {
			w.addStandby(v)
		}
	}
}

func (w *world) foundProvider() (*state.Tree, *chain.Genesis) {
	tree := w.funded(0)
	draft := tree.Draft()
	founding := provider.Founding{Time: epoch, Settings: w.plan.settings}
	for _, v := range w.validators {
		operator := ledgertest.Address(v.name)
		succeed(app.Fund(draft, operator, ownStake))
		address := fmt.Sprintf("%s:%d", v.name, basePort)
		founding.Validators = append(founding.Validators, provider.NewFounder(v.name, operator, v.keys[0], address, "", ownStake))
		if v.delegated > 0 {
			founding.Delegations = append(founding.Delegations, provider.FoundingDelegation{
				Delegator: ledgertest.Address(users[v.index%len(users)]), Validator: v.name, Amount: v.delegated,
			})
		}
	}
	firstState := w.funded(w.plan.ballast).Root()
	for _, name := range consumerNames(w.plan.consumers) {
		founding.Consumers = append(founding.Consumers, provider.NewLedger{
			Name: name, Terms: chain.Terms{Application: payments.Application.Name, Version: 1, Fee: 1}, FirstState: firstState, BlockGap: w.plan.firstGap(),
		})
	}
	genesis := must(provider.Found(draft, founding))
	genesis.FirstState = draft.Root()
	genesis.Network = genesis.NetworkID()
	draft.Commit()
	bonded := map[stakemodel.Position]uint64{}
	for _, founder := range founding.Validators {
		bonded[stakemodel.Position{Holder: founder.Operator, Validator: founder.Name}] = founder.Stake
	}
	for _, d := range founding.Delegations {
		bonded[stakemodel.Position{Holder: d.Delegator, Validator: d.Validator}] += d.Amount
	}
	w.stake = stakemodel.New(genesis, bonded, w.reach)
	return tree, genesis
}

func (w *world) funded(ballast int) *state.Tree {
	tree := state.New()
	draft := tree.Draft()
	for _, name := range slices.Concat(users, w.plan.senders) {
		succeed(app.Fund(draft, ledgertest.Address(name), w.plan.fundsOf(name)))
	}
	if w.plan.variedLeaders {
		// The order of leaders follows from the first state.
		succeed(app.Fund(draft, chain.ReservedAddress(fmt.Sprint("order ", w.plan.seed)), 1))
	}
	for i := range ballast {
		succeed(app.Fund(draft, chain.ReservedAddress(fmt.Sprint("ballast ", i)), 1))
	}
	draft.Commit()
	return tree
}

func (w *world) addNode(host string, v *validator, c *chronicle) *node {
	n := &node{
		world: w, validator: v, ledger: c, name: host + "/" + c.genesis.Name, disk: memdisk.New(),
		address: fmt.Sprintf("%s:%d", host, basePort+int(c.genesis.Slot)),
		skew:    w.upTo(2*w.plan.skew) - w.plan.skew, distance: w.upTo(w.plan.latency / 2),
	}
	if v != nil {
		if w.plan.signersApart {
			n.apart = memdisk.New()
		}
		succeed(signer.Create(n.recordDisk(), v.keys[0].Public()))
	}
	w.nodes, c.nodes = append(w.nodes, n), append(c.nodes, n)
	return n
}
