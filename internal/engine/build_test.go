package engine_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/consensus"
	"harbor/internal/engine"
	"harbor/internal/genesis/firststate"
	"harbor/internal/ledger"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/p2p/wire"
	"harbor/internal/storage/state"
)

const (
	// parcelSeats is enough for shards to pay, even with one validator absent.
	parcelSeats = 7
	// parcelTxs makes two whole slices and part of a third.
	parcelTxs = 600
)

func (c *cluster) comingLeader() *member { return c.leaderOf(0) }

func (c *cluster) leaderOf(round uint32) *member {
	head := c.members[0].Head()
	return c.members[consensus.NewSchedule(c.genesis.Ledger, head.Height+1, head.NextSigners, head.Absent).Leader(round)]
}

func (m *member) take(txs ...*chain.Tx) {
	for _, tx := range txs {
		require.Nil(m.cluster.t, m.submit(tx.Raw)[0].Err)
	}
}

func (c *cluster) payments(count int) (txs []*chain.Tx) {
	for range count {
		txs = append(txs, c.payment(func(*chain.TxBody) {}))
	}
	return txs
}

func (c *cluster) isOnItsWay(wanted func(from int, message *wire.Message) bool) bool {
	return slices.ContainsFunc(c.letters, func(l letter) bool { return wanted(l.from, c.open(l)) })
}

// nextParcel fills the coming leader's pool. It stops when that has sent its parcel and run one slice.
func (c *cluster) nextParcel() (*member, []*chain.Tx) {
	leader, txs := c.comingLeader(), c.payments(parcelTxs)
	leader.take(txs...)
	c.until(func() bool { return c.isOnItsWay(func(_ int, m *wire.Message) bool { return m.Parcel != nil }) })
	return leader, txs
}

// pass lets the cluster run for a while.
func (c *cluster) pass(span time.Duration) {
	end := c.now + span
	c.until(func() bool {
		return len(c.letters) == 0 && !slices.ContainsFunc(c.members, func(m *member) bool { return m.wake < end })
	})
	c.now = end
}

// requireBlock waits for a height, whose block must be of that round and hold just these transactions.
func (c *cluster) requireBlock(height uint64, round uint32, txs []*chain.Tx) (*chain.Header, *chain.Body) {
	c.t.Helper()
	c.reach(height)
	record := must(c.members[0].Blocks().Record(height))
	require.Equal(c.t, round, record.Certificate.Round, "the round")
	body := must(chain.DecodeBody(record.Body))
	require.Equal(c.t, len(txs), len(body.Txs), "the number of transactions")
	for i, tx := range txs {
		require.Equal(c.t, tx.Raw, body.Txs[i], "transaction %d", i)
	}
	return &record.Header, body
}

func TestAParcelAndItsRemainderMakeOneBlock(t *testing.T) {
	for name, stalls := range map[string]bool{"all slices are run early": false, "the block is due after one slice": true} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, parcelSeats)
			leader, parcel := c.nextParcel()
			due := leader.Now().Add(200 * chain.Millisecond)
			if !stalls {
				c.pass(100 * time.Millisecond)
			}
			first := c.payment(func(body *chain.TxBody) { body.After = &parcel[parcelTxs-1].ID })
			second := c.payment(func(body *chain.TxBody) { body.After = &first.ID })
			// They come in the wrong order, so one waits for the other.
			offer := &wire.Forward{Position: chain.Position{Height: 4}, Txs: [][]byte{second.Raw, first.Raw}}
			require.NoError(t, leader.hear((leader.index+1)%parcelSeats, &wire.Message{Forward: offer}))
			// A block that is made afresh would bear this later time.
			c.now = due.Since(ledgertest.Epoch).Std() + 20*time.Millisecond

			header, _ := c.requireBlock(4, 0, append(parcel, first, second))
			require.Equal(t, due, header.Time)
			c.requireBlock(5, 0, nil)
		})
	}
}

func TestALeaderWhoseClockStepsAfterItsParcelStampsTheBlockAnew(t *testing.T) {
	for name, wrongBy := range map[string]time.Duration{"back": 10 * time.Second, "forward": -10 * time.Second} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, parcelSeats)
			// The last block is old, so that its time does not hold up a slow clock's stamp.
			for _, m := range c.members {
				m.stepped = 20 * time.Second
			}
			leader := c.comingLeader()
			leader.stepped += wrongBy
			_, parcel := c.nextParcel()
			c.pass(100 * time.Millisecond)
			leader.stepped -= wrongBy
			c.requireBlock(4, 0, parcel)
		})
	}
}

func TestALeaderThatWasPausedAfterItsParcelStampsTheBlockAnew(t *testing.T) {
	c := newCluster(t, parcelSeats)
	leader, parcel := c.nextParcel()
	c.now += 10 * time.Second
	leader.Tick()
	i := slices.IndexFunc(c.letters, func(l letter) bool { return c.open(l).Proposal != nil })
	header := c.open(c.letters[i]).Proposal.Header
	require.Equal(t, leader.Now(), header.Time)
	require.EqualValues(t, len(parcel), header.TxCount)
}

func TestARoundSkippedAfterItsParcelLosesNothing(t *testing.T) {
	c := newCluster(t, parcelSeats)
	leader, parcel := c.nextParcel()
	skip := chain.Statement{Kind: chain.KindSkip, Position: chain.Position{Height: 4}}
	for _, m := range c.members {
		// Each joins a skip of over a third.
		for _, from := range c.allBut(m)[:3] {
			require.NoError(t, m.hear(from, &wire.Message{Vote: &wire.Vote{Vote: c.vote(from, skip)}}))
		}
	}
	// Its next slice falls due in a round that has no parcel yet.
	c.until(func() bool { return leader.Status().Round == 1 })
	c.now += 10 * time.Millisecond
	leader.Tick()

	header, _ := c.requireBlock(4, 1, parcel)
	require.NotEqual(t, ledgertest.Validator(leader.index), header.Leader)
	c.requireBlock(5, 0, nil)
}

func TestAnotherBlockMayBecomeFinalBetweenTwoSlices(t *testing.T) {
	c := newCluster(t, parcelSeats)
	leader, parcel := c.nextParcel()
	// The same cluster with empty pools makes the other block.
	idle := newCluster(t, parcelSeats)
	idle.reach(4)
	record, from := must(idle.members[0].Blocks().Record(4)), c.allBut(leader)[0]
	require.NoError(t, leader.hear(from, &wire.Message{Certificate: c.certify(record.Certificate.Statement, c.allBut(leader)...)}))
	require.NoError(t, leader.hear(from, &wire.Message{Candidate: &chain.Block{Header: record.Header, Body: record.Body}}))
	require.Equal(t, record.Certificate.Block, leader.Head().Hash)

	c.now += 10 * time.Millisecond
	leader.Tick()
	require.NoError(t, leader.Err())
	require.Equal(t, len(parcel), leader.Status().PoolTxs)
}

func (c *cluster) allBut(one *member) (others []int) {
	for _, m := range c.members {
		if m != one {
			others = append(others, m.index)
		}
	}
	return others
}

func TestEvidenceThatFollowsAParcelIsInTheNextBlock(t *testing.T) {
	c := newCluster(t, parcelSeats)
	leader, parcel := c.nextParcel()
	offender := c.allBut(leader)[0]
	vote := func(block byte) chain.Vote {
		return c.vote(offender, chain.Statement{Kind: chain.KindPrepare, Position: chain.Position{Height: 3}, Block: chain.Hash{block}})
	}
	// Trying it opens a second draft beside the block's.
	evidence := &chain.Evidence{First: vote(1), Second: vote(2), Anchor: must(leader.Blocks().Header(3))}
	require.NoError(t, leader.Deliver(&chain.Delivery{Evidence: evidence}))
	c.requireBlock(4, 0, parcel)
	c.reach(5)
	_, seated := leader.Head().NextSigners.ByName(ledgertest.Validator(offender))
	require.False(t, seated)
}

func TestAParcelWithAForgedCopyOfAPooledTransactionIsNotPrepared(t *testing.T) {
	for name, forged := range map[string]bool{"a true copy": false, "a forged copy": true} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, parcelSeats)
			leader, genuine := c.comingLeader(), c.payments(1)[0]
			copied := slices.Clone(genuine.Raw)
			if forged {
				copied[len(copied)-len(chain.Signature{})]++
			}
			// A faulty leader leaves out Verify.
			leader.Admit(engine.ParseBatch(c.genesis.Network, [][]byte{copied}))
			for _, index := range c.allBut(leader) {
				c.members[index].take(genuine)
			}
			c.nextParcel()
			_, _, proposal := c.nextProposal()
			require.Empty(t, proposal.Splice.Omitted)
			require.EqualValues(t, parcelTxs+1, proposal.Header.TxCount)

			prepared := false
			c.until(func() bool {
				prepared = prepared || c.isOnItsWay(func(from int, m *wire.Message) bool {
					return from != leader.index && m.Vote != nil && m.Vote.Vote.Kind == chain.KindPrepare
				})
				return prepared || len(c.letters) == 0
			})
			require.Equal(t, !forged, prepared)
		})
	}
}

// newConsumerCluster runs the consumer quill of the network that it returns.
func newConsumerCluster(t *testing.T) (*cluster, *ledgertest.Network) {
	n := ledgertest.New(t, ledgertest.Config{Stakes: ledgertest.Equal(parcelSeats, 1000), Accounts: []string{"alice"}, Consumers: []string{"quill"}})
	quill := n.Consumer("quill")
	c := newClusterOf(t, parcelSeats, func() (ledger.Rules, *chain.Genesis, *state.Tree) {
		grants := []firststate.Grant{{Account: ledgertest.Address("alice"), Amount: ledgertest.Funds}}
		for i := range parcelSeats {
			grants = append(grants, firststate.Grant{Account: ledgertest.Address(ledgertest.Validator(i)), Amount: ledgertest.Funds})
		}
		return quill.Rules(), quill.Genesis, must(firststate.Build(grants))
	})
	return c, n
}

func TestALeaseThatEndsAfterTheParcelCostsNoRound(t *testing.T) {
	c, n := newConsumerCluster(t)
	quill := n.Consumer("quill")
	for head := c.members[0].Head(); head.Time.Add(2*chain.Second) <= head.LeaseEnd; head = c.members[0].Head() {
		c.reach(head.Height + 1)
	}
	leader, _ := c.nextParcel()
	head := leader.Head()
	c.pass(100 * time.Millisecond)

	n.Now = head.LeaseEnd
	require.NoError(t, n.Provider.MakeBlock())
	c.now = head.LeaseEnd.Since(ledgertest.Epoch).Std() + time.Millisecond
	packet := &chain.Packet{CertifiedHeader: n.Provider.Last().CertifiedHeader, After: quill.Genesis.Updates}
	require.NoError(t, leader.Deliver(&chain.Delivery{Packet: packet}))

	_, body := c.requireBlock(head.Height+1, 0, nil)
	require.Len(t, body.Deliveries, 1)
}

func TestAPatientLeaderRecordsACommitThatFollowsItsParcel(t *testing.T) {
	const patientAt, distant = 8, 0
	c := newCluster(t, parcelSeats)
	var delayed []letter
	delayUntil := func(done func() bool) {
		c.until(func() bool {
			c.letters = slices.DeleteFunc(c.letters, func(l letter) bool {
				if l.from == distant && c.open(l).Vote != nil {
					delayed = append(delayed, l)
					return true
				}
				return false
			})
			return done()
		})
	}
	delayUntil(func() bool { return len(c.letters) == 0 && c.members[distant].Head().Height == patientAt })
	require.Equal(t, []string{ledgertest.Validator(distant)}, c.members[distant].Head().Absent)
	_, parcel := c.nextParcel()
	c.letters = append(c.letters, delayed...)

	_, body := c.requireBlock(patientAt+1, 0, parcel)
	require.True(t, body.Attendance.Has(distant))
}
