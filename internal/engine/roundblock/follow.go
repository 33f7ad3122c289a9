package roundblock

import (
	"errors"
	"fmt"
	"time"

	"harbor/chain"
	"harbor/internal/engine/outbox"
	"harbor/internal/engine/peerset"
	"harbor/internal/engine/verify"
	"harbor/internal/p2p/compact"
	"harbor/internal/p2p/wire"
)

// OnPart takes the leader's word on a part, which comes alone or with a shard.
func (b *Block) OnPart(word *wire.BlockPart, shard *wire.Shard, from *peerset.Peer, now time.Duration) (onward []outbox.Letter, err error) {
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

// TakesParts reports whether the block is another's, and more of its parts would be checked. Until a quorum has certified
// it, that is only so many bytes of transactions, since a leader can sign any amount that no block could hold.
func (b *Block) TakesParts(mostBytes int, certified bool) bool {
	return !b.isOwn && !b.run.IsOver() && b.txBytes.Load() <= int64(limit(mostBytes, certified))
}

func limit(mostBytes int, certified bool) int {
	if certified {
		return chain.MaxBodyBytes
	}
	return mostBytes
}

// Follow starts to check the parts that are whole, as far as TakesParts allows.
func (b *Block) Follow(mostBytes int, certified bool) {
	if b.isOwn || b.run.IsOver() {
		return
	}
	if b.IsWhole() {
		b.Stamp(&b.Trace.Whole)
	}
	if !b.TakesParts(mostBytes, certified) {
		return
	}
	mostBytes = limit(mostBytes, certified)
	for _, part := range b.excess {
		b.check(part, certified, mostBytes)
	}
	for b.excess = nil; b.checking < mostChecking; {
		number, join := b.stream.TakeWhole()
		if number < 0 {
			break
		}
		if join == nil {
			b.run.Put(number, &verify.Part{})
		} else {
			b.check(decoded{number: number, join: join}, certified, mostBytes)
		}
	}
}

// A decoded is a whole part, whose contents are nil until a job has joined its shards.
type decoded struct {
	number   int
	join     func() ([]byte, error)
	contents *wire.Contents
}

func (b *Block) check(whole decoded, certified bool, mostBytes int) {
	c := &b.config
	recall := compact.Recall{History: c.Past.before(b.stream.Position().Height), Read: c.Past.savedBody}
	parent, isInherited := b.parent, b.IsInherited()
	var part *verify.Part
	var err error
	b.checking++
	c.Background(func() {
		if whole.contents == nil {
			if whole.contents, err = b.decode(whole.join, &recall); err != nil || b.count(whole.contents) > mostBytes {
				return
			}
		}
		// Its attendance would be checked against the wrong validators.
		if isInherited && whole.contents.Opening != nil {
			err = errors.New("the opening was dealt before the parent was final")
			return
		}
		part, err = c.Verifier.Part(whole.contents, parent, certified)
	}, func() {
		c.Past.lengthen(recall.History)
		b.checking--
		switch {
		case err != nil:
			b.run.Fail(fmt.Errorf("part %d: %w", whole.number, err))
		case part == nil:
			b.excess = append(b.excess, whole)
		default:
			b.put(whole.number, part)
		}
	})
}

func (b *Block) decode(join func() ([]byte, error), recall *compact.Recall) (*wire.Contents, error) {
	raw, err := join()
	if err != nil {
		return nil, err
	}
	contents, err := wire.DecodeContents(raw, recall, &b.tab)
	if err == nil {
		b.config.Work.PartBytes.Add(uint64(len(raw)))
		b.config.Work.PartTxs.Add(uint64(len(contents.Txs)))
	}
	return contents, err
}

// count returns the size of the block's transactions so far, with those of one more part.
func (b *Block) count(contents *wire.Contents) int {
	bytes := 0
	for _, raw := range contents.Txs {
		bytes += len(raw)
	}
	return int(b.txBytes.Add(int64(bytes)))
}
