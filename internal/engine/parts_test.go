package engine_test

import (
	"crypto/sha256"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/engine/spread"
	"harbor/internal/engine/voting/voted"
	"harbor/internal/ledger"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/p2p/wire"
	"harbor/internal/signer"
	"harbor/internal/storage/blockstore"
)

// A forgery is a block 4 of a faulty leader's making, in two parts, for a listener that has heard only its greeting.
type forgery struct {
	*cluster
	leader, listener *member
	position         chain.Position
	offer            ledger.Offer
	// misstate changes the header and the parts after the block has been built.
	misstate func(*chain.Header, *[2]wire.Contents)
}

// greetings is how many parts a leader has sent as soon as its round begins.
const greetings = 1

func newForgery(t testing.TB) *forgery {
	c := newCluster(t, 4)
	f := &forgery{cluster: c, leader: c.comingLeader(), position: firstRound, misstate: func(*chain.Header, *[2]wire.Contents) {}}
	f.listener = c.anyBut(f.leader, c.leaderOf(1))
	f.offer = ledger.Offer{
		Time: f.leader.Now().Add(chain.Second), Leader: ledgertest.Validator(f.leader.index), Txs: c.payments(2),
		Attendance: c.certify(must(f.leader.Blocks().Header(3)).Certificate.Statement, 0, 1, 2, 3),
	}
	return f
}

// build takes the offer's signatures on trust.
func (f *forgery) build() (*chain.Block, [2]wire.Contents) {
	machine := must(ledger.Start(f.origin()))
	for height := uint64(1); height <= 3; height++ {
		record := must(f.leader.Blocks().Record(height))
		machine.Commit(must(machine.Execute(&chain.Block{Header: record.Header, Body: record.Body})))
	}
	block, raw := *must(machine.Build(f.offer)).Block, rawOf(f.offer.Txs)
	parts := [2]wire.Contents{{Txs: raw[:1:1]}, {Opening: &wire.Opening{Time: f.offer.Time, Attendance: f.offer.Attendance}, Txs: raw[1:]}}
	f.misstate(&block.Header, &parts)
	return &block, parts
}

func (f *forgery) messages(header chain.Header, parts ...[]byte) (messages []*wire.Message) {
	for number, part := range parts {
		messages = append(messages, &wire.Message{Part: &wire.BlockPart{Position: f.position, Number: uint8(greetings + number), Whole: part}})
	}
	vote := f.vote(f.leader.index, chain.Statement{Kind: chain.KindProposal, Position: f.position, Block: header.Hash()})
	return append(messages, &wire.Message{Proposal: &wire.Proposal{Vote: vote, Header: header, Parts: uint8(greetings + len(parts))}})
}

func (f *forgery) send() *chain.Block {
	block, parts := f.build()
	for _, message := range f.messages(block.Header, parts[0].Encode(nil), parts[1].Encode(nil)) {
		require.NoError(f.t, f.listener.hear(f.leader.index, message))
	}
	return block
}

func (f *forgery) isPrepared() bool { return f.listener.isCasting(chain.KindPrepare) }

func TestNoInvalidBlockIsPrepared(t *testing.T) {
	valid := newForgery(t)
	valid.send()
	require.True(t, valid.isPrepared())

	misstating := func(misstate func(*chain.Header, *[2]wire.Contents)) func(*forgery) {
		return func(f *forgery) { f.misstate = misstate }
	}
	for name, spoil := range map[string]func(*forgery){
		"a bad signature in the first part": func(f *forgery) { f.offer.Txs[0] = f.withForgery(f.offer.Txs[:1])[0] },
		"a bad signature in the last part":  func(f *forgery) { f.offer.Txs = f.withForgery(f.offer.Txs) },
		"a forged copy of a pooled transaction": func(f *forgery) {
			f.listener.take(f.offer.Txs...)
			f.offer.Txs = f.withForgery(f.offer.Txs)
		},
		"a bad signature in the attendance": func(f *forgery) { f.offer.Attendance.Signatures[0][0]++ },
		"an attendance of half the power":   func(f *forgery) { f.offer.Attendance = f.certify(f.offer.Attendance.Statement, 0, 1) },
		"another leader's name":             func(f *forgery) { f.offer.Leader = ledgertest.Validator(f.listener.index) },
		"a time that is far off":            func(f *forgery) { f.offer.Time = f.offer.Time.Add(30 * chain.Second) },
		"another state":                     misstating(func(header *chain.Header, _ *[2]wire.Contents) { header.State[0]++ }),
		"no opening":                        misstating(func(_ *chain.Header, parts *[2]wire.Contents) { parts[1].Opening = nil }),
		"parts in another order":            misstating(func(_ *chain.Header, parts *[2]wire.Contents) { slices.Reverse(parts[:]) }),
		"rules that nobody has":             misstating(func(_ *chain.Header, parts *[2]wire.Contents) { parts[1].Opening.Rules = 99 }),
		"a body that repeats a transaction": misstating(func(header *chain.Header, parts *[2]wire.Contents) {
			parts[1].Txs = append(parts[1].Txs, parts[0].Txs...)
			header.Body = chain.HashBody((&chain.Body{Attendance: parts[1].Opening.Attendance, Txs: slices.Concat(parts[0].Txs, parts[1].Txs)}).Encode())
		}),
	} {
		t.Run(name, func(t *testing.T) {
			f := newForgery(t)
			spoil(f)
			f.send()
			require.False(t, f.isPrepared())
			f.reach(5)
		})
	}
}

func TestWhatTheLedgerLeavesOutOfAPartIsInNoBlock(t *testing.T) {
	f := newForgery(t)
	evidence := f.doubleSign(0)
	evidence.Evidence.Second.Block[0]++
	f.misstate = func(_ *chain.Header, parts *[2]wire.Contents) {
		parts[1].Txs, parts[1].Opening.Deliveries = append(parts[1].Txs, parts[0].Txs...), []chain.Delivery{*evidence}
	}
	block := f.send()
	require.True(t, f.isPrepared())
	require.Equal(t, block.Body, f.heldBody(block.Header.Hash()))
}

func (f *forgery) heldBody(hash chain.Hash) []byte {
	require.NoError(f.t, f.listener.hear(f.leader.index, &wire.Message{WantCandidate: &wire.WantCandidate{Height: 4, Hash: hash}}))
	candidate := f.open(f.letters[len(f.letters)-1]).Candidate
	body, fits := wire.ExpandBody(candidate.Body, &candidate.Header)
	require.True(f.t, fits)
	return body
}

func TestAPartFromAnotherCountsOnlyWithTheLeadersSignature(t *testing.T) {
	f := newForgery(t)
	other, work := f.anyBut(f.leader, f.listener), &f.listener.work
	_, parts := f.build()
	word := wire.BlockPart{Position: firstRound, Number: 7, Whole: parts[0].Encode(nil)}
	parsed := work.TxsParsed.Load()
	for _, signer := range []*member{other, f.leader} {
		require.Equal(t, parsed, work.TxsParsed.Load())
		word.Signature = keyOf(signer.index).Sign(chain.PartDigest(f.genesis.Domain, word.Unsigned()))
		require.Equal(t, signer == f.leader, f.listener.hear(other.index, &wire.Message{Part: &word}) == nil)
	}
	require.Greater(t, work.TxsParsed.Load(), parsed)
}

func TestPartsAreCheckedAndRunBeforeTheProposalAndNotAgain(t *testing.T) {
	f := newForgery(t)
	block, parts := f.build()
	messages, work := f.messages(block.Header, parts[0].Encode(nil), parts[1].Encode(nil)), &f.listener.work
	f.listener.take(f.offer.Txs[0])
	require.NoError(t, f.listener.hear(f.leader.index, messages[0]))
	require.EqualValues(t, 1, work.TxSignatures.Load(), "the pool's check serves the part")
	require.NoError(t, f.listener.hear(f.leader.index, messages[1]))
	require.EqualValues(t, 2, work.TxSignatures.Load())
	require.EqualValues(t, 2, work.TxsRun.Load())
	require.NoError(t, f.listener.hear(f.leader.index, messages[2]))
	commit := f.certify(chain.Statement{Kind: chain.KindCommit, Position: firstRound, Block: block.Header.Hash()}, f.allBut(f.listener)...)
	require.NoError(t, f.listener.hear(f.leader.index, &wire.Message{Certificate: commit}))
	require.Equal(t, commit.Block, f.listener.Head().Hash)
	require.Equal(t, []uint64{2, 2, 0}, []uint64{work.TxSignatures.Load(), work.TxsRun.Load(), work.LateTxs.Load()})
}

func TestNoVoteLeavesBeforeItsFlush(t *testing.T) {
	f := newForgery(t)
	f.listener.slow = true
	block := f.send()
	for len(f.listener.held) > 0 {
		require.False(t, f.isPrepared())
		f.listener.release()
	}
	require.True(t, f.isPrepared())
	f.listener.disk.Crash(rand.New(rand.NewPCG(1, 2)))
	log := must(blockstore.Open(f.listener.disk, blockstore.Options{}))
	memory := must(signer.Open(signer.Config{Disk: f.listener.disk, Genesis: f.genesis, Keys: []chain.PrivateKey{keyOf(f.listener.index)}})).Status()
	require.Equal(t, []chain.Statement{{Kind: chain.KindPrepare, Position: firstRound, Block: block.Header.Hash()}}, memory.SignedAt(firstRound))
	require.Equal(t, []*chain.Block{block}, must(voted.Open(f.listener.disk, log)).Blocks(firstRound.Height))
}

func TestJobsOfAnEarlierRoundVouchForNoOther(t *testing.T) {
	// The earlier round's jobs are overtaken at each stage in turn.
	for stages := range 3 {
		f := newForgery(t)
		f.listener.slow = true
		f.send()
		for range stages {
			f.listener.release()
		}
		for f.position == firstRound || f.leader == f.listener {
			skip := f.certify(chain.Statement{Kind: chain.KindSkip, Position: f.position}, f.allBut(f.listener)...)
			require.NoError(t, f.listener.hear(f.allBut(f.listener)[0], &wire.Message{Certificate: skip}))
			f.position.Round++
			f.leader = f.leaderOf(f.position.Round)
		}
		f.offer.Leader, f.offer.Txs = ledgertest.Validator(f.leader.index), f.withForgery(f.offer.Txs)
		f.send()
		f.listener.slow = false
		f.listener.settle()
		require.False(t, f.isOnItsWay(func(_ int, m *wire.Message) bool {
			return m.Vote != nil && m.Vote.Vote.Kind == chain.KindPrepare && m.Vote.Vote.Position == f.position
		}))
		require.NoError(t, f.listener.Err())
	}
}

func TestACertificateForOneBlockSparesNoCheckOfAnother(t *testing.T) {
	f := newForgery(t)
	honest, _ := f.build()
	lock := f.certify(chain.Statement{Kind: chain.KindPrepare, Position: firstRound, Block: honest.Header.Hash()}, f.allBut(f.listener)...)
	f.offer.Txs = f.withForgery(f.offer.Txs)
	_, parts := f.build()
	messages := f.messages(honest.Header, parts[0].Encode(nil), parts[1].Encode(nil))
	for _, message := range []*wire.Message{messages[2], {Certificate: lock}, messages[0], messages[1]} {
		require.NoError(t, f.listener.hear(f.leader.index, message))
	}
	require.False(t, f.isPrepared())

	// Nor may its unchecked transactions reach the next round's block.
	skip := f.certify(chain.Statement{Kind: chain.KindSkip, Position: firstRound}, f.allBut(f.listener)...)
	require.NoError(t, f.listener.hear(f.leader.index, &wire.Message{Certificate: skip}))
	require.Equal(t, "bad_signature", f.listener.submit(f.offer.Txs[1].Raw)[0].Err.Code)
}

// FuzzParts has a leader send any two parts, in any order with its proposal. The listener prepares only
// if they make the very block that the leader signed.
func FuzzParts(f *testing.F) {
	_, parts := newForgery(f).build()
	first, last, opening := parts[0].Encode(nil), parts[1].Encode(nil), parts[1].Opening
	for order := range uint8(6) {
		f.Add(first, last, uint8(2), order)
	}
	f.Add(last, first, uint8(2), uint8(0))
	f.Add(first, last, uint8(1), uint8(0))
	f.Add(first, last, uint8(255-greetings), uint8(0))
	f.Add(last, last, uint8(2), uint8(0))
	f.Add([]byte{}, (&wire.Contents{Opening: opening, Txs: slices.Concat(parts[0].Txs, parts[1].Txs)}).Encode(nil), uint8(2), uint8(0))
	for _, stamp := range []chain.Time{0, opening.Time + 1, 1<<63 - 1, chain.EndOfTime} {
		f.Add(first, (&wire.Contents{Opening: &wire.Opening{Time: stamp, Attendance: opening.Attendance}}).Encode(nil), uint8(2), uint8(0))
	}
	f.Fuzz(func(t *testing.T, one, other []byte, count, order uint8) {
		forged := newForgery(t)
		block, _ := forged.build()
		messages := forged.messages(block.Header, one, other)
		messages[2].Proposal.Parts = greetings + count
		if messages = slices.Concat(messages[order%3:], messages[:order%3]); order%6 >= 3 {
			slices.Reverse(messages)
		}
		for _, message := range messages {
			if forged.listener.hear(forged.leader.index, message) != nil {
				break
			}
		}
		if slices.Equal(one, first) && slices.Equal(other, last) && count == 2 || forged.isPrepared() {
			require.True(t, forged.isPrepared())
			require.Equal(t, block.Body, forged.heldBody(block.Header.Hash()))
		}
		forged.reach(5)
	})
}

// dealTo has the coming leader ask a helper to pass on a shard of each of as many parts as a block may
// have, and another member ask for the same. It returns the bytes that this one gets, and those that a third does.
func (c *cluster) dealTo(helper *member, shards int, sign func(*wire.BlockPart)) (served, passedOn int) {
	leader, data, passed := c.comingLeader(), []byte{1}, map[int]int{}
	other, hash := c.anyBut(leader, helper), sha256.Sum256(data)
	for number := range spread.MaxParts {
		word := wire.BlockPart{Position: firstRound, Number: uint8(number), Needed: uint8(shards - 1), Size: uint32(shards - 1)}
		word.Shards = slices.Repeat([]wire.ShardName{{Hash: [16]byte(hash[:])}}, shards)
		sign(&word)
		if helper.hear(leader.index, &wire.Message{Shard: &wire.Shard{Of: word, PassOn: true, Data: data}}) != nil {
			break
		}
		require.NoError(c.t, helper.hear(other.index, &wire.Message{WantShards: &wire.WantShards{Position: firstRound, Part: word.Number}}))
	}
	for _, l := range c.letters {
		if c.open(l).Shard != nil {
			passed[l.to] += len(l.raw)
		}
	}
	return passed[other.index], passed[c.anyBut(leader, helper, other).index]
}

// Otherwise a leader could have everyone hold its helper to account for the checks that fail.
func TestAWordThatItsLeaderDidNotSignGoesNoFurther(t *testing.T) {
	c := newCluster(t, 4)
	served, passed := c.dealTo(c.anyBut(c.comingLeader()), 2, func(*wire.BlockPart) {})
	require.Zero(t, served+passed)
}

func TestLongWordsOnTinyShardsCountTowardAHelpersDuty(t *testing.T) {
	c := newCluster(t, 4)
	leader := c.comingLeader()
	_, passed := c.dealTo(c.anyBut(leader), 255, func(word *wire.BlockPart) {
		word.Signature = keyOf(leader.index).Sign(chain.PartDigest(c.genesis.Domain, word.Unsigned()))
	})
	require.Positive(t, passed)
	require.Less(t, passed, 256<<10)
}

func TestACandidateWithoutACertificateIsNotPrepared(t *testing.T) {
	f := newForgery(t)
	f.misstate = func(h *chain.Header, _ *[2]wire.Contents) { h.State[0]++ }
	block, _ := f.build()
	require.NoError(t, f.listener.hear(f.leader.index, wire.NewCandidate(&block.Header, block.Body)))
	require.NoError(t, f.listener.hear(f.leader.index, f.messages(block.Header)[0]))
	require.False(t, f.isPrepared())
}
