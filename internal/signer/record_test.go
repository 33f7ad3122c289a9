package signer

import (
	"errors"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/storage/disk"
	"harbor/internal/storage/disk/memdisk"
)

func TestAPowerCutAtAnyMomentLosesNoVoteAndLooksLikeNoRestore(t *testing.T) {
	for seed := range uint64(300) {
		rng := rand.New(rand.NewPCG(seed, 0))
		b, folder := newBench(t)
		var round uint32
		for range 3 {
			if folder.FailAfter(rng.IntN(30)); seed%3 == 0 {
				folder.FailFlush(rng)
			}
			for b.restart(); ; round++ {
				b.now = b.now.Add(time.Duration(rng.IntN(6000)) * time.Millisecond)
				if _, err := Ask(b, voteFor(Proof{}.in(1, round+1), skip(1, round+1))); err != nil {
					require.NotErrorAs(t, err, new(*Refusal))
					break
				}
			}
			folder.FailFlush(nil)
			folder.Crash(rng)
			status := b.restart()
			require.False(t, status.Lost, "seed %d", seed)
			require.GreaterOrEqual(t, status.Position.Round, round, "seed %d", seed)
		}
	}
}

func TestAnyOneBadOrRottenPageIsSurvived(t *testing.T) {
	b, whole := newBench(t)
	b.commit(1)
	want := b.Status()
	for offset := int64(0); offset < 2*halfBytes; offset += pageBytes {
		worn, rotten := whole.Clone(), whole.Clone()
		worn.Wear(recordName, offset, offset+pageBytes)
		rotten.SetClock(b.config.Now)
		must(must(rotten.Open(recordName)).WriteAt(slices.Repeat([]byte{0, 0, 0, 9}, pageBytes/4), offset))
		for _, folder := range []*memdisk.Disk{worn, rotten} {
			b.config.Disk = folder
			status := b.restart()
			require.Equal(t, []any{false, want.Statements, want.Lock}, []any{status.Lost, status.Statements, status.Lock})
		}
	}
}

func TestARecordThatCannotBeReadIsNotTakenForAnOlderOne(t *testing.T) {
	b, folder := newBench(t)
	b.commit(1)
	for _, offset := range recordPlaces[0].offsets() {
		folder.Wear(recordName, offset, offset+1)
	}
	_, err := Open(b.config)
	require.True(t, disk.IsUnreadable(err))
	folder.Heal()
	require.NotNil(t, b.restart().Lock)
}

func TestASignerVotesOnAFullDisk(t *testing.T) {
	b, folder := newBench(t)
	require.NoError(t, b.Close())
	folder.SetCapacity(folder.Used())
	b.restart()
	b.commit(1)
	folder.Crash(rand.New(rand.NewPCG(1, 1)))
	status := b.restart()
	require.NotNil(t, status.Lock)
	require.False(t, status.Lost)
}

func TestTheLargestRecordFits(t *testing.T) {
	members := make([]chain.Validator, chain.MaxValidators)
	for i := range members {
		key := keyOf(i).Public()
		members[i] = chain.Validator{Name: key.String()[:32], Power: chain.MaxAmount / 256, Key: key, Address: strings.Repeat("a", 128)}
	}
	last := chain.Statement{Position: at(1<<63, 1<<31)}
	full := &chain.Certificate{Statement: last, Signers: make([]byte, 32), Signatures: make([]chain.Signature, chain.MaxValidators)}
	largest := &state{trust: trust{set: must(chain.NewSet(members))}}
	largest.Memory = Memory{Opening: full, Lock: full, Early: slices.Repeat([]EarlyVote{{Statement: last}}, 64)}
	require.NoError(t, (&recordFile{fs: memdisk.New(), now: time.Now}).store(largest))
}

// A plain cp keeps no times. Where folders take no label, only their lateness shows it.
func TestARecordThatWasCopiedOverItsOwnFileKnowsIt(t *testing.T) {
	for _, takesLabels := range []bool{false, true} {
		b, folder := newBench(t)
		seconds := uint64(1)
		if !takesLabels {
			b.config.Disk, seconds = struct{ disk.FS }{folder}, 6
			b.restart()
		}
		b.commit(1)
		backup := folder.Clone()
		for height := range seconds {
			b.now = b.now.Add(time.Second)
			b.commit(height + 2)
		}
		folder.Overwrite(backup, false)
		require.True(t, b.restart().Copied)
	}
}

func TestCopiesOnARealDisk(t *testing.T) {
	for _, c := range []struct {
		restore string
		// stops and stopsAgain say whether the signer is closed before the backup, and before the restore.
		stops, stopsAgain, isCopy bool
	}{
		{"rm -r home && cp -a backup home", false, false, true},
		{"rm -r home && cp -a backup home", true, true, true},
		{"cp -a backup/. home", false, false, true},
		{"cp -a backup/. home", true, true, true},
		{"cp backup/record home/record", true, false, true},
		{"cp backup/record home/record", false, true, true},
		{"cp backup/record home/record", false, false, true},
		{"cp -r backup/. home", false, false, true},
		{"dd if=backup/record of=home/record conv=notrunc", false, false, true},
		{"true", false, false, false},
		{"chmod 640 home/record && mv home moved && mv moved home", true, true, false},
	} {
		root := t.TempDir()
		shell := func(line string) {
			command := exec.CommandContext(t.Context(), "sh", "-c", line)
			command.Dir = root
			require.NoError(t, command.Run())
		}
		folder := must(disk.OpenDir(filepath.Join(root, "home")))
		b := (&bench{t: t}).on(folder, founders)
		if b.commit(1); c.stops {
			require.NoError(t, b.Close())
		}
		if shell("cp -a home backup"); c.stops {
			b.restart()
		}
		// A file's times move in ticks of up to 10 ms.
		time.Sleep(30 * time.Millisecond)
		if b.commit(2); c.stopsAgain {
			require.NoError(t, b.Close())
		}
		shell(c.restore)
		require.Equal(t, c.isCopy, must(Inspect(filepath.Join(root, "home"))).Copied, "%+v", c)
		b.restart()
		require.Equal(t, c.isCopy, b.restart().Lost, "a second start does not forget it")
		require.NoError(t, b.Close())
		require.NoError(t, Consent(folder, false))
		require.False(t, b.restart().Lost)
		require.NoError(t, folder.Close())
	}
}

func TestAHardLinkedBackupIsACopyOnceTheOriginalHasRunOn(t *testing.T) {
	for _, stops := range []bool{true, false} {
		root := t.TempDir()
		original, backup := filepath.Join(root, "home", recordName), filepath.Join(root, recordName)
		folder := must(disk.OpenDir(filepath.Dir(original)))
		b := (&bench{t: t}).on(folder, founders)
		if stops {
			require.NoError(t, b.Close())
		}
		require.NoError(t, os.Link(original, backup))
		if stops {
			b.restart()
		}
		b.commit(1)
		require.NoError(t, b.Close())
		require.False(t, b.restart().Lost, "a backup does the original no harm")
		b.commit(2)
		require.NoError(t, b.Close())
		require.NoError(t, os.Rename(backup, original))
		require.True(t, b.restart().Copied)
		require.NoError(t, errors.Join(b.Close(), folder.Close()))
	}
}

func TestWithoutLabelsARecordThatWasCopiedOverAtOnceKnowsIt(t *testing.T) {
	b, folder := newBench(t)
	b.config.Disk = struct{ disk.FS }{folder}
	b.restart()
	b.commit(1)
	backup := folder.Clone()
	b.commit(2)
	restored := folder.Clone()
	folder.Crash(rand.New(rand.NewPCG(1, 1)))
	require.False(t, b.restart().Lost, "a power cut is no restore")

	restored.SetClock(b.config.Now)
	restored.Overwrite(backup, false)
	b.config.Disk = struct{ disk.FS }{restored}
	require.True(t, b.restart().Copied)
}

func TestAForgottenLedgerStaysClosed(t *testing.T) {
	b, folder := newBench(t)
	b.config.Retired = func() bool { return true }
	b.restart()
	b.meets(&Request{Close: &Proof{}})
	require.NoError(t, b.Close())
	require.NoError(t, Forget(folder))
	b.restart()
	b.refuses(Unsafe, voteFor(Proof{}, say(chain.KindPrepare, plain(1, "x"), 0)))
}

func TestASignerThatHasPassedAnAbandonedBlockFollowsItsReplacement(t *testing.T) {
	b, folder := newBench(t)
	b.commit(1)
	b.signs(skip(2, 0), after(1))
	require.NoError(t, b.Close())
	require.NoError(t, Abandon(folder, 1))
	status := b.restart()
	require.Nil(t, status.Opening, "its node would take the replacement for a fork")
	require.Equal(t, []any{at(2, 0), []chain.Statement{skip(2, 0)}}, []any{status.Position, status.Statements})

	replacement := plain(1, "y")
	b.refuses(Unsafe, voteFor(Proof{}.in(1, 1), say(chain.KindPrepare, replacement, 1)))
	b.signs(say(chain.KindPrepare, plain(2, "y"), 1), final(replacement, founders, founders).in(2, 1))
	b.commit(3)
	require.NoError(t, b.Close())
	require.Error(t, Abandon(folder, 2), "its lock rests on that block")
	require.Error(t, Abandon(folder, 1))
}

func TestMovingARecordEndsNoWaitThatBeganBefore(t *testing.T) {
	for name, c := range map[string]struct{ isRestored, isRebooted bool }{"sound": {}, "restored": {isRestored: true}, "rebooted": {isRebooted: true}} {
		b, folder := newBench(t)
		copyHome := func() {
			require.NoError(t, b.Close())
			original := folder
			folder = memdisk.New()
			folder.SetClock(b.config.Now)
			folder.Overwrite(original, true)
			b.config.Disk = folder
		}
		b.config.Boot = "first"
		if b.restart(); c.isRestored {
			copyHome()
		} else if c.isRebooted {
			b.config.Boot = "second"
		}
		b.restart()

		copyHome()
		b.config.Boot = "elsewhere"
		b.restart()
		require.NoError(t, b.Close())
		require.NoError(t, Consent(folder, false))
		b.restart()
		require.Equal(t, c.isRestored || c.isRebooted, b.meets(&Request{Recall: &Recall{}}).Standing.Lost, name)
	}
}

// BenchmarkCalmBlock is a signer's work for one block among 150 equal validators, on the real disk.
func BenchmarkCalmBlock(t *testing.B) {
	indexes := make([]int, 150)
	for i := range indexes {
		indexes[i] = i
	}
	set := setOf(indexes...)
	b := (&bench{t: t}).on(must(disk.OpenDir(t.TempDir())), set)
	var requests []*Request
	for height := range uint64(t.N) {
		header := block(height+1, "x", set, set)
		prepare := say(chain.KindPrepare, header, 0)
		requests = append(requests, voteFor(Proof{}, prepare), voteFor(Proof{Lock: certify(set, prepare), Locked: header}, say(chain.KindCommit, header, 0)))
	}
	t.ResetTimer()
	for _, request := range requests {
		b.meets(request)
	}
}
