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
	"harbor/internal/engine/voting/voted"
	"harbor/internal/p2p/wire"
	"harbor/internal/signer"
	"harbor/internal/storage/blockstore"
	"harbor/internal/storage/disk"
)

// lockOnDisk writes a lock to a stopped member's disk. A program from before 0.3.0 may write it without its block.
func (m *member) lockOnDisk(opening, lock *chain.Certificate, block *chain.Block) {
	t := m.cluster.t
	commit := lock.Statement
	commit.Kind = chain.KindCommit
	require.NoError(t, signer.Import(m.disk, &signer.Memory{Position: lock.Position, Statements: []chain.Statement{commit}, Opening: opening, Lock: lock}))
	if block != nil {
		log := must(blockstore.Open(m.disk, blockstore.Options{}))
		shelf := must(voted.Open(m.disk, log))
		shelf.Stage(commit, lock, block, nil)
		require.NoError(t, errors.Join(shelf.TakeFlush()(), shelf.Close(), log.Close()))
	}
}

// ageVotes makes a stopped member's journal one of a program from before 0.3.0, which never repeats a statement.
func (m *member) ageVotes() {
	t := m.cluster.t
	journal, records, err := disk.OpenJournal(m.disk, voted.FileName)
	require.NoError(t, err)
	front := 1 + len(codec.Encode(&chain.Statement{}))
	records = slices.CompactFunc(records, func(a, b []byte) bool { return bytes.Equal(a[:front], b[:front]) })
	require.NoError(t, errors.Join(journal.Reset(), journal.Append(records...), journal.Close()))
}

func TestALateLockOfAnOlderProgramDoesNotLoseItsBlock(t *testing.T) {
	t.Parallel()
	heightAfterUpgrade := func(locksHaveBlock bool) uint64 {
		c, prepare := stallPastKeptRounds(t)
		losesPrepares := c.loses
		c.loses = func(l letter, m *wire.Message) bool {
			showsLock := m.Certificate != nil && m.Certificate.Kind == chain.KindPrepare || m.Proposal != nil && m.Proposal.Lock != nil
			return showsLock || m.WantCandidate != nil || losesPrepares(l, m)
		}
		c.restartAll(func() {
			holds := func(m *member) bool { return m.wouldRecall(prepare.Block) }
			holder := c.members[slices.IndexFunc(c.members, holds)]
			var block *chain.Block
			if kept := holder.recalled(); locksHaveBlock {
				block = kept[len(kept)-1]
			}
			for _, m := range slices.DeleteFunc(slices.Clone(c.members), holds)[:2] {
				m.lockOnDisk(holder.signer.Status().Opening, c.certify(prepare, 0, 1, 2), block)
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
