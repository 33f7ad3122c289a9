// Package ledgertest runs a real provider and real consumers for tests, without consensus, peers or
// disks. Time is a field, every block gets a genuine certificate, and the real relay picks the packets.
//
//	n := ledgertest.New(t, ledgertest.Config{Consumers: []string{"quill"}})
//	n.Do("alice", provider.Delegate.With(provider.StakeChange{Validator: "v1", Amount: 100}))
//	n.Consumer("quill").Cut = true
//	n.Run(2 * chain.Minute)
package ledgertest

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/apps/payments"
	"harbor/chain"
	"harbor/internal/crosschain/consumer"
	"harbor/internal/crosschain/provider"
	"harbor/internal/genesis/firststate"
	"harbor/internal/ledger"
	"harbor/internal/storage/largestate"
	"harbor/internal/storage/state"
)

// Funds is what each account and each operator holds on every ledger, apart from its founding stake.
const Funds = 1_000_000_000

// Epoch is the usual time of the provider's genesis.
const Epoch chain.Time = 1_800_000_000_000

// A Config describes a network at its founding. The zero value is four validators and no consumer.
type Config struct {
	// Start is the time of the provider's genesis; Epoch unless set.
	Start chain.Time
	// Settings are Settings() unless set.
	Settings chain.Settings
	// Stakes are the own stakes of the validators v0, v1, …; four of 1,000 unless set.
	Stakes []uint64
	// Accounts are funded, as operators are; alice, bob and carol unless set.
	Accounts []string
	// Delegations are bonded from the start, out of funds of their own.
	Delegations []provider.FoundingDelegation
	// Consumers run payments from height 0.
	Consumers []string
	// BlockGap is the term of those consumers.
	BlockGap chain.Duration
	// Fee is what a transaction pays on every ledger.
	Fee uint64
	// Application, if set, is what every consumer runs in place of payments.
	Application *app.Application
	// Issues gives the currencies of some consumers an issuer, by their names.
	Issues map[string]app.Issue
	// Rules is the version of Harbor's rules at the founding; the newest unless set.
	Rules uint32
}

// Settings are a devnet's with an unbonding period of 100 s, a maturity period of 60 s and a trust
// period of 30 s.
func Settings() chain.Settings {
	s := chain.DevnetSettings()
	s.UnbondingPeriod, s.MaturityPeriod, s.TrustPeriod = 100*chain.Second, 60*chain.Second, 30*chain.Second
	s.RetireAfter = 30 * chain.Minute
	return s
}

// Equal returns the stakes of count validators that have the same.
func Equal(count int, stake uint64) []uint64 { return slices.Repeat([]uint64{stake}, count) }

// Validator returns the name of the founding validator at index.
func Validator(index int) string { return fmt.Sprintf("v%d", index) }

// A Network is a provider and its consumers. It fails its test on any error that it does not return.
type Network struct {
	// Now is the clock. Step moves it, and so may the test.
	Now      chain.Time
	Provider *Ledger
	// Consumers are all that have launched, retired ones too, in that order.
	Consumers []*Ledger
	// LoadModule, if set, serves the consumers that come to run a module.
	LoadModule func(chain.Hash) (*app.Application, error)

	t           require.TestingT
	accounts    []string
	fee         uint64
	issues      map[string]app.Issue
	application *app.Application
	// inherited has the first states of successors, by root.
	inherited map[chain.Hash][]byte
}

// New founds a network. No ledger has a block yet.
func New(t require.TestingT, config Config) *Network {
	if config.Settings == (chain.Settings{}) {
		config.Settings = Settings()
	}
	if config.Stakes == nil {
		config.Stakes = Equal(4, 1000)
	}
	if config.Accounts == nil {
		config.Accounts = []string{"alice", "bob", "carol"}
	}
	n := &Network{Now: cmp.Or(config.Start, Epoch), t: t, accounts: slices.Clone(config.Accounts), fee: config.Fee, issues: config.Issues}
	n.application, n.inherited = cmp.Or(config.Application, payments.Application), map[chain.Hash][]byte{}
	for i := range config.Stakes {
		n.accounts = append(n.accounts, Validator(i))
	}
	n.found(&config)
	for _, name := range config.Consumers {
		n.startConsumer(name)
	}
	return n
}

func (n *Network) found(config *Config) {
	tree := n.funded(chain.ProviderName)
	draft := tree.Draft()
	founding := provider.Founding{Time: n.Now, Settings: config.Settings, Delegations: config.Delegations, Rules: config.Rules, Fee: n.fee}
	for i, stake := range config.Stakes {
		name := Validator(i)
		require.NoError(n.t, app.Fund(draft, Address(name), stake))
		founding.Validators = append(founding.Validators, provider.NewFounder(name, Address(name), SigningKey(name), name+".example:7000", "", stake))
	}
	for _, delegation := range config.Delegations {
		require.NoError(n.t, app.Fund(draft, delegation.Delegator, delegation.Amount))
	}
	for _, name := range config.Consumers {
		launch := n.NewLedger(name)
		launch.BlockGap = config.BlockGap
		founding.Consumers = append(founding.Consumers, launch)
	}
	genesis, err := provider.Found(draft, founding)
	require.NoError(n.t, err)
	genesis.FirstState = draft.Root()
	genesis.Network = genesis.NetworkID()
	draft.Commit()
	n.Provider = n.start(ledger.Rules{Role: provider.NewRole(), Application: provider.Application}, genesis, tree)
}

func (n *Network) funded(name string) *state.Tree {
	tree := state.New()
	draft := tree.Draft()
	for _, name := range n.accounts {
		require.NoError(n.t, app.Fund(draft, Address(name), Funds))
	}
	if issue, isIssued := n.issues[name]; isIssued {
		require.NoError(n.t, app.SetIssue(draft, issue))
	}
	draft.Commit()
	return tree
}

// NewLedger describes a launch that the network can start: payments, with the usual funds.
func (n *Network) NewLedger(name string) provider.NewLedger {
	tree := n.funded(name)
	return provider.NewLedger{
		Name: name, Terms: chain.Terms{Application: payments.Application.Name, Version: 1, Fee: n.fee},
		FirstState: tree.Root(), FirstStateBytes: uint64(len(n.save(tree.Pin()))),
	}
}

// NewSuccessor describes a launch that takes over from a consumer's state as it is now.
func (n *Network) NewSuccessor(name string, predecessor *Ledger) provider.NewLedger {
	last := predecessor.machine.Pin()
	defer last.Release()
	tree, err := firststate.Export(largestate.EntriesOf(last), predecessor.ID())
	require.NoError(n.t, err)
	file := n.save(tree.Pin())
	found, err := firststate.Inspect(bytes.NewReader(file), int64(len(file)))
	require.NoError(n.t, err)
	launch := n.NewLedger(name)
	launch.FirstState, launch.FirstStateBytes, launch.Succession = found.Root, uint64(len(file)), found.Succession
	if n.Provider.Head().Rules >= chain.FairRules && found.Succession != (chain.Succession{}) {
		launch.HandoverHeight = predecessor.Head().Height
	}
	n.inherited[found.Root] = file
	return launch
}

func (n *Network) startConsumer(name string) {
	genesis := Ask(n.Provider, provider.GenesisQuery, provider.LedgerRequest{Name: name})
	rules := ledger.Rules{Role: consumer.NewRole(), Application: n.application}
	rules.LoadModule = func(hash chain.Hash) (*app.Application, error) { return n.LoadModule(hash) }
	first := n.funded(name)
	if file, inherits := n.inherited[genesis.FirstState]; inherits {
		first = n.load(file)
	}
	n.Consumers = append(n.Consumers, n.start(rules, genesis, first))
}

// Consumer returns the newest consumer of a name.
func (n *Network) Consumer(name string) *Ledger {
	for _, c := range slices.Backward(n.Consumers) {
		if c.Genesis.Name == name {
			return c
		}
	}
	require.FailNow(n.t, "no consumer has that name", name)
	return nil
}

// Step lets one block_interval pass. The provider makes a block with the consumers' packets, and
// then each consumer makes one with the packet of that very block. A consumer whose launch was in
// it starts, and makes its first block in the next step. A ledger that can make no block is passed over.
func (n *Network) Step() {
	n.Now = n.Now.Add(n.Provider.Head().Settings.BlockInterval)
	consumers := n.Consumers
	linked := func(c *Ledger) bool { return !c.Cut && !n.Provider.Cut }
	if !n.Provider.Stopped {
		for _, c := range consumers {
			if linked(c) {
				c.Relay(n.Provider)
			}
		}
		if n.tryBlock(n.Provider) {
			n.startLaunched()
		}
	}
	for _, c := range consumers {
		if c.Stopped || c.Head().Retiring && n.Now > c.Head().RetireAt {
			continue
		}
		if _, secured := n.Provider.Inbox(c.ID()); secured && linked(c) {
			n.Provider.Relay(c)
		}
		n.tryBlock(c)
	}
}

func (n *Network) tryBlock(l *Ledger) (made bool) {
	err := l.MakeBlock()
	if !errors.Is(err, ledger.ErrHalted) && !errors.Is(err, ErrNoQuorum) {
		require.NoError(n.t, err, "block %d of %s", l.Head().Height+1, l.Genesis.Name)
	}
	return err == nil
}

func (n *Network) startLaunched() {
	for _, event := range n.Provider.Last().Events() {
		if event.Kind == provider.EventLaunched {
			n.startConsumer(event.Subject)
		}
	}
}

// Run steps until a period has passed.
func (n *Network) Run(period chain.Duration) {
	for end := n.Now.Add(period); n.Now < end; {
		n.Step()
	}
}

// RunUntil steps until done, and fails the test if that takes longer than limit.
func (n *Network) RunUntil(limit chain.Duration, done func() bool) {
	for end := n.Now.Add(limit); !done(); n.Step() {
		require.Less(n.t, n.Now, end, "it did not happen within %v", limit)
	}
}

// Attempt sends a transaction to the provider, steps once, and returns its failure code, if any.
func (n *Network) Attempt(from string, operations ...chain.Operation) (failure string) {
	sent := n.Provider.Send(from, operations...)
	n.Step()
	require.NotZero(n.t, sent.Height, "the provider did not save the transaction")
	return sent.Failure
}

// Do is Attempt for a transaction that must succeed. It returns the height of its block.
func (n *Network) Do(from string, operations ...chain.Operation) uint64 {
	require.Empty(n.t, n.Attempt(from, operations...))
	return n.Provider.Head().Height
}

// SendFromEach has the operator of every validator in the provider's set send one operation.
func (n *Network) SendFromEach(operation func(validator string) chain.Operation) {
	for _, member := range n.Provider.Head().NextSigners.Members() {
		n.Provider.Send(member.Name, operation(member.Name))
	}
}

// Pass has every validator vote for a motion, and steps once.
func (n *Network) Pass(motion provider.Motion) {
	n.SendFromEach(func(validator string) chain.Operation {
		return provider.Vote.With(provider.Ballot{Validator: validator, Motion: motion})
	})
	n.Step()
}

// Launch proposes a consumer in one step, and has every validator approve it in the next.
func (n *Network) Launch(name string) *Ledger { return n.LaunchAs(n.NewLedger(name)) }

// LaunchAs is Launch for a result of NewLedger or NewSuccessor.
func (n *Network) LaunchAs(launch provider.NewLedger) *Ledger {
	name := launch.Name
	n.Do(n.accounts[0], provider.Launch.With(launch))
	id := Ask(n.Provider, provider.LedgerDetailQuery, provider.LedgerRequest{Name: name}).ID
	n.SendFromEach(func(validator string) chain.Operation {
		return provider.Approve.With(provider.Approval{Validator: validator, Ledger: id})
	})
	n.Step()
	return n.Consumer(name)
}
