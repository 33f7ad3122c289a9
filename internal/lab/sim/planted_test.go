package sim

import (
	"encoding/json"
	"flag"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/lab/planttest"
)

var plantedRuns = flag.Int("planted", 0, "plant each bug in a build of its own, and allow this many seeds to catch it")

// A bug is one piece of the product's source, and what to put in its place.
type bug struct{ name, file, right, wrong string }

var bugs = []bug{
	// One block at each height, and saved blocks survive.
	{"weak quorum", "chain/set.go", "3*power > 2*s.power", "2*power > s.power"},
	{"no lock", "internal/consensus/rules.go", "return r.lock.Block == p.block", "return r.lock.Block == p.block || p.fresh"},
	{"lock forgotten in a new round", "internal/consensus/rules.go", "r.round, r.opening, r.current = c.Round+1, c,", "r.lock, r.round, r.opening, r.current = nil, c.Round+1, c,"},
	{"commit on an old prepare certificate", "internal/consensus/rules.go", "r.lock.Round == r.round: // C3", "r.lock.Round <= r.round: // C3"},
	{"no R1 or R2", "internal/consensus/recovery.go", "return at == r.cleared", "return true"},
	{"R1 a round early", "internal/consensus/recovery.go", "Round: at.Round - 1}", "Round: at.Round + 1}"},
	{"R2 a height early", "internal/consensus/recovery.go", "Height: at.Height - 1}", "Height: at.Height + 1}"},
	{"block not flushed", "internal/storage/blockstore/write.go", "w.store(record, draft, disk.File.Sync, sequel...)", "w.store(record, draft, noFlush, sequel...)"},
	{"candidate not flushed", "internal/storage/blockstore/candidate.go", "d.header.Height, disk.File.Sync,", "d.header.Height, noFlush,"},
	{"candidate forgotten at a restart", "internal/engine/voting/voted/files.go", "append(records, noted...)", "append(records, noted[:0]...)"},
	{"certificate put on another candidate", "internal/storage/blockstore/block.go", "held.Header != r.Header", "held.Header.Height != r.Header.Height"},
	{"record not flushed", "internal/signer/record.go", "return f.file.Sync()", "return nil"},
	{"signer signs twice", "internal/signer/rules.go", "signed.Kind == s.Kind {", "false {"},
	{"signer ignores its lock", "internal/signer/rules.go", "c.Lock != nil && c.Lock.Block != s.Block", "false"},
	{"signer believes any set", "internal/signer/trust.go", "if !isBelieved && !c.signer.isLiable(", "if false && !c.signer.isLiable("},
	{"vote's block not flushed", "internal/storage/disk/journal.go", "\t\terr = j.file.Sync()\n", ""},
	{"cache trusted after a failed flush", "internal/storage/disk/disk.go", "io.NewOffsetWriter(file, start)", "io.Discard"},
	{"synced block not verified", "internal/engine/catchup/sync.go", "block.Header.Verify(head.Domain, head.NextSigners) != nil", "false"},
	{"transactions not verified", "internal/engine/verify/verify.go", "if !v.allHold(slices.DeleteFunc(slices.Clone(part.Txs), v.isKnown)) {", "if false {"},
	{"every part taken as certified", "internal/engine/roundblock/follow.go", "parent, certified)", "parent, certified || true)"},
	{"attendance not verified", "internal/engine/verify/verify.go", "attendance == nil || parent.Head.Height == 0", "true"},
	{"rebuilt header not compared", "internal/engine/roundblock/block.go", "\tcase b.isOwn:\n",
		"\tcase err == nil:\n\t\tb.state = Valid\n\t\treturn true, &chain.Block{Header: b.proposal.Header, Body: result.Block.Body}, nil\n\tcase b.isOwn:\n"},
	{"replay guard forgotten at a restart", "internal/ledger/machine.go", "recent: loadRecent(version)", "recent: recentTxs{}"},

	// A proven standing hides no block.
	{"a lock passed over in a proof of standing", "chain/standing.go", "w.Height == height && w.Unlocked", "w.Height == height"},
	{"callers' nonces left out of the fold", "internal/engine/prove/batch.go", "nonces[i] = r.nonce", "nonces[i] = chain.Hash{r.nonce[0]}"},

	// Updates in order, and the lease.
	{"reader jumps a gap", "light/packet.go", "\tsize := 0\n", "\tif packet.After.Length > read.Length {\n\t\tread = packet.After\n\t}\n\tsize := 0\n"},
	{"gap in the log passed over", "internal/crosschain/consumer/packet.go", "\tif err != nil {\n\t\treturn err\n\t}\n\tfor i := range updates",
		"\tif packet.After.Length > p.Updates.Length {\n\t\tset = trusted\n\t} else if err != nil {\n\t\treturn err\n\t}\n\tfor i := range updates"},
	{"updates counted but not applied", "internal/crosschain/consumer/packet.go", "p.moveP(b.Context, p.Newest, set)", "p.moveP(b.Context, p.Newest, trusted)"},
	{"stale packet moves P", "internal/crosschain/consumer/packet.go", "\tif p.isFresh(header, b.Time) {", "\tif true {"},
	{"ignored lease", "internal/crosschain/consumer/terms.go", "p.P.Time.Add(p.Settings.TrustPeriod)", "chain.EndOfTime"},
	{"lease from arrival time", "internal/crosschain/consumer/packet.go", "p.moveP(b.Context, p.Newest, set)", "p.moveP(b.Context, providerBlock{header.Height, b.Time}, set)"},

	// A transfer ends exactly once.
	{"double delivery", "app/port.go", "{ port.Received++ }", "{ port.Received += min(1, t.Amount%8) }"},
	{"refund after delivery", "app/port.go", "if err != nil {\n\t\tc.keepRefusedFreeze(&t)\n\t\tt.Refusal = FailureCode(err)",
		"if err != nil || t.Amount%8 == 0 {\n\t\tt.Refusal = FailureCode(ErrFailed)"},
	{"transfer lost at the provider", "internal/crosschain/transfer/hub.go", "\tdefault:\n\t\th.deposit(to, &t)", "\tcase t.Amount%8 > 0:\n\t\th.deposit(to, &t)"},

	// No early release.
	{"release one block early", "internal/crosschain/provider/role.go", ".advance(c, settings))", ".advance(c, settings)+1)"},
	{"first consumer not awaited", "internal/crosschain/provider/gate.go", "for _, r := range g.consumers {", "for _, r := range g.consumers[1:] {"},
	{"unbonding by time alone", "internal/crosschain/provider/history/blocks.go", "end > c.Time || blocks > 0", "end > c.Time && blocks >= 0"},
	{"maturity by time alone", "internal/crosschain/consumer/maturity.go", " || b.Height-m.Height < p.Settings.MaturityBlocks(period)", ""},
	{"block from the future", "internal/consensus/rules.go", "header.Time.Since(arrived) <= r.ClockAllowance &&", ""},

	// One exact penalty.
	{"second slash", "internal/crosschain/provider/penalty/penalty.go", "\tnumber := *answered(v, proof.Offence)\n",
		"\tif n := answered(v, proof.Offence); *n != 0 && Get(c, *n).Settled {\n\t\t*n = 0\n\t}\n\tnumber := *answered(v, proof.Offence)\n"},
	{"slash on today's stake", "internal/crosschain/provider/evidence.go", "Stake: charge.Offender.Power", "Stake: offender.Stake"},
	{"first evidence wins", "internal/crosschain/provider/penalty/docket.go", "marked(c, r.Number, s.Number)", "marked(c, r.Number, min(s.Number, 1))"},
	{"further evidence is a duplicate", "internal/crosschain/provider/penalty/penalty.go", "return graver > 0 && proof.ProviderHeight", "return !r.Settled && proof.ProviderHeight"},
	{"a raise forgets who has paid", "internal/crosschain/provider/stake/sweep.go", "\tif loss != stored {", "\tif false {"},
	{"unbonding stake escapes", "internal/crosschain/provider/stake/charge.go", "until = l.Left", "continue"},
	{"second vote not verified", "light/evidence.go", "return c.evidence.Second.Verify(domain, c.signers)", "return nil"},
}

func TestPlantedBugsAreCaught(t *testing.T) {
	if *plantedRuns == 0 {
		t.Skip("it builds the simulator once for each bug; ask for it with -planted 2000")
	}
	for _, b := range bugs {
		t.Run(b.name, func(t *testing.T) {
			// Most bugs fall to one of the first seeds, so more workers for each would mostly be wasted.
			t.Parallel()
			command := exec.CommandContext(t.Context(), b.build(t), "sim", "--json", "--seed", "1", "--runs", strconv.Itoa(*plantedRuns), "--workers", "8")
			output, err := command.Output()
			require.Error(t, err, "no seed caught the bug")
			var report struct{ Violation *Violation }
			require.NoError(t, json.Unmarshal(output, &report))
			t.Logf("%.300s", report.Violation)
		})
	}
}

// Each of these switches a fast path off. No promise breaks, but a test in fastpaths_test.go must fail.
var slowdowns = []bug{
	{"parts run only after the proposal", "internal/engine/execute/run.go", "\tparts := r.inOrder()\n", "\tif r.end < 0 {\n\t\treturn s, false\n\t}\n\tparts := r.inOrder()\n"},
	{"parts checked only after the proposal", "internal/engine/roundblock/follow.go", "b.checking < mostChecking", "b.checking < mostChecking && b.proposal != nil"},
	{"a final block is run again", "internal/engine/execute/pipeline.go", "executed.Hash == commit.Block", "false"},
	{"nothing written ahead", "internal/engine/execute/pipeline.go", "w.draft.Add(w.building.SoFar())\n\t\tw.building.Settle()", "w.building.Settle()"},
	{"a block goes to the vote journal too", "internal/engine/voter/voter.go", "h.Round.Block.Draft()", "nil"},
	{"known signatures checked again", "internal/engine/verify/verify.go", "return pool.Holds(tx)", "return false"},
	{"helpers at any distance", "internal/engine/peerset/helpers.go", "trips[seat] = s.TripTo(seat)", "trips[seat] = 0"},
	{"no quota for forwards", "internal/engine/forward/quota.go", "TakeOldest(fresh - b.fresh)", "TakeOldest(fresh << 20)"},
	{"parts refer to the wrong past", "internal/engine/roundblock/past.go", "p.index.In(p.before(at.Height))", "p.index.In(p.newest)"},
	{"no beat awaited", "internal/consensus/timeout.go", "min(proposalAt, max(begun, s.HeardAt)+r.Beat)", "max(proposalAt, begun)"},
	{"no beat sent", "internal/engine/lead/lead.go", "l.sentAt + l.pace.Beat()", "l.sentAt + time.Hour"},
	{"no bench", "internal/engine/pace/bench.go", "return r != nil && now < r.until", "return r != nil && false"},
	{"no limit on a block's size", "internal/engine/flow/window.go", "max(int(bytes), leastBlockBytes)", "max(int(bytes), chain.MaxBlockTxBytes)"},
}

// Each of these is in quick blocks, which the first seeds do not draw.
var quickBugs = []bug{
	{"a turn may be dragged out", "internal/engine/follow/outline.go", "return block.IsQuick() &&", "return false &&"},
	{"an outline's lies about time pass", "internal/engine/follow/outline.go", "h.Round.Block.Trace.Proposed", "block.Header.Time"},
	{"a stale part is a forgery", "internal/engine/follow/follow.go", "spread.ErrUnsigned) &&", "spread.ErrUnsigned) && false &&"},
	{"helpers pass nothing on early", "internal/engine/ahead/ahead.go", "m.Shard != nil && m.Shard.PassOn &&", "false &&"},
	{"attendance is the parent's", "internal/engine/verify/verify.go", "parent.Head.FullSigners()", "parent.Head.Signers"},
	{"maturity counts quick blocks", "internal/crosschain/consumer/maturity.go", "b.Height-m.Height", "b.Number-m.Height"},
	{"full machines keep quick blocks", "internal/engine/propose/gap.go", "busyShare = 3", "busyShare = 0"},
	{"a rider holds its carrier back", "internal/engine/propose/quick.go", "h.IsHistory() ||", "h.IsHistory() || p.Router.Carrier.HasRiders() ||"},
}

func TestPlantedQuickBugsAreCaught(t *testing.T) {
	plantFor(t, "QuickBlocks|QuickLedger|ItsTurn", quickBugs)
}

// Each of these breaks a rule of early votes. The signer stops the first three, and the node then says so.
var earlyBugs = []bug{
	{"an early commit", "internal/engine/voter/early.go", "v.early = chain.Vote{", "statement.Kind = chain.KindCommit; v.early = chain.Vote{"},
	{"an early prepare in round 1", "internal/engine/voter/early.go", "v.early = chain.Vote{", "statement.Round = 1; v.early = chain.Vote{"},
	{"an early prepare too far ahead", "internal/engine/voter/early.go", "v.early = chain.Vote{", "statement.Height += 2; v.early = chain.Vote{"},
	{"a vote on a dead parent counts for locks and evidence", "chain/bound.go", "{domain.Network, parent}", "{domain.Network, Hash{}}"},
	{"an early vote is forgotten", "internal/signer/rules.go", "if c.Add(s, c.proof.Binding); s.Position != c.Position {", "if s.Position != c.Position {"},
	{"an early vote's block is forgotten", "internal/engine/voting/voted/early.go", "return place.journal.Append(codec.Encode(block))", "return nil"},
	{"no Q8", "internal/engine/seat/seat.go", "return s.clearedAt == h.Number", "return true"},
	{"Q8 a height short", "internal/engine/seat/seat.go", "ClearsHeight(h.Parent.Height,", "ClearsHeight(h.Number,"},
}

func TestPlantedEarlyBugsAreCaught(t *testing.T) { plantFor(t, "EarlyVote|DeadParent", earlyBugs) }

func TestPlantedSlowdownsAreCaught(t *testing.T) { plantFor(t, "^TestFastPath", slowdowns) }

// Each of these lets a minority take turns. That shows only over more calm blocks than a storm has.
var usurpations = []bug{
	{"the last leader says who is absent", "internal/ledger/head.go", "h.Rota == nil", "true"},
	{"the line follows the stake", "internal/ledger/head.go", "h.Rota.Schedule(height, ahead, h.NextSigners)", "schedule.ByAttendance(h.Domain.Ledger, height, h.NextSigners, nil)"},
	{"the next leader waits to be sent the last block", "internal/engine/voter/count.go", "h.LeadsNext() &&", "false &&"},
}

func TestPlantedUsurpationsAreCaught(t *testing.T) {
	plantFor(t, "^TestAdversariesWithThirtyPercent|^TestALeaderThatIsKept", usurpations)
}

// Planting takes minutes, so without this a change would learn late that it had left a bug behind.
func TestEveryBugStillFitsTheSource(t *testing.T) {
	for _, b := range slices.Concat(bugs, quickBugs, earlyBugs, slowdowns, usurpations) {
		t.Run(b.name, func(t *testing.T) { b.overlay(t) })
	}
}

// plantFor demands that each bug fails one of some tests.
func plantFor(t *testing.T, tests string, bugs []bug) {
	if *plantedRuns == 0 {
		t.Skip("it builds the simulator once for each bug; ask for it with -planted 2000")
	}
	for _, b := range bugs {
		t.Run(b.name, func(t *testing.T) {
			t.Parallel()
			output, _ := exec.CommandContext(t.Context(), "go", "test", "-overlay", b.overlay(t), "-vet=off", "-failfast", "-run", tests, ".").CombinedOutput()
			failed := regexp.MustCompile(`--- FAIL: \S+|breaks "fair turns".*`).FindAllString(string(output), -1)
			require.NotEmpty(t, failed, "no test noticed: %.1000s", output)
			t.Log(failed)
		})
	}
}

func (b bug) overlay(t *testing.T) (path string) {
	return planttest.Overlay(t, filepath.Join("..", "..", "..", b.file), b.right, b.wrong)
}

func (b bug) build(t *testing.T) (program string) {
	program = filepath.Join(t.TempDir(), "harbor-lab")
	output, err := exec.CommandContext(t.Context(), "go", "build", "-ldflags=-s -w", "-overlay", b.overlay(t), "-o", program, "harbor/cmd/harbor-lab").CombinedOutput()
	require.NoError(t, err, "%s", output)
	return program
}
