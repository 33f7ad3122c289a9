package crosschain

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/client"
	"harbor/internal/crosschain/provider"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/node/server/servertest"
)

// A world does random things to a network, and shows every block to the model. The validator v0
// never offends or withdraws, so that there is always one to take a seat.
type world struct {
	*ledgertest.Network
	nodes      *servertest.Network
	model      *model
	outsider   *outsider
	random     *rand.Rand
	validators []string
	inFlight   []flight
	// relayDown holds the consumers whose relays carry nothing at present, and severed those whose relays
	// stay down until all is healed.
	relayDown, severed map[chain.LedgerID]bool
	// names counts those given out, earlier has exports from before a ledger's end, and dead the ledgers
	// that never run again, since their last state was exported.
	names   int
	earlier map[*entry]*export
	dead    map[*ledgertest.Ledger]bool
	// lastOffender goes on double-signing, so that evidence also comes after its slash.
	lastOffender string
	// rewardsRandom chooses the fees, the claims and the commissions, and endRandom the closings and the votes on ends.
	rewardsRandom, endRandom *rand.Rand
}

type flight struct {
	delivery *chain.Delivery
	to       *ledgertest.Ledger
	due      chain.Time
}

var users = []string{"alice", "bob", "carol"}

// founded is in the past, since clients ask for a ledger's successor only when it has been silent.
const founded chain.Time = 1_600_000_000_000

func newWorld(t testing.TB, seed uint64) *world {
	w := &world{
		random: rand.New(rand.NewPCG(seed, 0)), relayDown: map[chain.LedgerID]bool{}, severed: map[chain.LedgerID]bool{},
		earlier: map[*entry]*export{}, dead: map[*ledgertest.Ledger]bool{},
	}
	s := chain.DevnetSettings()
	s.UnbondingPeriod = w.seconds(12, 40)
	s.MaturityPeriod, s.TrustPeriod, s.RetireAfter = w.seconds(3, 12), w.seconds(4, 12), w.seconds(15, 60)
	s.LaunchGrace, s.MaxValidators, s.DowntimeWindow = w.seconds(0, 20), 6, pick[uint64](w, 10, 25)
	s.DoubleSignSlash = pick(w, 5*chain.Percent, 5*chain.Percent, 333_333, chain.Whole)
	s.DowntimeSlash = pick(w, chain.Percent/100, 7*chain.Percent, 60*chain.Percent)
	s.DowntimeOutcome = pick(w, chain.OutcomeBan, chain.OutcomeJail)

	config := ledgertest.Config{Start: founded, Settings: s, Application: choosy, Accounts: users, Consumers: []string{"quill", "tessel", "brightwater"}}
	config.Rules = pick(w, chain.FirstRules, chain.AssetRules, chain.FairRules, chain.NewestRules)
	for i := range 10 {
		w.validators, config.Stakes = append(w.validators, ledgertest.Validator(i)), append(config.Stakes, pick[uint64](w, 1000, 1000, 1777, 3000))
	}
	w.rewardsRandom, w.endRandom = rand.New(rand.NewPCG(seed, 1)), rand.New(rand.NewPCG(seed, 3))
	config.Fee = []uint64{1, 7, 100_003}[w.rewardsRandom.IntN(3)]
	w.nodes = servertest.NewOf(t, config)
	w.nodes.Edit(func(n *ledgertest.Network) { w.Network = n })
	// The world's own relays take the place of the harness's.
	w.Provider.Cut = true
	w.model = newModel(t, w.Network, config.Stakes, slices.Concat(config.Accounts, w.validators))
	w.outsider = &outsider{w.model, w.nodes, rand.New(rand.NewPCG(seed, 2)), map[*entry]string{}, map[chain.Asset]client.Cursor{}}
	w.outsider.serve()
	return w
}

// step makes at most one block on each ledger, and checks them.
func (w *world) step() {
	w.nodes.Edit((*ledgertest.Network).Step)
	w.model.observe()
	w.outsider.serve()
	w.outsider.check()
}

func pick[T any](w *world, options ...T) T { return options[w.random.IntN(len(options))] }

func (w *world) oneIn(n int) bool { return w.random.IntN(n) == 0 }

func (w *world) seconds(least, most int) chain.Duration {
	return chain.Duration(least+w.random.IntN(most-least+1)) * chain.Second
}

// flip turns a fault on about once in every steps, and off again after about lasting.
func (w *world) flip(on bool, every, lasting int) bool {
	if on {
		return !w.oneIn(lasting)
	}
	return w.oneIn(every)
}

func (w *world) secured() []*ledgertest.Ledger {
	return slices.DeleteFunc(slices.Clone(w.Consumers), func(l *ledgertest.Ledger) bool {
		return w.model.consumers[l.ID()].state == provider.StateRetired
	})
}

func (w *world) run(steps int) {
	for range steps {
		w.disrupt()
		for range w.random.IntN(4) {
			w.stake()
		}
		for range w.random.IntN(6) {
			w.trade()
		}
		w.govern()
		w.launch()
		w.end()
		w.earn()
		if w.oneIn(45) {
			w.offend()
		}
		if w.lastOffender != "" && w.oneIn(3) {
			w.accuse(w.lastOffender)
		}
		w.relay()
		w.step()
	}
}

func (w *world) disrupt() {
	if w.oneIn(150) {
		w.Now = w.Now.Add(w.seconds(5, 100))
	}
	w.Provider.Stopped = w.flip(w.Provider.Stopped, 120, 10)
	if w.oneIn(60) {
		w.Provider.Restart()
		w.model.offered = nil
	}
	for _, l := range w.Consumers {
		l.Stopped, w.relayDown[l.ID()] = w.flip(l.Stopped, 150, 15) || w.dead[l], w.flip(w.relayDown[l.ID()], 70, 15)
		if down := w.flip(l.Absent != nil, 100, 20); !down {
			l.Absent = nil
		} else if l.Absent == nil {
			l.Absent = []string{pick(w, w.validators[1:]...)}
		}
		if w.oneIn(100) {
			l.Restart()
		}
	}
}

func (w *world) stake() {
	holder, validator, to := pick(w, users...), pick(w, w.validators...), pick(w, w.validators...)
	if w.oneIn(8) && validator != "v0" {
		holder = validator
	}
	held := w.model.stake.Bonded(position(holder, validator))
	amount := max(1, pick(w, 1, held/3, held/2, held, held+1))
	switch {
	case held == 0 || w.oneIn(3):
		// Now and then one delegation dwarfs the set, so that relays must take smaller steps.
		amount = 1 + w.random.Uint64N(pick[uint64](w, 3, 50, 900, 900, 900, 900, 900, 900, 900, 40_000))
		w.Provider.Send(holder, ledgertest.Delegate(validator, amount))
	case w.oneIn(2) && to != validator:
		w.Provider.Send(holder, ledgertest.Redelegate(validator, to, amount))
	default:
		w.Provider.Send(holder, ledgertest.Undelegate(validator, amount))
	}
}

func (w *world) govern() {
	name := pick(w, w.validators...)
	if w.model.stake.IsJailed(name) || w.oneIn(50) {
		w.Provider.Send(name, provider.Unjail.With(provider.ValidatorName{Validator: name}))
	}
	if w.oneIn(20) {
		l := pick(w, pick(w, w.Consumers...), pick(w, w.Consumers...), pick(w, w.Consumers...), w.Provider)
		l.MoveTo = pick(w, min(l.Head().Rules+1, chain.NewestRules), chain.NewestRules)
	}
	if w.oneIn(20) {
		key := ledgertest.SigningKey(fmt.Sprint(name, w.Now))
		proof := provider.ProveKey(key, w.Provider.Genesis.Network, name, ledgertest.Address(name))
		w.Provider.Send(name, provider.RotateKey.With(provider.KeyRotation{Validator: name, SigningKey: proof}))
	}
}

func (w *world) offend() {
	w.lastOffender = pick(w, w.validators[1:]...)
	w.flee(w.lastOffender)
	w.accuse(w.lastOffender)
}

// accuse has a validator double-sign at several heights of several ledgers. Copies of the evidence
// go to those ledgers and straight to the provider, each with a delay of its own.
func (w *world) accuse(name string) {
	for range 1 + w.random.IntN(5) {
		l := pick(w, slices.Concat(w.Consumers, []*ledgertest.Ledger{w.Provider})...)
		head := l.Head()
		height := head.Height + 1 - min(head.Height, w.random.Uint64N(pick[uint64](w, 1, 10, 10, 60)))
		set, o := head.NextSigners, offence{validator: name, providerHeight: head.NextProviderHeight, anchoredAt: head.NextProviderHeight}
		if height <= head.Height {
			set, o.providerHeight = l.Blocks[height-1].Signers, l.Blocks[height-1].Header.ProviderHeight
		}
		seat, seated := set.ByName(name)
		if !seated {
			continue
		}
		o.stake = set.Members()[seat].Power
		delivery := l.DoubleSign(name, height)
		if anchor := delivery.Evidence.Anchor; anchor != nil {
			o.anchoredAt = anchor.Header.ProviderHeight
		}
		// The same votes with another anchor would need another record.
		if _, repeat := w.model.offences[delivery.Evidence.First.Signature]; repeat {
			continue
		}
		w.model.offences[delivery.Evidence.First.Signature] = o
		for range 1 + w.random.IntN(3) {
			w.inFlight = append(w.inFlight, flight{delivery, pick(w, l, w.Provider), w.Now.Add(w.seconds(0, pick(w, 8, 8, 20)))})
		}
	}
}

// flee has some of a validator's delegators move their stake elsewhere, and withdraw part of it there.
func (w *world) flee(validator string) {
	for _, holder := range users {
		to := pick(w, w.validators...)
		if amount := w.model.stake.Bonded(position(holder, validator)) / 2; amount > 1 && to != validator && w.oneIn(2) {
			w.Provider.Send(holder, ledgertest.Redelegate(validator, to, amount))
			w.Provider.Send(holder, ledgertest.Undelegate(to, w.model.stake.Bonded(position(holder, to))+amount/2))
		}
	}
}

// relay has each route lose some packets, and delay and repeat others.
func (w *world) relay() {
	for _, l := range w.secured() {
		for _, route := range [][2]*ledgertest.Ledger{{w.Provider, l}, {l, w.Provider}} {
			if w.relayDown[l.ID()] || w.severed[l.ID()] || w.oneIn(4) {
				continue
			}
			for packet := route[0].PacketFor(route[1]); packet != nil; {
				w.inFlight = append(w.inFlight, flight{packet, route[1], w.Now.Add(w.seconds(0, pick(w, 0, 0, 0, 3, 25)))})
				if !w.oneIn(5) {
					break
				}
			}
		}
	}
	w.random.Shuffle(len(w.inFlight), func(i, j int) { w.inFlight[i], w.inFlight[j] = w.inFlight[j], w.inFlight[i] })
	w.inFlight = slices.DeleteFunc(w.inFlight, func(f flight) bool {
		if f.due <= w.Now && !f.to.Stopped {
			if f.to.Offer(f.delivery); f.to == w.Provider && f.delivery.Evidence != nil {
				w.model.offered = append(w.model.offered, f.delivery.Evidence)
			}
		}
		return f.due <= w.Now
	})
}

// heal ends every fault, and demands that all withdrawals are paid within the published bound.
func (w *world) heal() {
	w.Provider.Stopped, w.Provider.Cut = false, false
	for _, l := range w.Consumers {
		l.Stopped, l.Absent = w.dead[l], nil
	}
	// The first step saves what was pooled, and each of the two waits ends in the block after its last.
	for range w.model.longestWait()/w.model.settings.BlockInterval + 3 {
		w.step()
	}
	for at := range w.model.stake.Places() {
		require.Zero(w.model.t, at.Left, "%+v is not paid", at)
	}
	for _, l := range w.secured() {
		require.True(w.model.t, l.Head().Retiring || !l.Halted(), "%s has not resumed", l.Genesis.Name)
	}
}
