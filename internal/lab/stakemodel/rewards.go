package stakemodel

import (
	"fmt"
	"maps"
	"math/big"
	"slices"
	"strconv"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
)

// The provider divides each block's fees in steps of 10^-16 of a unit, and a commission splits a step
// in millionths. The model counts in those grains, in integers of any size.
var (
	stepsPerUnit  = big.NewInt(1e16)
	grainsPerUnit = times(stepsPerUnit, uint64(chain.Whole))
)

func times(n *big.Int, factors ...uint64) *big.Int {
	product := new(big.Int).Set(n)
	for _, factor := range factors {
		product.Mul(product, new(big.Int).SetUint64(factor))
	}
	return product
}

// A purse is the fees of one asset. Unlike the provider, the model credits every holder in every block.
type purse struct {
	// held is what has come and is not claimed. Prompt and late are the parts of it that are not shared out.
	held         uint64
	prompt, late instalments
	// local is what was paid in on the provider and is not entered yet, as under version 1 of the rules it never is.
	local uint64
	// carried is the steps that no division has given to anyone.
	carried *big.Int
	// earned is in grains. The position without a validator has what its holder's last claim left.
	earned map[Position]*big.Int
}

type instalments struct{ amount, count uint64 }

func (p *purse) receive(rules uint32, amount uint64, period, interval chain.Duration) {
	to, blocks := &p.prompt, max(1, uint64(period/interval))
	isLate := blocks > 60
	if rules >= chain.StrictRules {
		isLate = chain.Duration(blocks)*interval > 50*chain.Second+10*interval
	}
	if isLate {
		to = &p.late
	}
	weighted := times(big.NewInt(1), to.amount, to.count)
	weighted.Add(weighted, times(big.NewInt(1), amount, blocks))
	to.amount, p.held = to.amount+amount, p.held+amount
	total := new(big.Int).SetUint64(to.amount)
	if rules >= chain.FairRules && blocks < to.count {
		// A stream that is shortened is rounded up.
		weighted.Add(weighted, total).Sub(weighted, big.NewInt(1))
	}
	to.count = weighted.Div(weighted, total).Uint64()
}

func (i *instalments) next() (part uint64) {
	if i.count > 0 {
		part = i.amount / i.count
		i.amount, i.count = i.amount-part, i.count-1
	}
	return part
}

func (p *purse) credit(to Position, grains *big.Int) {
	if p.earned[to] == nil {
		p.earned[to] = new(big.Int)
	}
	p.earned[to].Add(p.earned[to], grains)
}

// claimable splits what a holder has earned with some validators, or with all if none is named.
func (p *purse) claimable(holder chain.Address, validators []string) (units uint64, rest *big.Int, from []Position) {
	sum := new(big.Int)
	for at, grains := range p.earned {
		if at.Holder == holder && (at.Validator == "" || len(validators) == 0 || slices.Contains(validators, at.Validator)) {
			sum, from = sum.Add(sum, grains), append(from, at)
		}
	}
	whole, rest := sum.QuoRem(sum, grainsPerUnit, new(big.Int))
	return whole.Uint64(), rest, from
}

// A commission is what a validator keeps, and has asked to.
type commission struct {
	rate, target chain.Fraction
	nextRise     chain.Time
}

func (c *commission) at(now chain.Time) chain.Fraction {
	for ; c.rate < c.target && c.nextRise <= now; c.nextRise = c.nextRise.Add(chain.Day) {
		c.rate = min(c.rate+chain.Percent, c.target)
	}
	return c.rate
}

// Commission returns what a validator keeps in the newest block.
func (m *Model) Commission(validator string) chain.Fraction {
	return m.standings[validator].commission.at(m.now)
}

func (m *Model) setCommission(_ chain.Address, change provider.CommissionChange) step {
	return step{apply: func() {
		if c := &m.standings[change.Validator].commission; c.target != change.Rate {
			*c = commission{min(c.at(m.now), change.Rate), change.Rate, m.now.Add(chain.Day)}
		}
	}}
}

func (m *Model) claim(holder chain.Address, claim provider.RewardClaim) step {
	var some bool
	for _, p := range m.purses {
		units, _, _ := p.claimable(holder, claim.Validators)
		some = some || units > 0
	}
	return step{must: !some, apply: func() {
		for asset, p := range m.purses {
			units, rest, from := p.claimable(holder, claim.Validators)
			for _, at := range from {
				delete(p.earned, at)
			}
			if p.credit(Position{Holder: holder}, rest); units > 0 {
				m.saw("reward claimed")
				p.held -= units
				m.claims = append(m.claims, chain.Event{Kind: provider.EventClaim, To: holder, Amount: units, Subject: fmt.Sprint(uint64(asset))})
			}
		}
	}}
}

func (m *Model) purse(asset chain.Asset) *purse {
	if m.purses[asset] == nil {
		m.purses[asset] = &purse{carried: new(big.Int), earned: map[Position]*big.Int{}}
	}
	return m.purses[asset]
}

// Share demands that the block paid the claims that it had to, and shared out what is due among set. It
// takes all the block's events, those of transactions too, and follows Elect.
func (m *Model) Share(set *chain.Set, events []chain.Event) error {
	m.takeFees(events)
	due := m.claims
	m.claims = nil
	for _, asset := range slices.Sorted(maps.Keys(m.purses)) {
		p := m.purses[asset]
		amount := p.prompt.next() + p.late.next()
		if m.rules >= chain.StrictRules {
			amount, p.held, p.local = amount+p.local, p.held+p.local, 0
		}
		if amount > 0 {
			m.saw("fees shared")
			m.share(p, amount, set)
			due = append(due, chain.Event{Kind: provider.EventFeesShared, Amount: amount, Subject: fmt.Sprint(uint64(asset))})
		}
		if err := p.checkWhole(); err != nil {
			return err
		}
	}
	return sameEvents(due, events, provider.EventClaim, provider.EventFeesShared)
}

// takeFees enters the consumers' fees, and then what was paid into the pool on the provider.
func (m *Model) takeFees(events []chain.Event) {
	for _, event := range events {
		if event.To != chain.FeePool {
			continue
		}
		switch t, _ := chain.TransferOf(event); {
		case event.Kind == chain.EventArrived && m.rules >= chain.FairRules && t.From != chain.FeePool:
			m.purse(t.Asset).local += t.Amount
		case event.Kind == chain.EventArrived:
			period := 15 * chain.Second
			if sent := new(chain.Time); sent.UnmarshalText([]byte(t.Memo)) == nil {
				period += min(2*m.now.Since(*sent), m.settings.TrustPeriod)
			}
			m.saw("fees of a consumer")
			m.purse(t.Asset).receive(m.rules, t.Amount, period, m.settings.BlockInterval)
		case event.From == chain.Abroad:
		case event.Kind == chain.EventFee || event.Kind == chain.EventTransfer:
			m.purse(chain.ProviderID).local += event.Amount
		case event.Kind == chain.EventAssetMoved:
			asset, _ := strconv.ParseUint(event.Subject, 10, 32)
			m.purse(chain.Asset(asset)).local += event.Amount
		}
	}
	for _, p := range m.purses {
		if p.local > 0 && m.rules >= chain.AssetRules && m.rules < chain.StrictRules {
			p.receive(m.rules, p.local, m.settings.BlockInterval, m.settings.BlockInterval)
			p.local = 0
		}
	}
}

func (m *Model) share(p *purse, amount uint64, set *chain.Set) {
	steps := times(stepsPerUnit, amount)
	steps.QuoRem(steps.Add(steps, p.carried), new(big.Int).SetUint64(set.Power()), p.carried)
	for at, stake := range m.bonded {
		if index, seated := set.ByName(at.Validator); seated {
			rate := m.standings[at.Validator].commission.at(m.now)
			p.credit(at, times(steps, stake, uint64(chain.Whole-rate)))
			p.credit(Position{set.Members()[index].Operator, at.Validator}, times(steps, stake, uint64(rate)))
		}
	}
}

// checkWhole demands that every grain in the purse is waiting, carried or someone's.
func (p *purse) checkWhole() error {
	sum := times(grainsPerUnit, p.prompt.amount+p.late.amount)
	sum.Add(sum, times(p.carried, uint64(chain.Whole)))
	for _, grains := range p.earned {
		sum.Add(sum, grains)
	}
	if held := times(grainsPerUnit, p.held); sum.Cmp(held) != 0 {
		return fmt.Errorf("the fee pool has %v grains, and %v are accounted for", held, sum)
	}
	return nil
}

// Rewards returns what a holder can claim of each asset, without zeros.
func (m *Model) Rewards(holder chain.Address) map[chain.Asset]uint64 {
	rewards := map[chain.Asset]uint64{}
	for asset, p := range m.purses {
		if units, _, _ := p.claimable(holder, nil); units > 0 {
			rewards[asset] = units
		}
	}
	return rewards
}

// Unclaimed returns what the provider's fee pool must hold of an asset.
func (m *Model) Unclaimed(asset chain.Asset) uint64 {
	if p := m.purses[asset]; p != nil {
		return p.held + p.local
	}
	return 0
}
