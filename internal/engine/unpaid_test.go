package engine_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/apps/payments"
	"harbor/chain"
	"harbor/internal/crosschain/consumer"
	"harbor/internal/engine"
	"harbor/internal/genesis/firststate"
	"harbor/internal/knownbug"
	"harbor/internal/ledger"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/p2p/wire"
	"harbor/internal/storage/state"
)

// squander empties its sender's account without saying so.
var squander = app.NewOperation("squander", func(c *app.Context, _ struct{}) error {
	return c.Transfer(c.Sender, ledgertest.Address("bob"), c.Balance(c.Sender))
})

type offer struct{ Amount uint64 }

// bid says that it spends an amount, and then fails.
var bid = app.NewOperation("bid", func(*app.Context, offer) error { return errors.New("not on sale") }).
	Spending(func(_ *app.View, o offer) uint64 { return o.Amount })

const floodTxs, floodAccounts = 2000, 12

// newFeeCluster has a fee of 1, and accounts named by number that hold some funds each.
func newFeeCluster(t *testing.T, funds uint64) *cluster {
	return newClusterOf(t, 4, func() (ledger.Rules, *chain.Genesis, *state.Tree) {
		grants := []firststate.Grant{{Account: ledgertest.Address("alice"), Amount: ledgertest.Funds}}
		for i := range floodAccounts {
			grants = append(grants, firststate.Grant{Account: ledgertest.Address(fmt.Sprint(i)), Amount: funds})
		}
		tree := must(firststate.Build(grants))
		genesis := &chain.Genesis{
			Domain: chain.Domain{Network: network, Ledger: 1}, Name: "quill", Time: ledgertest.Epoch, FirstState: tree.Root(),
			Settings: chain.DefaultSettings(), Terms: chain.Terms{Application: "payments", Version: 1, Fee: 1},
		}
		for i := range 4 {
			genesis.Validators = append(genesis.Validators, chain.Validator{Name: ledgertest.Validator(i), Power: 1, Key: keyOf(i).Public()})
		}
		application := &app.Application{Name: "payments", Version: 1, Operations: []app.AnyOperation{payments.Pay, squander, bid}}
		return ledger.Rules{Role: consumer.NewRole(), Application: application}, genesis, tree
	})
}

func paying(amount uint64) chain.Operation {
	return payments.Pay.With(payments.Payment{To: ledgertest.Address("bob"), Amount: amount})
}

func (c *cluster) signedBy(account any, count int, operation chain.Operation) (txs []*chain.Tx) {
	key := ledgertest.Key(fmt.Sprint(account))
	for range count {
		c.salt++
		txs = append(txs, must(chain.SignTx(c.genesis.Network, key, chain.TxBody{
			Ledger: c.genesis.Ledger, MaxFee: 1, Guard: chain.Guard{Expiry: c.members[0].Now().Add(chain.Minute), Salt: c.salt},
			Operations: []chain.Operation{operation},
		})))
	}
	return txs
}

func (c *cluster) signaturesChecked() (sum uint64) {
	for _, m := range c.members {
		sum += m.work.TxSignatures.Load()
	}
	return sum
}

func TestNoSignatureIsCheckedForAFeeThatIsPledgedAlready(t *testing.T) {
	for name, flood := range map[string]struct{ funds, first uint64 }{"one fee": {1, 1}, "emptied by the first": {1 << 20, 1<<20 - 1}} {
		t.Run(name, func(t *testing.T) {
			c := newFeeCluster(t, flood.funds)
			txs := slices.Concat(c.signedBy(0, 1, paying(flood.first)), c.signedBy(0, 500, paying(1)))
			for _, m := range c.members {
				admissions := m.submit(rawOf(txs)...)
				require.Nil(t, admissions[0].Err)
				require.Equal(t, engine.RefusedPoolFull, admissions[1].Err.Code)
				require.Positive(t, admissions[1].Err.RetryAfter)
			}
			c.requireBlock(4, 0, txs[:1])
			require.EqualValues(t, len(c.members), c.signaturesChecked())
		})
	}
}

func TestALeaderTakesFromAllEntryNodesNoMoreThanASenderCanPay(t *testing.T) {
	c := newFeeCluster(t, 100)
	for _, m := range c.members {
		m.take(c.signedBy(0, 50, paying(1))...)
	}
	require.Equal(t, 50, c.txsIn(4))
	for _, m := range c.members {
		require.EqualValues(t, 50, m.work.TxsRun.Load())
		require.Zero(t, m.Status().PoolTxs, "what can no longer be paid has left")
	}
}

func TestPaymentsThatOverspendAreStillSavedAsFailed(t *testing.T) {
	c := newFeeCluster(t, 100)
	for i, tx := range c.signedBy(0, 2, paying(60)) {
		c.members[i].take(tx)
	}
	require.Equal(t, 2, c.txsIn(4)+c.txsIn(5))
}

func TestAPaymentOverTheWholeBalanceHoldsUpNoneOfItsSendersOthers(t *testing.T) {
	c := newFeeCluster(t, 100)
	txs := slices.Concat(c.signedBy(0, 5, paying(1)), c.signedBy(0, 1, paying(500)), c.signedBy(0, 5, paying(1)))
	c.members[0].take(txs...)
	c.requireBlock(4, 0, txs)
}

func TestAnEntryNodeIsNotInDebtForClientsThatSpendWithoutSayingSo(t *testing.T) {
	c := newFeeCluster(t, 2*floodTxs)
	entry, taken := c.members[0], 0
	for account := range floodAccounts {
		height := entry.Head().Height + 1
		c.comingLeader().take(c.signedBy(account, 1, squander.With(struct{}{}))...)
		for _, admission := range entry.submit(rawOf(c.signedBy(account, floodTxs, paying(1)))...) {
			if admission.Err == nil {
				taken++
			}
		}
		honest := c.signedBy("alice", 1, paying(1))
		entry.take(honest...)
		c.reach(height)
		require.False(t, entry.Pending(honest[0].ID))
	}
	require.Less(t, taken, 2*floodTxs)
	for _, m := range c.members {
		require.Zero(t, m.work.Ignored.Load())
	}
}

func TestWhatExpiresBeforeTheNextBlockIsRefusedUncheckedButNotCalledExpired(t *testing.T) {
	c := newCluster(t, 4)
	m := c.members[0]
	expiring := func(after chain.Duration) *chain.Tx {
		return c.payment(func(body *chain.TxBody) { body.Guard.Expiry = m.Head().Time.Add(after) })
	}
	early, inTime := expiring(990), expiring(1010)
	require.Equal(t, engine.RefusedTooLate, m.submit(early.Raw)[0].Err.Code)
	c.comingLeader().offer(c.anyBut(c.comingLeader()).index, early)
	c.pass(200 * time.Millisecond)
	require.Zero(t, c.signaturesChecked())
	m.take(inTime)
	c.requireBlock(4, 0, []*chain.Tx{inTime})
}

func TestACallerHearsOnceWhetherEachTransactionWasSaved(t *testing.T) {
	c := newFeeCluster(t, 100)
	m, fates := c.anyBut(c.comingLeader()), map[bool]int{}
	c.comingLeader().take(c.signedBy(0, 1, paying(99))...)
	txs := slices.Concat(c.signedBy("alice", 3, paying(1)), c.signedBy(0, 2, paying(1)))
	batch := m.Check(rawOf(slices.Concat(txs, txs)), false)
	batch.Settle = func(saved bool) { fates[saved]++ }
	m.Admit(batch)
	require.Empty(t, fates)
	c.reach(6)
	require.Equal(t, map[bool]int{true: 3, false: 2}, fates)
}

// stuff has a forger's listener hear parts of junk, as many as a block can have bytes, and returns how many there are.
func (f *forgery) stuff() (junk int) {
	const parts, perPart = 36, 32
	for number := range uint8(parts) {
		contents := wire.Contents{Txs: rawOf(f.signedBy("nobody", perPart, chain.Operation{Kind: "pay", Body: make([]byte, 16_000)}))}
		word := &wire.BlockPart{Position: f.position, Number: number, Whole: contents.Encode(nil)}
		require.NoError(f.t, f.listener.hear(f.leader.index, &wire.Message{Part: word}))
	}
	return parts * perPart
}

func TestALeadersJunkIsMostlyNotCheckedAndNotKept(t *testing.T) {
	f := newForgery(t)
	f.listener = f.leaderOf(1)
	junk := f.stuff()
	require.Positive(t, f.listener.work.TxSignatures.Load())
	require.Less(t, f.listener.work.TxSignatures.Load(), uint64(junk/2))
	f.skipTo(secondRound)
	f.requireBlock(4, 1, nil)
	require.Zero(t, f.listener.work.TxsRun.Load(), "the next leader has offered the junk again")
}

func TestABlockPastWhatAValidatorChecksIsTakenOnceAQuorumVouchesForIt(t *testing.T) {
	f := newForgery(t)
	f.offer.Txs = append(f.offer.Txs, f.signedBy("nobody", 1000, chain.Operation{Kind: "pay", Body: make([]byte, 16_000)})...)
	block := f.send()
	require.False(t, f.isPrepared())
	commit := chain.Statement{Kind: chain.KindCommit, Position: f.position, Block: block.Header.Hash()}
	require.NoError(t, f.listener.hear(f.leader.index, &wire.Message{Certificate: f.certify(commit, f.allBut(f.listener)...)}))
	require.Equal(t, commit.Block, f.listener.Head().Hash)
}

func TestAnAcceptedPaymentIsSavedThoughItsSenderHasSinceSpentElsewhere(t *testing.T) {
	c := newFeeCluster(t, 1000)
	entry, late := c.anyBut(c.leaderAt(4)), slices.Concat(c.signedBy(0, 1, paying(400)), c.signedBy(0, 1, paying(300)))
	c.loses = func(l letter, m *wire.Message) bool { return l.from == entry.index && m.Forward != nil }
	c.leaderAt(4).take(c.signedBy(0, 1, paying(500))...)
	entry.take(late...)
	require.Equal(t, 1, c.txsIn(4))
	c.loses = nil
	require.Equal(t, 2, c.txsIn(5)+c.txsIn(6)+c.txsIn(7))
}

// outbid has a node accept bids that are all covered, while their sender spends all but some funds through the leader of block 4.
func outbid(t *testing.T, count int, amount, left uint64) (c *cluster, entry *member) {
	return outspend(t, count, bid.With(offer{amount}), left)
}

func outspend(t *testing.T, count int, accepted chain.Operation, left uint64) (c *cluster, entry *member) {
	const funds = 1 << 30
	c = newFeeCluster(t, funds)
	entry = c.anyBut(c.leaderAt(4))
	c.loses = func(l letter, m *wire.Message) bool { return l.from == entry.index && m.Forward != nil }
	c.leaderAt(4).take(c.signedBy(0, 1, paying(funds-1-left))...)
	entry.take(c.signedBy(0, count, accepted)...)
	require.Equal(t, 1, c.txsIn(4))
	c.loses = nil
	return c, entry
}

func TestAcceptedBidsThatTheFundsCoverOnlySinglyAreSavedTogether(t *testing.T) {
	c, entry := outbid(t, 400, 1000, 1900)
	entry.take(c.signedBy("alice", 300, paying(1))...)
	require.Equal(t, 700, c.txsIn(5)+c.txsIn(6)+c.txsIn(7))
}

func TestBidsThatWaitForTheirSendersFundsLeashOthersOnlyBriefly(t *testing.T) {
	c, entry := outbid(t, 400, 19, 400)
	// Leaders would soon save them all.
	c.loses = func(l letter, m *wire.Message) bool { return l.from == entry.index && m.Forward != nil }
	c.reach(8)
	require.Positive(t, entry.Status().PoolTxs)
	entry.take(c.signedBy("alice", 300, paying(1))...)
}

// The funds are exactly the fees, and each amount is a small multiple of one. So the amounts, if a leader kept allowing for them, would leave next to nothing for more fees.
func TestAcceptedBidsAreSavedThoughTheFundsBarelyPayTheirFees(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs 6,000 transactions for 60 blocks")
	}
	const count = 6000
	c, _ := outbid(t, count, 99, count)
	saved := 0
	for height := uint64(5); height <= 66; height++ {
		saved += c.txsIn(height)
	}
	require.Equal(t, count, saved)
}

func TestAcceptedPaymentsToOneselfAreSavedThoughTheFundsBarelyPayTheirFees(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs 6,000 transactions for 60 blocks")
	}
	const count = 6000
	c, _ := outspend(t, count, payments.Pay.With(payments.Payment{To: ledgertest.Address("0"), Amount: 49}), count)
	saved := 0
	for height := uint64(5); height <= 66; height++ {
		saved += c.txsIn(height)
	}
	knownbug.Expect(t, "unspent-amounts-expire", func(t require.TestingT) { require.Equal(t, count, saved) })
}
