package provider_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/chain"
	"harbor/codec"
	"harbor/internal/crosschain/provider"
	"harbor/internal/ledger/ledgertest"
	"harbor/light"
)

// A world is a test network whose books are checked when its test ends. Unless a test says
// otherwise, v0 to v6 fill all seven seats with 1,000 each, v7 stands by with 100, three consumers
// run, the slash is 5%, and the unbonding, maturity and trust periods are 100 s, 60 s and 30 s.
type world struct {
	*ledgertest.Network
	t *testing.T
}

type option func(*ledgertest.Config)

func consumers(names ...string) option { return func(c *ledgertest.Config) { c.Consumers = names } }

func stakes(each ...uint64) option { return func(c *ledgertest.Config) { c.Stakes = each } }

func oldRules(c *ledgertest.Config) { c.Rules = chain.FirstRules }

func setting(name, value string) option {
	return func(c *ledgertest.Config) {
		if err := c.Settings.Set(name, value); err != nil {
			panic(err)
		}
	}
}

func delegation(from, validator string, amount uint64) option {
	return func(c *ledgertest.Config) {
		c.Delegations = append(c.Delegations, provider.FoundingDelegation{Delegator: ledgertest.Address(from), Validator: validator, Amount: amount})
	}
}

func newWorld(t *testing.T, options ...option) *world {
	t.Parallel()
	return foundWorld(t, options...)
}

func foundWorld(t *testing.T, options ...option) *world {
	config := ledgertest.Config{
		Settings: ledgertest.Settings(), Stakes: append(ledgertest.Equal(7, 1000), 100),
		Consumers: []string{"quill", "tessel", "brightwater"},
	}
	config.Settings.MaxValidators = 7
	for _, apply := range options {
		apply(&config)
	}
	w := &world{ledgertest.New(t, config), t}
	supply := w.overview().Supply
	t.Cleanup(func() {
		if !t.Failed() {
			w.checkBooks(supply)
		}
	})
	return w
}

func (w *world) checkBooks(firstSupply uint64) {
	var held, burned, balances uint64
	for _, v := range w.validators() {
		var bonded uint64
		for request := (&provider.DelegatorsRequest{Validator: v.Name}); request != nil; {
			page := ledgertest.Ask(w.Provider, provider.DelegatorsQuery, *request)
			for _, d := range page.Delegators {
				bonded, held = bonded+d.Amount, held+d.Amount+d.Unbonding
			}
			request = page.Next
		}
		require.Equal(w.t, bonded, v.Stake, "the stake of %s is not the sum of its delegations", v.Name)
		_, inSet := w.Provider.Head().NextSigners.ByName(v.Name)
		require.Equal(w.t, inSet, v.InSet, v.Name)
		for _, p := range w.validator(v.Name).Penalties {
			burned += p.Burned
		}
	}
	w.Provider.Read(app.Namespace, func(v *app.View) {
		for _, balance := range v.Balances(chain.Address{}) {
			balances += balance
		}
	})
	overview := w.overview()
	require.Equal(w.t, held, overview.Staked, "the pool is not the sum of the holdings")
	require.Equal(w.t, firstSupply-burned, overview.Supply)
	require.Equal(w.t, balances, overview.Supply)
}

// updates returns the log from an entry on, as far as the provider still has it.
func (w *world) updates(after uint64) (updates []chain.Update) {
	entries, err := w.Provider.Entries(w.t.Context(), after)
	require.NoError(w.t, err)
	for _, entry := range entries {
		update, err := codec.Decode[chain.Update](entry)
		require.NoError(w.t, err)
		updates = append(updates, update)
	}
	return updates
}

// requireLogLeadsToEverySet needs a horizon that has not yet passed the first updates.
func (w *world) requireLogLeadsToEverySet() {
	set, err := chain.NewSet(w.Provider.Genesis.Validators)
	require.NoError(w.t, err)
	updates := w.updates(0)
	for _, block := range w.Provider.Blocks {
		if len(updates) > 0 && updates[0].Height == block.Header.Height {
			set, err = light.Apply(set, updates[0])
			require.NoError(w.t, err)
			updates = updates[1:]
		}
		require.Equal(w.t, block.Header.NextSigners, set.Hash(), "after block %d", block.Header.Height)
	}
	require.Empty(w.t, updates)
}

func (w *world) height() uint64 { return w.Provider.Head().Height }

func (w *world) overview() provider.Overview {
	return ledgertest.Ask(w.Provider, provider.OverviewQuery, struct{}{})
}

func (w *world) validator(name string) provider.ValidatorDetail {
	return ledgertest.Ask(w.Provider, provider.ValidatorQuery, provider.ValidatorName{Validator: name})
}

func (w *world) validators() (all []provider.Validator) {
	for request := new(provider.ValidatorsRequest); request != nil; {
		page := ledgertest.Ask(w.Provider, provider.ValidatorsQuery, *request)
		all, request = append(all, page.Validators...), page.Next
	}
	return all
}

func (w *world) ledger(name string) provider.Ledger {
	return ledgertest.Ask(w.Provider, provider.LedgerQuery, provider.LedgerRequest{Name: name})
}

func (w *world) stake(account string) provider.AccountStake {
	return ledgertest.Ask(w.Provider, provider.StakeQuery, provider.StakeRequest{Account: ledgertest.Address(account)})
}

func (w *world) bonded(account, validator string) uint64 {
	for _, d := range w.stake(account).Delegations {
		if d.Validator == validator {
			return d.Amount
		}
	}
	return 0
}

func (w *world) seated() (names []string) {
	for _, member := range w.Provider.Head().NextSigners.Members() {
		names = append(names, member.Name)
	}
	return names
}

// events returns the provider's events of one kind, from its first block on.
func (w *world) events(kind string) (found []chain.Event) {
	for _, block := range w.Provider.Blocks {
		for _, event := range block.Events() {
			if event.Kind == kind {
				found = append(found, event)
			}
		}
	}
	return found
}

// paid returns what an account has had in payouts.
func (w *world) paid(account string) (sum uint64) {
	for _, payout := range w.events(provider.EventPayout) {
		if payout.To == ledgertest.Address(account) {
			sum += payout.Amount
		}
	}
	return sum
}

func (w *world) runUntilPaid(account string) {
	w.RunUntil(10*chain.Minute, func() bool { return len(w.stake(account).Withdrawals) == 0 })
}

// follow steps until every consumer that is linked has signed a block with the newest stake.
func (w *world) follow() { w.Run(2 * chain.Second) }

// doubleSign returns evidence about a consumer's newest block.
func (w *world) doubleSign(validator, consumer string) *chain.Delivery {
	c := w.Consumer(consumer)
	return c.DoubleSign(validator, c.Head().Height)
}

// punish brings evidence to the provider, and steps through the block of the slash.
func (w *world) punish(evidence ...*chain.Delivery) {
	require.NoError(w.t, w.Provider.Try(evidence[0]))
	w.Provider.Offer(evidence...)
	w.Run((1 + provider.SlashDelay) * chain.Second)
}

func (w *world) onlyPenalty(validator string) provider.Penalty {
	penalties := w.validator(validator).Penalties
	require.Len(w.t, penalties, 1)
	return penalties[0]
}

func (w *world) requireFails(failure *app.Failure, from string, operations ...chain.Operation) {
	w.t.Helper()
	require.Equal(w.t, app.FailureCode(failure), w.Attempt(from, operations...))
}

// A forger plays a consumer whose quorum certifies whatever outbox and acknowledgement a test likes.
type forger struct {
	w       *world
	header  chain.Header
	entries []chain.Bytes
}

// forge stops a consumer, and takes its place.
func (w *world) forge(consumer string) *forger {
	c := w.Consumer(consumer)
	c.Stopped, c.Cut = true, true
	return &forger{w: w, header: c.Last().Header}
}

func (f *forger) addRaw(entry []byte) {
	f.entries, f.header.Log = append(f.entries, entry), f.header.Log.Append(entry)
}

func (f *forger) add(report chain.Report) { f.addRaw(codec.Encode(&report)) }

// packet returns the next header, signed by the provider's newest set, with the outbox from an entry on.
func (f *forger) packet(after int) *chain.Delivery {
	head := f.w.Provider.Head()
	f.header.Height++
	f.header.Time, f.header.ProviderHeight, f.header.Signers = f.w.Now, head.Height, head.NextSigners.Hash()
	packet := &chain.Packet{CertifiedHeader: ledgertest.Certify(&f.header, head.NextSigners), Entries: f.entries[after:]}
	for _, entry := range f.entries[:after] {
		packet.After = packet.After.Append(entry)
	}
	return &chain.Delivery{Packet: packet}
}

// outage is a report of a window that began at a provider height and ends now.
func (w *world) outage(validator string, since uint64) chain.Report {
	return chain.Report{Downtime: &chain.Downtime{
		Validator: validator, FirstProviderHeight: since, FirstTime: w.Provider.Blocks[since-1].Header.Time,
		Height: w.height(), ProviderHeight: w.height(),
	}}
}

var delegate, undelegate, redelegate = ledgertest.Delegate, ledgertest.Undelegate, ledgertest.Redelegate

func retire(c *ledgertest.Ledger) provider.Motion { return provider.Motion{Retire: new(c.ID())} }

func change(namesAndValues ...string) (m provider.Motion) {
	for pair := range slices.Chunk(namesAndValues, 2) {
		m.Settings = append(m.Settings, provider.SettingChange{Name: pair[0], Value: pair[1]})
	}
	return m
}
