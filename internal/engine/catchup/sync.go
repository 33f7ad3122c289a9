// Package catchup brings a node level with its peers, and serves peers that are behind. A short gap
// is closed block by block, a long one with a snapshot, and the blocks below a snapshot are fetched
// afterwards. It believes nothing that a peer says until validators who are still liable have signed
// it, or a later header (anchor.go). A peer that lies or dawdles only loses its turn: what peers claim
// decides whom the node asks first (asker.go), and whole answers alone set its pace (lane.go).
//
// Like the engine that calls it, it has no goroutine and no clock.
package catchup

import (
	"log/slog"
	"slices"
	"time"

	"harbor/chain"
	"harbor/internal/engine/outbox"
	"harbor/internal/ledger"
	"harbor/internal/p2p/peer"
	"harbor/internal/p2p/wire"
	"harbor/internal/storage/blockstore"
	"harbor/internal/storage/disk"
	"harbor/internal/storage/state"
	"harbor/light"
)

// A Network is the part of a peer.Mesh that catching up uses.
type Network interface {
	Queued(id peer.ID) int
	Drop(id peer.ID)
	RoundTrip(id peer.ID) time.Duration
}

// Config is what a Sync works with.
type Config struct {
	Domain     chain.Domain
	Checkpoint *light.Checkpoint
	// Liable, if set, speaks for sets that the checkpoint is too far from, such as a halted consumer's.
	Liable light.Liable
	// Tip, if set, gives the newest header that the provider has read of this consumer, or a zero link. It answers at once.
	Tip func() light.Link
	// SnapshotGap is how many turns ahead a snapshot must be to beat running them.
	SnapshotGap uint64
	Disk        disk.FS
	Blocks      *blockstore.Store
	Snapshots   *Snapshots
	Network     Network
	Out         *outbox.Outbox
	Log         *slog.Logger
}

// A Sync is one node's catching up.
type Sync struct {
	config  Config
	asker   asker
	restore *restore
	// download outlasts a restore that is given up, since the next may be of the same snapshot.
	download *download
	tidied   bool
	chase    chase
	pass     pass
	search   search
	belief   belief
	anchor   anchor
	trial    *trial
	mending  *mending
	// proven is the height of the newest snapshot whose block has been trusted.
	proven uint64
	// blocksResumeAt is 0 until a download begins, and again once one has succeeded.
	blocksResumeAt time.Duration
	// roomAt is when to see again whether a state fits the disk, and tooLittle the free room that the last one outgrew.
	roomAt    time.Duration
	tooLittle int64
	// mayGiveUpAt is when a restore may next be ended before it is stuck.
	mayGiveUpAt time.Duration
	// behindSince is when the node was first seen to trail at its head.
	behindSince time.Duration
	// hold is what the last call of Advance was given.
	hold Hold
	// wake is when to look again if nothing changes, so that a level node spends nothing here.
	wake time.Duration
}

// Found is the next step for a node: the block after its head, or the whole state after a later
// block. Header is certified, and goes with either.
type Found struct {
	Header *chain.CertifiedHeader
	Block  *chain.Block
	State  *state.Tree
	// Steps come with a State. They are the headers by which trust reached Header, and that one, in order.
	Steps []*blockstore.Record
}

const (
	// A distant peer needs several round trips to send a block, so many are asked for at once, as far
	// as windowBytes allows.
	leastWindow = 4
	mostWindow  = 32
	windowBytes = 16 << 20
	// nearWait lets a nearby peer get the newest block too, since a distant one needs several round
	// trips to send it.
	nearWait = 150 * time.Millisecond
	never    = time.Duration(1<<63 - 1)
)

// quickBlocksAfter is for a turn that ends on time, which has half of what the rules allow.
func quickBlocksAfter(head *ledger.Head) int { return max(int(head.MostQuickBlocks())/2-1, 0) }

// window returns how many blocks to ask for at once. Small quick blocks may exceed most, up to least turns of them.
func (a *asker) window(least, most int) int {
	return min(max(windowBytes/(1+a.largestAnswer()), least), max(most, a.blocksIn(least)))
}

// NewSync makes a Sync that knows no peer yet.
func NewSync(config Config) *Sync {
	return &Sync{config: config, asker: asker{network: config.Network, out: config.Out}, behindSince: never}
}

// Close closes the file of a snapshot that is half fetched, which a later start resumes.
func (s *Sync) Close() error {
	s.download.dropPages()
	return s.download.close()
}

// OnStatus takes what a peer says that it holds. power is what PowerOf gives for it.
func (s *Sync) OnStatus(id peer.ID, status *wire.Status, power uint64) {
	from := s.asker.source(id)
	if from.weight == 0 && power > 0 {
		from.trialAt = 0
	}
	// A status names only two states, but a peer keeps each that is being fetched. If not, its next answer says so.
	isGiving := s.download != nil && from.fetchedFrom == s.download.height && holdsSnapshot(from.fetchedFrom)(from)
	from.first, from.final, from.snapshots = status.First, status.Final, status.Snapshots
	if isGiving && !holdsSnapshot(from.fetchedFrom)(from) {
		from.snapshots = append(slices.Clip(from.snapshots), from.fetchedFrom)
	}
	from.current = status.Current
	from.weight, from.roundTrip, s.wake = 1+power, s.config.Network.RoundTrip(id), 0
}

// Holds takes a sign that a peer has the blocks up to a height.
func (s *Sync) Holds(id peer.ID, height uint64) {
	from := s.asker.source(id)
	from.final, s.wake = max(from.final, height), 0
}

// NetworkHolds takes a height that over a third of the power has passed. A validator says so only when
// asked, but one that was level when it last spoke most likely holds it too.
func (s *Sync) NetworkHolds(height uint64) {
	for _, from := range s.asker.sources {
		if from.current && from.isValidator() && from.final < height {
			from.final, s.wake = height, 0
		}
	}
}

// Ahead returns the highest block that any peer claims to hold, and the highest snapshot that is known to be final.
func (s *Sync) Ahead() (claimed, proven uint64) { return s.asker.highest(), s.proven }

// Unlinked forgets a peer.
func (s *Sync) Unlinked(id peer.ID) {
	s.asker.forget(id)
	s.wake = 0
}

// Receive takes the answer to a request for a block or a chunk, and reports whether it was asked for.
func (s *Sync) Receive(id peer.ID, m *wire.Message, now time.Duration) (asked bool) {
	if m.Block != nil {
		asked = s.asker.onAnswer(id, request{block: m.Block.WantBlock}, m, m.Block.Header != nil || m.Block.Part == wire.PartAncestors, now)
	} else {
		asked = s.asker.onAnswer(id, request{chunk: m.Chunk.WantChunk}, m, len(m.Chunk.Data) > 0, now)
	}
	if asked {
		s.wake = 0
	}
	return asked
}

// A Hold leaves the next block time to come in another way. Meanwhile no new block is asked for.
type Hold struct {
	// Until is an uptime, and AfterClaim counts from when a peer first claimed the block. Both must pass.
	Until, AfterClaim time.Duration
	// Streaming, unless 0, is the first later block that is on its way by other means. None from there on is asked for ahead.
	Streaming uint64
	// WithResults has blocks fetched whole, so that Sequel can give them before they are run.
	WithResults bool
}

// Advance sends the requests that are due, and returns what it has found, if anything, and when to
// call again. An error is the disk's.
func (s *Sync) Advance(head *ledger.Head, hold Hold, now time.Duration) (found Found, wake time.Duration, err error) {
	if s.config.Snapshots.Damage != nil {
		return Found{}, never, nil
	}
	if head.Height == s.asker.head && now < s.wake && (hold == s.hold || s.behindSince == never) {
		return Found{}, s.wake, nil
	}
	if head.Height != s.asker.head {
		s.asker.head, s.behindSince = head.Height, never
		if head.Height >= s.anchor.top {
			s.anchor = anchor{}
		}
	}
	s.hold, s.asker.quickBlocks = hold, quickBlocksAfter(head)
	s.asker.begin(now)
	s.search.heights = s.search.heights[:0]
	found, restoring, err := s.advanceRestore(head, now)
	if err == nil && found.Header == nil && !restoring {
		found = s.nextBlock(head, now)
		err = s.keepHistory(head)
	}
	s.wake = s.asker.end()
	return found, s.wake, err
}

func (s *Sync) nextBlock(head *ledger.Head, now time.Duration) Found {
	highest := s.asker.highest()
	if highest <= head.Height {
		return Found{}
	}
	s.behindSince = min(s.behindSince, now)
	var linked chain.Hash
	doubts := s.Doubts(head)
	if doubts {
		var known bool
		if linked, known = s.linkedHash(head); !known {
			return Found{}
		}
	}
	blockAt := bodyAt
	if s.hold.WithResults {
		blockAt = recordAt
	}
	askAt, farthest := max(s.hold.Until, s.behindSince+s.hold.AfterClaim), never
	ask, askAhead := s.asker.ask, s.asker.askAhead
	switch {
	case now < askAt:
		// What has been asked for already is still welcome.
		ask, askAhead = s.asker.want, s.asker.want
		s.asker.wakeBy(askAt)
	case now < askAt+nearWait && highest == head.Height+1 && !s.asker.hasAsked(blockAt(highest)):
		s.asker.wakeBy(askAt + nearWait)
		farthest = s.asker.nearby()
	}
	var found Found
	window := uint64(s.asker.window(leastWindow, mostWindow))
	for height := head.Height + 1; height <= min(head.Height+window, highest); height++ {
		suits := func(from *source) bool { return from.roundTrip <= farthest && holdsBlock(height)(from) }
		if height > head.Height+1 {
			if height == s.hold.Streaming {
				askAhead = s.asker.want
			}
			askAhead(blockAt(height), suits)
			continue
		}
		got := ask(blockAt(height), suits)
		if got == nil {
			if now >= askAt && farthest == never {
				s.seek(blockAt(height))
			}
			continue
		}
		block := got.message.Block
		body, fits := wire.ExpandBody(block.Body, &block.Header.Header)
		if block.Header.Header.Height != height || !fits ||
			doubts && block.Header.Certificate.Block != linked || block.Header.Verify(head.Domain, head.NextSigners) != nil {
			s.asker.reject(got)
			continue
		}
		found = Found{Header: block.Header, Block: &chain.Block{Header: block.Header.Header, Body: body}}
	}
	if s.awaitsSequel(head) {
		return Found{}
	}
	return found
}
