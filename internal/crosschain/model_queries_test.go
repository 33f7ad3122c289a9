package crosschain

import (
	"slices"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/crosschain/transfer"
	"harbor/internal/lab/stakemodel"
	"harbor/internal/ledger/ledgertest"
)

// ask is for an answer that the caller holds to the model.
func ask[Request, Answer any](m *model, l *ledgertest.Ledger, query *app.Query[Request, Answer], request Request) Answer {
	m.asked[query.Name()] = true
	return ledgertest.Ask(l, query, request)
}

// checkProviderShown runs every query of the provider, and fails if it has one that the model does not know.
func (m *model) checkProviderShown() {
	clear(m.asked)
	m.checkFundsShown(m.ledgers[0])
	m.checkStakeShown()
	m.checkWithdrawalsShown()
	m.checkValidatorsShown()
	m.checkRewardsShown()
	m.checkPenaltiesShown()
	m.checkLedgersShown()
	m.checkLatenessShown()
	m.checkPassagesShown()
	m.checkTipsShown()
	m.checkEndingsShown()
	m.checkNoIssuerShown()
	m.checkOwnKeyShown()
	require.Empty(m.t, ask(m, m.network.Provider, provider.ModulesQuery, provider.LedgersRequest{}).Ledgers, "every ledger of the model is native")
	for _, query := range provider.Application.AllQueries() {
		require.True(m.t, m.asked[query.Name()], "the model does not cover the query %s", query.Name())
	}
}

// checkNoIssuerShown holds since no currency of the model has one.
func (m *model) checkNoIssuerShown() {
	require.Nil(m.t, ask(m, m.network.Provider, app.OwnCurrency, struct{}{}).Issue)
	require.Empty(m.t, ask(m, m.network.Provider, app.Bans, app.Ban{Asset: 1}).Frozen)
	require.Empty(m.t, ask(m, m.network.Provider, transfer.AllowedQuery, transfer.LineRequest{Ledger: 1}))
}

// checkOwnKeyShown holds since no account of the model changes its keys.
func (m *model) checkOwnKeyShown() {
	alice := ledgertest.Address("alice")
	require.Equal(m.t, ledgertest.Keychain(1, "alice"), ask(m, m.network.Provider, app.AccountKeys, app.BalanceRequest{Account: alice}).Keychain)
	m.network.Provider.Read(app.Namespace, func(v *app.View) {
		_, err := app.ProposedIntent.Answer(v, app.ProposalID{Account: alice, Number: 1})
		require.ErrorIs(m.t, err, app.ErrNoProposal)
	})
	m.asked[app.ProposedIntent.Name()] = true
}

func (m *model) checkTipsShown() {
	for id, c := range m.consumers {
		require.Equal(m.t, c.tip, ask(m, m.network.Provider, provider.TipQuery, provider.LedgerRequest{ID: id}), "after block %d", m.height())
	}
}

func (m *model) checkStakeShown() {
	source, shown := m.network.Provider, map[stakemodel.Place]uint64{}
	for _, holder := range m.holders {
		for request := (&provider.StakeRequest{Account: ledgertest.Address(holder)}); request != nil; {
			page := ask(m, source, provider.StakeQuery, *request)
			for _, d := range page.Delegations {
				shown[stakemodel.Place{Position: position(holder, d.Validator)}] += d.Amount
			}
			for _, w := range page.Withdrawals {
				shown[stakemodel.Place{Position: position(holder, w.Validator), Left: w.Height}] += w.Amount
			}
			request = page.Next
		}
	}
	require.Equal(m.t, m.stake.Places(), shown, "after block %d", m.height())

	overview, head := ask(m, source, provider.OverviewQuery, struct{}{}), source.Head()
	require.Equal(m.t, provider.Overview{
		Height: m.height(), Time: head.Time, Settings: m.settings, Terms: source.Genesis.Terms, Updates: head.Log, Horizon: m.stake.Horizon(),
		HeldBy: overview.HeldBy, Staked: m.stake.Held() + m.ledgers[0].purses[purse{chain.StakePool, chain.ProviderID}], Supply: m.ledgers[0].supply - m.stake.Burned(),
	}, overview)
	m.checkWait(m.stake.Horizon()+1, *overview.HeldBy)
}

func (m *model) checkWithdrawalsShown() {
	left, last := m.stake.Places(), uint64(0)
	for request := new(provider.WithdrawalsRequest); request != nil; {
		page := ask(m, m.network.Provider, provider.WithdrawalsQuery, *request)
		for _, w := range page.Withdrawals {
			at := stakemodel.Place{Position: stakemodel.Position{Holder: w.Account, Validator: w.Validator}, Left: w.Height}
			require.True(m.t, left[at] == w.Amount && w.Height >= last, "%+v is listed wrongly after block %d", w, m.height())
			delete(left, at)
			if w.Height > last {
				m.checkWait(w.Height, w.Wait)
			}
			last = w.Height
		}
		request = page.Next
	}
	for at := range left {
		require.Zero(m.t, at.Left, "%+v is not listed after block %d", at, m.height())
	}
}

func (m *model) checkWait(height uint64, wait provider.Wait) {
	awaited := []string{}
	for _, e := range m.launched()[1:] {
		if c := m.consumers[e.id]; c.state != provider.StateRetired && c.acknowledged < height {
			awaited = append(awaited, e.name)
		}
	}
	require.Equal(m.t, awaited, wait.WaitingFor)
	// Under the second rules transfers spoil the forecast, and those blocks must stay as they are.
	if head := m.network.Provider.Head(); head.Rules != chain.AssetRules {
		require.NotNil(m.t, wait.Latest)
		require.LessOrEqual(m.t, wait.Earliest, *wait.Latest)
		require.LessOrEqual(m.t, wait.Latest.Since(head.Time), m.longestWait()*11/10+15*m.settings.BlockInterval)
	}
}

// checkLatenessShown requires that validators are told of each consumer that lags, of no other, and of a time that leaves room for its retirement.
func (m *model) checkLatenessShown() {
	s, source := m.settings, m.network.Provider
	for id, c := range m.consumers {
		voteBy := ask(m, source, provider.LedgerQuery, provider.LedgerRequest{ID: id}).VoteBy
		late, _ := m.waited(c.acknowledged+1, source.Head().Time, s.MaturityPeriod+s.MaturityPeriod/2+s.MaturityPeriod/256+10*s.BlockInterval)
		require.Equal(m.t, late && c.state == provider.StateRunning, voteBy > 0, "%s after block %d", c.ledger.Genesis.Name, m.height())
		if voteBy > 0 {
			require.Less(m.t, voteBy.Add(s.TrustPeriod+s.ClockAllowance+s.MaturityPeriod), m.past[c.acknowledged+1].time.Add(s.UnbondingPeriod))
		}
	}
}

// longestWait is the published bound on a withdrawal.
func (m *model) longestWait() chain.Duration {
	s := m.settings
	return max(s.UnbondingPeriod, 2*s.MaturityPeriod+s.RetireAfter+s.TrustPeriod+s.ClockAllowance)
}

func (m *model) checkValidatorsShown() {
	source, delegators := m.network.Provider, map[stakemodel.Position]provider.Delegator{}
	for at, amount := range m.stake.Places() {
		d := delegators[at.Position]
		if d.Account = at.Holder; at.Left == 0 {
			d.Amount += amount
		} else {
			d.Unbonding += amount
		}
		delegators[at.Position] = d
	}
	shown := map[stakemodel.Position]provider.Delegator{}
	commissions := ask(m, source, provider.CommissionsQuery, provider.ValidatorsRequest{}).Commissions
	for i, v := range ask(m, source, provider.ValidatorsQuery, provider.ValidatorsRequest{}).Validators {
		_, seated := source.Head().NextSigners.ByName(v.Name)
		require.Equal(m.t,
			[]any{m.stake.Stake(v.Name), seated, m.stake.IsPunished(v.Name), seated && !m.stake.IsPunished(v.Name), v.Name, m.stake.Commission(v.Name)},
			[]any{v.Stake, v.InSet, v.Status == provider.StatusBanned || v.Status == provider.StatusJailed, v.Status == provider.StatusActive, commissions[i].Validator, commissions[i].Rate})
		detail := ask(m, source, provider.ValidatorQuery, provider.ValidatorName{Validator: v.Name})
		require.Equal(m.t, v, detail.Validator)
		against := slices.DeleteFunc(slices.Clone(m.stake.Penalties()), func(p *stakemodel.Penalty) bool { return p.Validator != v.Name })
		require.Len(m.t, detail.Penalties, len(against))
		for _, d := range ask(m, source, provider.DelegatorsQuery, provider.DelegatorsRequest{Validator: v.Name}).Delegators {
			shown[stakemodel.Position{Holder: d.Account, Validator: v.Name}] = d
		}
	}
	require.Equal(m.t, delegators, shown)
}

func (m *model) checkPenaltiesShown() {
	source := m.network.Provider
	records := ask(m, source, provider.PenaltiesQuery, provider.PenaltiesRequest{}).Penalties
	require.Len(m.t, records, len(m.stake.Penalties()), "penalties after block %d", m.height())
	slices.Reverse(records)
	settled := map[string]bool{}
	for i, p := range m.stake.Penalties() {
		r := records[i]
		require.Equal(m.t, p.Verdict, stakemodel.Verdict{
			Validator: r.Validator, Offence: r.Offence, ProviderHeight: r.ProviderHeight, Stake: r.Stake, SlashHeight: r.SlashHeight, Fraction: r.Fraction,
		})
		require.Equal(m.t, p.Of(p.Stake), r.Amount)
		if r.Offence == provider.OffenceDoubleSign {
			settled[r.Validator] = r.SlashHeight < m.height()
		}
	}
	for _, holder := range m.holders {
		account, lost := ledgertest.Address(holder), make([]uint64, len(records))
		for _, loss := range ask(m, source, provider.LossesQuery, provider.LossesRequest{Account: account}).Losses {
			lost[loss.Penalty.Number-1] = loss.Amount
		}
		for i, p := range m.stake.Penalties() {
			require.True(m.t, lost[i] == p.Paid(account) || records[i].Unlisted > 0, "%s is told of a loss of %d to %+v", holder, lost[i], p.Verdict)
		}
	}
	require.False(m.t, ask(m, source, provider.DuplicateQuery, provider.Accusation{Validator: "v0"}))
	for _, o := range m.offences {
		if settled[o.validator] && o.providerHeight >= m.stake.Horizon() {
			accusation := provider.Accusation{Validator: o.validator, ProviderHeight: o.providerHeight, Stake: o.stake}
			require.NotEqual(m.t, m.stake.Counts(o.validator, provider.OffenceDoubleSign, o.providerHeight), ask(m, source, provider.DuplicateQuery, accusation), "%+v", o)
		}
	}
}

// checkPassagesShown leaves most of the answer to the clients' tracking.
func (m *model) checkPassagesShown() {
	require.Zero(m.t, ask(m, m.network.Provider, transfer.PassageQuery, transfer.PassageRequest{}).Refusal)
	for _, j := range m.recent() {
		p := ask(m, m.network.Provider, transfer.PassageQuery, transfer.PassageRequest{TransferID: j.id(), Destination: j.Destination})
		require.True(m.t, j.status == transfer.InFlight || p.Origin.Received >= j.Number && (p.Refusal == "" || p.Refusal == j.Refusal), "%+v of %+v", p, j)
	}
}
