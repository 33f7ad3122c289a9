package engine_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/codec"
	"harbor/internal/consensus/signer"
	"harbor/internal/p2p/wire"
	"harbor/internal/storage/blockstore"
	"harbor/internal/storage/disk"
)

// lockOnDisk writes a lock to a stopped member's disk. A program from before 0.3.0 may write it without its block.
func (m *member) lockOnDisk(grounds signer.Grounds) {
	t := m.cluster.t
	log := must(blockstore.Open(m.disk, blockstore.Options{}))
	pen := must(signer.Open(m.disk, log, m.Head().Domain, []chain.PrivateKey{keyOf(m.index)}))
	commit := grounds.Lock.Statement
	commit.Kind = chain.KindCommit
	require.NoError(t, pen.Stage(m.cluster.set, commit, grounds))
	must(pen.TakeFlush()())
	require.NoError(t, errors.Join(pen.Close(), log.Close()))
}

// ageVotes makes a stopped member's journal one of a program from before 0.3.0, which never repeats a statement.
func (m *member) ageVotes() {
	t := m.cluster.t
	journal, records, err := disk.OpenJournal(m.disk, "votes")
	require.NoError(t, err)
	front := 1 + len(codec.Encode(&chain.Statement{}))
	records = slices.CompactFunc(records, func(a, b []byte) bool { return bytes.Equal(a[:front], b[:front]) })
	require.NoError(t, errors.Join(journal.Reset(), journal.Append(records...), journal.Close()))
}

func TestALateLockOfAnOlderProgramDoesNotLoseItsBlock(t *testing.T) {
	heightAfterUpgrade := func(locksHaveBlock bool) uint64 {
		c, prepare := stallPastKeptRounds(t)
		losesPrepares := c.loses
		c.loses = func(l letter, m *wire.Message) bool {
			showsLock := m.Certificate != nil && m.Certificate.Kind == chain.KindPrepare || m.Proposal != nil && m.Proposal.Lock != nil
			return showsLock || m.WantCandidate != nil || losesPrepares(l, m)
		}
		c.restartAll(func() {
			holds := func(m *member) bool { return m.wouldRecall(prepare.Block) }
			kept := c.members[slices.IndexFunc(c.members, holds)].recalled()
			grounds := signer.Grounds{Opening: kept.Opening, Lock: c.certify(prepare, 0, 1, 2)}
			if locksHaveBlock {
				grounds.Block = kept.Blocks[len(kept.Blocks)-1]
			}
			for _, m := range slices.DeleteFunc(slices.Clone(c.members), holds)[:2] {
				m.lockOnDisk(grounds)
			}
			for _, m := range c.members {
				m.ageVotes()
			}
		})
		for round := range uint32(16) {
			c.until(func() bool { return c.members[0].Status().Round > prepare.Round+round })
		}
		c.loses = nil
		for end := c.now + 10*time.Minute; c.now < end && c.members[0].Head().Height <= 3; {
			c.pass(time.Second)
		}
		return c.members[0].Head().Height
	}
	require.Greater(t, heightAfterUpgrade(true), uint64(3))
	require.Greater(t, heightAfterUpgrade(false), uint64(3))
}
