package roundblock

import (
	"fmt"
	"time"

	"harbor/internal/engine/pace"
	"harbor/internal/engine/peerset"
	"harbor/internal/engine/verify"
	"harbor/internal/p2p/compact"
	"harbor/internal/p2p/wire"
)

// OnPart takes the leader's word on a part, which comes alone or with a shard.
func (b *Block) OnPart(word *wire.BlockPart, shard *wire.Shard, from *peerset.Peer, now time.Duration) (onward []peerset.Letter, err error) {
	switch {
	case b.isOwn:
		return nil, nil
	case shard != nil:
		onward, err = b.stream.OnShard(shard, from, now)
	default:
		err = b.stream.OnPart(word, from, now)
	}
	if b.stream.HeardAt != 0 {
		b.Stamp(&b.Trace.FirstPart)
	}
	return onward, err
}

// mostChecking lets a small part pass a large one, and leaves the other threads to the links.
const mostChecking = 2

// Follow starts to check the parts of another's block that are whole, and returns the requests for those
// that are overdue. certified means that a quorum has vouched for the proposed block.
func (b *Block) Follow(certified bool, alarm *pace.Alarm) []peerset.Letter {
	if b.isOwn || b.run.IsOver() {
		return nil
	}
	if b.IsWhole() {
		b.Stamp(&b.Trace.Whole)
	} else if alarm.Reached(b.chokesAt) {
		b.chokesAt = pace.Never
		b.config.OnChoked()
	}
	for b.checking < mostChecking {
		number, join := b.stream.TakeWhole()
		if number < 0 {
			break
		}
		if join == nil {
			b.run.Put(number, &verify.Part{})
		} else {
			b.check(number, join, certified)
		}
	}
	return b.stream.Pull(alarm)
}

func (b *Block) check(number int, join func() ([]byte, error), certified bool) {
	c := &b.config
	recall := compact.Recall{History: c.Past.history, Read: c.Past.savedBody}
	var part *verify.Part
	var err error
	b.checking++
	c.Background(func() {
		var raw []byte
		if raw, err = join(); err != nil {
			return
		}
		var contents *wire.Contents
		if contents, err = wire.DecodeContents(raw, &recall, &b.tab); err == nil {
			c.Work.PartBytes.Add(uint64(len(raw)))
			c.Work.PartTxs.Add(uint64(len(contents.Txs)))
			part, err = c.Verifier.Part(contents, b.parent, certified)
		}
	}, func() {
		c.Past.history = c.Past.history.OrLonger(recall.History)
		if b.checking--; err != nil {
			b.run.Fail(fmt.Errorf("part %d: %w", number, err))
		} else {
			b.put(number, part)
		}
	})
}
