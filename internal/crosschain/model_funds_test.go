package crosschain

import (
	"bytes"
	"math"
	"slices"
	"strconv"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/apps/payments"
	"harbor/chain"
	"harbor/client"
	"harbor/codec"
	"harbor/internal/crosschain/provider"
	"harbor/internal/crosschain/transfer"
	"harbor/internal/lab/assetmodel"
	"harbor/internal/ledger/ledgertest"
)

// The model of funds has no queues, packets or books. It works out from what users signed what each
// account must hold, and takes from the ledgers only when a transfer ends.

type purse struct {
	account chain.Address
	asset   chain.Asset
}

// feeCredit stands for an asset in the purse that holds an account's credit.
const feeCredit chain.Asset = math.MaxUint32

// A journey is a transfer as its sender meant it, and how it stands.
type journey struct {
	chain.Transfer
	status string
	// sender saved it in block sentAt, and ender delivered or returned it in block endedAt.
	sender, ender   *entry
	sentAt, endedAt uint64
	// mayMiss means that its destination was not running at some time, and mayBeEarly that the provider
	// had not seen it leave the first rules.
	mayMiss, mayBeEarly bool
}

const neverLeft = "never left"

func (j *journey) id() app.TransferID { return app.TransferID{Origin: j.Origin, Number: j.Number} }

func arguments[T any](m *model, operation chain.Operation) T {
	decoded, err := codec.Decode[T](operation.Body)
	require.NoError(m.t, err)
	return decoded
}

// isClosed reports whether funds would be lost in an account.
func isClosed(e *entry, account chain.Address) bool {
	return slices.Contains([]chain.Address{chain.Abroad, chain.StakePool, chain.DepositPool, chain.CreditPool}, account) || account == escrow && e.id != chain.ProviderID
}

// refusesGift reports whether a consumer keeps another ledger's currency out of its fee pool.
func refusesGift(e *entry, account chain.Address, asset chain.Asset) bool {
	return account == chain.FeePool && e.id != chain.ProviderID && asset != e.line && e.ledger.Head().Rules >= chain.GuardedRules
}

// move takes the funds of a deposit from an account, and gives them to its To.
func (e *entry) move(from chain.Address, d client.Deposit) {
	e.purses[purse{from, d.Asset}] -= d.Amount
	e.purses[purse{d.To, d.Asset}] += d.Amount
	if d.Ledger = e.id; d.To == watched && from != d.To && d.Amount > 0 {
		e.deposits = append(e.deposits, deposit{e.ledger.Head().Height, d})
	}
}

func (e *entry) pay(from, to chain.Address, asset chain.Asset, amount uint64) {
	e.move(from, client.Deposit{Asset: asset, Amount: amount, To: to, From: from, FromLedger: e.line})
}

// followFunds takes a ledger's newest block.
func (m *model) followFunds(e *entry, block *ledgertest.Block) {
	for i, raw := range block.Body.Txs {
		tx, err := chain.ParseTx(block.Header.Network, raw)
		require.NoError(m.t, err)
		result := &block.Results[i]
		if operation := tx.Operations[0]; operation.Kind == provider.Close.Kind() {
			require.Empty(m.t, result.Failure)
			m.takeClosing(arguments[provider.Closing](m, operation))
			continue
		}
		m.payFee(e, tx.Sender, result.Events[0].To)
		m.followEvents(e, result.Events, false)
		m.transact(e, tx, result)
	}
	if e.id == chain.ProviderID {
		m.decideEnds(block.Signers)
	}
	m.followEvents(e, block.Events(), true)
	_, err := e.account.Observe(block.Header.Time, allEvents(block))
	require.NoError(m.t, err)
}

func (m *model) payFee(e *entry, sender, collector chain.Address) {
	require.True(m.t, collector == chain.FeePool || e.ledger.Head().Rules < chain.AssetRules)
	fee := e.ledger.Genesis.Terms.Fee
	var sponsored uint64
	if e.ledger.Head().Rules >= chain.FairRules {
		sponsored = min(fee, e.purses[purse{sender, feeCredit}])
	}
	e.purses[purse{sender, feeCredit}] -= sponsored
	e.purses[purse{chain.CreditPool, e.line}] -= sponsored
	e.purses[purse{sender, e.line}] -= fee - sponsored
	e.purses[purse{collector, e.line}] += fee
	m.seen["fees paid from credit"] += int(min(sponsored, 1))
}

// transact relies on the world's transactions having one operation each.
func (m *model) transact(e *entry, tx *chain.Tx, result *chain.Result) {
	operation, isFair := tx.Operations[0], e.ledger.Head().Rules >= chain.FairRules
	allows := func(r app.Remittance, isLost bool) bool {
		var want error
		if isLost && isFair {
			want = app.ErrNoKey
		} else if e.purses[purse{tx.Sender, r.Asset}] < r.Amount {
			want = app.ErrInsufficientFunds
		}
		require.Equal(m.t, app.FailureCode(want), result.Failure, "%s of %+v on %v", operation.Kind, r, e)
		m.seen[operation.Kind+" "+result.Failure]++
		return want == nil
	}
	pay := func(to chain.Address, asset chain.Asset, amount uint64) {
		if allows(app.Remittance{To: to, Asset: asset, Amount: amount}, isClosed(e, to) || refusesGift(e, to, asset)) {
			e.pay(tx.Sender, to, asset, amount)
		}
	}
	switch operation.Kind {
	case provider.VoteEnd.Kind():
		m.takeEndBallot(arguments[provider.EndBallot](m, operation), result.Failure)
	case payments.Pay.Kind():
		p := arguments[payments.Payment](m, operation)
		pay(p.To, e.line, p.Amount)
	case app.PayAsset.Kind():
		p := arguments[app.AssetPayment](m, operation)
		pay(p.To, p.Asset, p.Amount)
	case app.SendTransfer.Kind():
		// The sending ledger cannot know the destination's own accounts.
		if r := arguments[app.Remittance](m, operation); allows(r, isClosed(m.ledgers[0], r.To)) {
			numbered, _ := chain.TransferOf(result.Events[len(result.Events)-1])
			m.send(e, tx.Sender, numbered.Number, r)
		}
	case app.Sponsor.Kind():
		s := arguments[app.Sponsorship](m, operation)
		if allows(app.Remittance{To: s.Account, Asset: e.line, Amount: s.Amount}, isClosed(e, s.Account) || s.Account == chain.FeePool) {
			e.pay(tx.Sender, chain.CreditPool, e.line, s.Amount)
			e.purses[purse{s.Account, feeCredit}] += s.Amount
		}
	case provider.Delegate.Kind():
		// What the pool holds is the model of stake's to say.
		if result.Failure == "" {
			e.purses[purse{tx.Sender, e.line}] -= arguments[provider.StakeChange](m, operation).Amount
		}
	case provider.Launch.Kind():
		m.propose(tx, arguments[provider.NewLedger](m, operation), result)
	}
}

// followEvents takes what a ledger does by itself. The model of stake has checked the payouts and the claims.
func (m *model) followEvents(e *entry, events []chain.Event, areOwn bool) {
	for _, event := range events {
		switch t, _ := chain.TransferOf(event); event.Kind {
		case provider.EventPayout:
			e.purses[purse{chain.StakePool, e.line}] += event.Amount
			e.pay(chain.StakePool, event.To, e.line, event.Amount)
		case provider.EventClaim:
			asset, _ := strconv.ParseUint(event.Subject, 10, 32)
			e.pay(chain.FeePool, event.To, chain.Asset(asset), event.Amount)
		case provider.EventLaunched, provider.EventLapsed:
			m.endWait(event)
		case chain.EventArrived, chain.EventReturned:
			m.end(e, t)
		case chain.EventSent:
			if areOwn {
				m.seen["fees sent"]++
				m.send(e, chain.FeePool, t.Number, app.Remittance{
					To: chain.FeePool, Asset: t.Asset, Amount: e.purses[purse{chain.FeePool, t.Asset}], Memo: e.ledger.Head().Time.String(),
				})
			}
		}
	}
}

func (m *model) send(e *entry, from chain.Address, number uint64, r app.Remittance) {
	e.pay(from, chain.Abroad, r.Asset, r.Amount)
	j := &journey{sender: e, sentAt: e.ledger.Head().Height, status: transfer.InFlight, Transfer: chain.Transfer{
		Origin: e.line, Number: number, Destination: r.Ledger, Asset: r.Asset, From: from, To: r.To, Amount: r.Amount, Memo: r.Memo,
	}}
	require.Nil(m.t, m.numbered[j.id()], "two transfers have one number")
	m.journeys, m.numbered[j.id()] = append(m.journeys, j), j
	m.noteExcuses(j)
}

// destination returns the ledger that would now take a transfer, or nil.
func (m *model) destination(j *journey) *entry {
	if to := m.byID(j.Destination); to != nil && to.ledger != nil {
		return m.heir(to.line)
	}
	return nil
}

// noteExcuses records what could make the provider return a transfer now.
func (m *model) noteExcuses(j *journey) {
	to := m.destination(j)
	j.mayMiss = j.mayMiss || to == nil || to.line == j.Origin || m.state(to) != provider.StateRunning
	j.mayBeEarly = j.mayBeEarly || to != nil && to.ledger.Genesis.Rules < chain.AssetRules && !to.isProven
}

func (m *model) end(e *entry, told chain.Transfer) {
	j := m.numbered[app.TransferID{Origin: told.Origin, Number: told.Number}]
	require.True(m.t, j != nil && j.status == transfer.InFlight, "%+v ends on %v, but is not in flight", told, e)
	to, isFair := m.destination(j), e.ledger.Head().Rules >= chain.FairRules
	reacts := to != nil && to.id != chain.ProviderID
	reasons := map[string]bool{
		app.FailureCode(errUnwanted):              reacts && j.Memo == "refuse",
		app.FailureCode(app.ErrPanic):             reacts && j.Memo == "panic",
		app.FailureCode(app.ErrNoKey):             to != nil && (isClosed(to, j.To) && to.ledger.Head().Rules >= chain.FairRules || refusesGift(to, j.To, j.Asset)),
		app.FailureCode(transfer.ErrNoSuchLedger): j.mayMiss,
		app.FailureCode(transfer.ErrFirstRules):   j.mayBeEarly,
	}
	d := client.Deposit{Asset: j.Asset, Amount: j.Amount, To: j.To, From: j.From, FromLedger: j.Origin, Memo: j.Memo, Transfer: j.Number}
	if j.ender, j.endedAt, j.Refusal = e, e.ledger.Head().Height, told.Refusal; j.Refusal == "" {
		require.Same(m.t, to, e, "%+v arrived on %v", told, e)
		for _, refusal := range []error{errUnwanted, app.ErrPanic, app.ErrNoKey} {
			require.False(m.t, reasons[app.FailureCode(refusal)], "%+v arrived in spite of %v", told, refusal)
		}
		j.status = transfer.Delivered
	} else {
		// A successor starts on the provider's rules, which may be older than those that refused the transfer.
		reasons[app.FailureCode(app.ErrNoKey)] = to != nil && m.find(func(other *entry) bool {
			return other.ledger != nil && other.line == to.line &&
				(isClosed(to, j.To) && other.ledger.Head().Rules >= chain.FairRules || refusesGift(other, j.To, j.Asset))
		}) != nil
		require.True(m.t, e.line == j.Origin && reasons[j.Refusal], "%+v came back to %v", told, e)
		if j.status, d.To, d.Returned, d.Refusal = transfer.Returned, j.From, true, j.Refusal; !isFair {
			d.Memo = ""
		}
	}
	e.move(chain.Abroad, d)
	m.seen[j.status+" "+j.Refusal]++
}

// undoAfter forgets what a ledger did after the block that its successor starts from.
func (m *model) undoAfter(e *entry, height uint64) {
	for _, j := range m.journeys {
		if j.ender == e && j.endedAt > height {
			j.status, j.ender, j.Refusal = transfer.InFlight, nil, ""
			m.seen["arrival undone"]++
		}
		if j.sender == e && j.sentAt > height {
			j.status = neverLeft
			delete(m.numbered, j.id())
			m.seen[neverLeft]++
		}
	}
	e.account = assetmodel.NewAccount(e.id, e.first)
	for _, block := range e.ledger.Blocks[:height] {
		_, err := e.account.Observe(block.Header.Time, allEvents(block))
		require.NoError(m.t, err)
	}
}

func stateOf(l *ledgertest.Ledger) (state *assetmodel.State) {
	l.Read(app.Namespace, func(v *app.View) { state = assetmodel.Read(v) })
	return state
}

// checkQueues demands that every asset is conserved, and every transfer in flight in exactly one queue.
func (m *model) checkQueues() {
	var accounts []*assetmodel.Account
	var states []*assetmodel.State
	var hubs []*assetmodel.Hub
	for _, e := range m.launched() {
		if accounts = append(accounts, e.account); e.successor != nil {
			continue
		}
		m.network.Provider.Read(app.Namespace, func(v *app.View) {
			hub, err := assetmodel.ReadHub(v, e.line)
			require.NoError(m.t, err)
			states, hubs = append(states, stateOf(e.ledger)), append(hubs, hub)
			if m.network.Provider.Head().Rules >= chain.FairRules && e.ledger.Head().Rules < chain.AssetRules {
				require.Equal(m.t, e.queued, hub.Sent, "the provider has queued a transfer that %v may never read", e)
			}
			e.queued = hub.Sent
		})
		m.checkRoom(e.ledger)
	}
	balance, err := assetmodel.Reconcile(accounts, true)
	require.NoError(m.t, err)
	require.NoError(m.t, balance.CheckQueues(states, hubs))
}

// checkRoom demands that the size which a ledger has kept up, through moves and takeovers, is that of its entries, and
// that its neighbours owe at most a quarter of its limit.
func (m *model) checkRoom(l *ledgertest.Ledger) {
	version := l.Machine().Pin()
	defer version.Release()
	var size int64
	for key, value := range version.Entries {
		if !bytes.HasPrefix(key, []byte("l/")) {
			size += app.CountedSize(l.Head().Moment(), key, value)
		}
	}
	require.EqualValues(m.t, size, l.Head().Room.Size, l.Genesis.Name)
	l.Read(app.Namespace, func(v *app.View) { require.LessOrEqual(m.t, app.OwedByAll(v), l.Head().Room.Limit()/4) })
}

// checkFundsShown holds the queries that every ledger answers to the model.
func (m *model) checkFundsShown(e *entry) {
	supply := e.supply
	for _, account := range m.payees {
		own := e.purses[purse{account, e.line}]
		if e.id == chain.ProviderID && account == chain.StakePool {
			own, supply = own+m.stake.Held(), supply-m.stake.Burned()
		}
		require.Equal(m.t, own, ask(m, e.ledger, app.Balance, app.BalanceRequest{Account: account}), "the balance of %v on %v", account, e)
		if credit := ask(m, e.ledger, app.FeeCredit, app.BalanceRequest{Account: account}); e.ledger.Head().Rules >= chain.FairRules {
			require.Equal(m.t, e.purses[purse{account, feeCredit}], credit)
		}
		want := app.AssetsPage{Currency: e.line, Holdings: []app.Holding{}}
		for _, other := range m.ledgers {
			if amount := e.purses[purse{account, other.id}]; amount > 0 && other.id != e.line && account != chain.Abroad {
				want.Holdings = append(want.Holdings, app.Holding{Account: account, Asset: other.id, Amount: amount})
			}
		}
		require.Equal(m.t, want, ask(m, e.ledger, app.Assets, app.AssetsRequest{Account: account}), "on %v", e)
	}
	require.Equal(m.t, supply, ask(m, e.ledger, app.Supply, struct{}{}))
	require.Zero(m.t, ask(m, e.ledger, app.TraceTransfer, app.TransferID{Origin: e.line}).Refusal)
	for _, j := range m.recent() {
		if j.Origin == e.line {
			require.Equal(m.t, j.Refusal, ask(m, e.ledger, app.TraceTransfer, j.id()).Refusal)
		}
	}
}

// recent returns the last few transfers that left.
func (m *model) recent() []*journey {
	return slices.DeleteFunc(slices.Clone(m.journeys[max(0, len(m.journeys)-20):]), func(j *journey) bool { return j.status == neverLeft })
}
