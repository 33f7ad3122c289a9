package sim

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/p2p/peer"
	"harbor/internal/p2p/wire"
	"harbor/internal/storage/blockstore"
	"harbor/internal/storage/disk/memdisk"
	"harbor/internal/storage/snapshot"
)

func TestATransactionStandsWhenEveryNodeLosesPowerJustAfterItsReceipt(t *testing.T) {
	t.Parallel()
	s := newScript(t, calmPlan(4, 1))
	for _, c := range s.ledgers {
		s.awaitLevel(c.nodes[0])
		o := s.payThrough(c.nodes[0])
		s.await("the first node has saved it", func() bool { return c.savedAt[o.ID] > 0 })
		for _, n := range s.nodes {
			n.cutPower()
		}
		// The one node that gave the receipt returns last, so the others must reach that block without it.
		witness := c.nodes[slices.IndexFunc(c.nodes, func(n *node) bool { return n.saved == c.savedAt[o.ID] })]
		for _, n := range except(s.nodes, witness) {
			n.start()
		}
		s.grow(c, 1)
		witness.start()
		s.recovers()
		for _, n := range c.nodes {
			height, _, err := n.process.engine.Blocks().Find(o.ID)
			require.NoError(t, err)
			require.Equal(t, c.savedAt[o.ID], height)
		}
	}
}

// A node's state is checked against each header that it saves, so a block applied twice or not at all
// would stop it.
func TestACrashAtAnyDiskOperationAppliesEachBlockOnce(t *testing.T) {
	t.Parallel()
	s := newScript(t, calmPlan(4, 0))
	const operations = 30
	victim := s.nodes[0]
	for operation := range operations {
		s.payThrough(victim)
		victim.disk.FailAfter(operation)
		s.await("it crashes", func() bool { return victim.process == nil })
		s.awaitLevel(victim)
	}
	require.Equal(t, operations, s.counts.Reached["crash between two disk operations"])
	s.recovers()
}

func TestANodeRestartedAfterAFailedFlushKeepsWhatItSavesThroughAPowerCut(t *testing.T) {
	t.Parallel()
	s := newScript(t, calmPlan(4, 0))
	const trials = 20
	victim := s.nodes[0]
	for trial := range trials {
		s.payThrough(victim)
		// The block's own flush follows the node's last vote.
		if trial%2 == 0 {
			s.await("it votes", func() bool { return victim.votedAt == s.now })
			s.runFor(s.upTo(4 * s.plan.latency))
		}
		victim.disk.FailFlush(s.rng)
		s.await("it stops", func() bool { return victim.process == nil })
		s.awaitLevel(victim)
		victim.cutPower()
		victim.start()
		s.awaitLevel(victim)
	}
	require.Equal(t, trials, s.counts.Reached["stop on a failed flush"])
	s.recovers()
}

// The storage packages cut and damage their files at every byte. This takes a sample through a whole node.
func TestATornOrDamagedFileIsRepairedFromPeers(t *testing.T) {
	t.Parallel()
	p := calmPlan(4, 0)
	damageInTurn(t, p, "record", "blocks", "state")
	// Only then do small blocks go to the file of voted blocks.
	p.stageFrom = 0
	damageInTurn(t, p, "voted")
}

func damageInTurn(t *testing.T, p plan, prefixes ...string) {
	s := newScript(t, p)
	s.grow(s.provider(), 10)
	victim := s.nodes[0]
	for _, prefix := range prefixes {
		for trial := range 10 {
			victim.kill()
			spoiled := victim.disk.Clone()
			names := slices.DeleteFunc(must(spoiled.List()), func(name string) bool { return !strings.HasPrefix(name, prefix) })
			file := must(spoiled.Open(pick(s.rng, names[len(names)-1], pick(s.rng, names...))))
			if place := s.rng.Int64N(must(file.Size())); trial%2 == 0 {
				require.NoError(t, file.Truncate(place))
			} else {
				one := []byte{0}
				must(file.ReadAt(one, place))
				must(file.WriteAt([]byte{^one[0]}, place))
			}
			require.NoError(t, file.Sync())
			s.restartFrom(victim, spoiled)
			s.awaitLevel(victim)
		}
	}
	s.recovers()
}

func TestAFullDiskStopsANodeUntilThereIsRoom(t *testing.T) {
	t.Parallel()
	s := newScript(t, calmPlan(4, 0))
	victim := s.nodes[0]
	p := victim.process
	victim.disk.SetCapacity(victim.disk.Used() + 10)
	s.grow(s.provider(), 5)
	require.ErrorContains(t, p.engine.Err(), "free some space")
	require.Less(t, victim.saved+2, s.provider().height())
	victim.disk.SetCapacity(0)
	s.recovers()
}

// leftBehind wipes a node once its peers are far enough on for a snapshot to be worth fetching.
func (s script) leftBehind(n *node) {
	n.kill()
	s.grow(n.ledger, 6*s.plan.snapshotStep)
	s.restartFrom(n, memdisk.New())
}

func TestSyncFinishesPastAPeerThatLies(t *testing.T) {
	t.Parallel()
	s := newScript(t, withCheat(calmPlan(7, 0), badSyncPeer))
	victim, liar := s.nodes[0], s.nodes[6]
	// It hears only the liar at first.
	stop := s.mesh.cuts.add(func(from, to *node) bool { return to == victim && from != liar })
	s.leftBehind(victim)
	s.pass(8 * time.Second)
	require.False(t, victim.process.engine.CaughtUp())
	stop()
	s.recovers()
	require.Positive(t, s.counts.Reached["cheating peer dropped"])
}

func TestAPeerThatDanglesASnapshotHoldsUpNoBlocks(t *testing.T) {
	t.Parallel()
	p := withCheat(calmPlan(4, 0), snapshotDangler)
	// As on a real ledger with little traffic, no honest node will have a snapshot for ten minutes.
	p.snapshotStep, p.latency, p.settings.BlockInterval = 0, 0, 100*chain.Millisecond
	s := newScript(t, p)
	victim := s.nodes[0]
	victim.kill()
	s.grow(s.provider(), 150)
	s.nodes[1].distance, s.nodes[2].distance = 40*time.Millisecond, 40*time.Millisecond
	victim.start()
	s.await("it has caught up", func() bool { return victim.process.engine.CaughtUp() })
	require.Less(t, s.provider().height(), uint64(400), "it had to wait for a snapshot")
}

func TestStrangersCannotOutvoteTheSnapshotThatValidatorsOffer(t *testing.T) {
	t.Parallel()
	// In some of these runs the peers drop the snapshot while it is being fetched.
	for seed := range uint64(24) {
		restoreAmongStrangers(t, seed)
	}
}

func restoreAmongStrangers(t *testing.T, seed uint64) {
	calm := calmPlan(4, 0)
	calm.seed = seed
	s := newScript(t, calm)
	victim := s.nodes[0]
	victim.kill()
	s.grow(s.provider(), 6*s.plan.snapshotStep)
	// Every peer says that it has pruned, so only a snapshot will do.
	stop := s.mesh.sieves.add(func(from, to *node, m *wire.Message) bool {
		if to != victim || m.Status == nil || m.Status.First > 1 {
			return false
		}
		pruned := *m.Status
		pruned.First = 10
		from.process.endTo(victim.process.id).post(&wire.Message{Status: &pruned})
		return true
	})
	s.restartFrom(victim, memdisk.New())
	p, offer := victim.process, wire.Encode(&wire.Message{Status: &wire.Status{Rules: chain.NewestRules, Snapshots: []uint64{1e9}}})
	for stranger := range byte(8) {
		id := peer.ID{31: stranger}
		p.engine.Linked(id, nil)
		s.every(10*time.Millisecond, func() { require.NoError(t, p.engine.Receive(id, offer)) })
	}
	s.pass(20 * time.Second)
	require.True(t, p.engine.CaughtUp())
	stop()
	victim.kill()
	victim.start()
	s.recovers()
}

func TestASnapshotThatAltersWhoLeadsIsRefused(t *testing.T) {
	t.Parallel()
	s := newScript(t, calmPlan(7, 0))
	victim, liar := s.nodes[0], s.nodes[6]
	// Who attended decides who leads. This liar serves a well-formed snapshot that differs only in that.
	served := 0
	liar.validator.cheat = func(e *end, m *wire.Message) bool {
		if m.Chunk == nil || m.Chunk.Data == nil {
			return false
		}
		file := must(liar.disk.Open(snapshotName(liar.disk, m.Chunk.Height)))
		tree := must(must(snapshot.Open(file, must(file.Size()))).Load())
		draft := tree.Draft()
		key, value, _ := draft.Seek([]byte("l/head"), []byte("l/head"))
		absent := []byte(victim.validator.name)
		require.Contains(t, string(value), string(absent))
		draft.Set(slices.Clone(key), []byte(strings.Replace(string(value), string(absent), s.validators[1].name, 1)), nil)
		draft.Commit()
		forged := open(save(tree.Pin()))
		answer := &wire.Chunk{WantChunk: m.Chunk.WantChunk, Data: forged.Manifest()}
		if answer.Piece > 0 {
			answer.Data = must(forged.Chunk(int(answer.Piece) - 1))
			served++
		}
		e.post(&wire.Message{Chunk: answer})
		return true
	}
	stop := s.mesh.cuts.add(func(from, to *node) bool { return to == victim && from != liar })
	hold := s.mesh.sieves.add(func(_, to *node, m *wire.Message) bool {
		return to == victim && m.Block != nil && m.Block.Part == wire.PartBody
	})
	s.leftBehind(victim)
	s.await("the liar is dropped", func() bool { return s.counts.Reached["cheating peer dropped"] > 0 })
	require.Positive(t, served)
	require.Zero(t, victim.saved)
	stop()
	hold()
	s.recovers()
}

func snapshotName(disk *memdisk.Disk, height uint64) string {
	names := must(disk.List())
	return names[slices.IndexFunc(names, func(name string) bool {
		digits, isState := strings.CutPrefix(name, "state-")
		return isState && must(strconv.ParseUint(digits, 10, 64)) == height
	})]
}

func TestASnapshotDownloadResumesAfterACrash(t *testing.T) {
	t.Parallel()
	p := calmPlan(4, 1)
	p.ballast, p.snapshotStep = 25_000, 5
	s := newScript(t, p)
	victim := s.ledgers[1].nodes[0]
	served := map[wire.WantChunk]int{}
	crashed := false
	s.mesh.sieves.add(func(_, to *node, m *wire.Message) bool {
		if to != victim || m.Chunk == nil || m.Chunk.Piece == 0 {
			return false
		}
		if !crashed && m.Chunk.Piece > 2 {
			return true
		}
		served[m.Chunk.WantChunk]++
		return false
	})
	s.leftBehind(victim)
	s.await("two chunks are on their way", func() bool { return len(served) == 2 })
	s.pass(100 * time.Millisecond)
	require.Zero(t, s.counts.Reached["snapshot from peers"])
	victim.cutPower()
	crashed = true
	victim.start()
	s.await("it has the state", func() bool { return s.counts.Reached["snapshot from peers"] == 1 })
	require.Greater(t, len(served), 2)
	for chunk, times := range served {
		require.Equal(t, victim.saved, chunk.Height)
		require.Equal(t, 1, times, "chunk %d", chunk.Piece)
	}
	s.recovers()
}

func TestPruningKeepsWhatEvidenceAndRelaysNeed(t *testing.T) {
	t.Parallel()
	p := calmPlan(4, 1)
	p.settings.BlockInterval, p.settings.TrustPeriod = 10*chain.Second, chain.Minute
	p.settings.MaturityPeriod, p.settings.UnbondingPeriod = 20*chain.Second, chain.Minute
	for i := range p.validators {
		p.validators[i].keepBlocks = 2
	}
	s := newScript(t, p)
	source, consumer := s.provider(), s.ledgers[1]
	s.grow(source, 40)

	// The consumer holds the horizon for longer than a node would otherwise keep any block.
	consumer.relayCuts++
	offence := consumer.newest()
	s.await("the lease ends", func() bool { return consumer.nodes[0].process.engine.Status().Halted })
	require.True(t, source.nodes[0].take(s.sign(source, users[0], "", chain.Minute, provider.Delegate.With(provider.StakeChange{Validator: "v01", Amount: 5}))))
	s.grow(source, 48)
	for _, n := range s.nodes {
		blocks := n.process.engine.Blocks()
		_, err := blocks.Record(1)
		require.ErrorIs(t, err, blockstore.ErrAbsent, "%v has pruned nothing", n)
		for _, b := range n.ledger.blocks[1 : blocks.Last()+1] {
			if b.Header.NextProviderHeight >= source.newest().Header.MaturedThrough {
				require.NoError(t, must(blocks.Header(b.Header.Height)).Verify(n.ledger.genesis.Domain, must(blocks.Signers(b.Header.Height))))
			}
		}
	}
	require.Greater(t, source.nodes[0].process.engine.Blocks().First(), source.newest().Header.MaturedThrough+10, "whole blocks are kept back to the horizon")

	culprit := s.validators[3]
	culprit.cheat = func(*end, *wire.Message) bool { return false }
	evidence := &chain.Evidence{Ledger: consumer.genesis.Ledger, Anchor: must(consumer.nodes[0].process.engine.Blocks().Header(offence.Header.Height))}
	evidence.First = consumer.signAs(culprit, offence.Certificate.Statement)
	evidence.Second = consumer.signAs(culprit, chain.Statement{Kind: chain.KindCommit, Position: offence.Certificate.Position})
	require.NoError(t, port{source.nodes[0].process}.Deliver(t.Context(), &chain.Delivery{Evidence: evidence}))
	s.await("the culprit is banned", func() bool { return s.stake.IsPunished(culprit.name) })

	used := source.nodes[0].disk.Clone()
	consumer.relayCuts--
	s.grow(consumer, 12)
	s.recovers()
	require.Less(t, thinSegments(source.nodes[0].disk), thinSegments(used), "the horizon has moved on, and whole files are gone")
}

func thinSegments(disk *memdisk.Disk) int {
	return len(slices.DeleteFunc(must(disk.List()), func(name string) bool { return !strings.HasPrefix(name, "certificates") }))
}
