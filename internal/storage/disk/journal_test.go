package disk_test

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/storage/disk"
	"harbor/internal/storage/disk/memdisk"
)

func openJournal(t *testing.T, folder disk.FS) (*disk.Journal, []string) {
	journal, records, err := disk.OpenJournal(folder, "journal")
	require.NoError(t, err)
	texts := []string{}
	for _, record := range records {
		texts = append(texts, string(record))
	}
	return journal, texts
}

// requireRecovers opens a journal with these bytes, and checks that it goes on from what it kept.
func requireRecovers(t *testing.T, data []byte) (kept []string) {
	folder := memdisk.New()
	write(t, folder, "journal", data)
	journal, kept := openJournal(t, folder)
	require.NoError(t, journal.Append([]byte("next")))
	_, all := openJournal(t, folder)
	require.Equal(t, append(slices.Clone(kept), "next"), all)
	return kept
}

func TestAJournalKeepsWhatPrecedesACutOrDamageAtAnyByte(t *testing.T) {
	folder, records := memdisk.New(), []string{"first", "", "the third"}
	journal, _ := openJournal(t, folder)
	var ends []int64
	for _, record := range records {
		require.NoError(t, journal.Append([]byte(record)))
		ends = append(ends, journal.Size())
	}
	whole := read(t, folder, "journal")
	require.Equal(t, records, requireRecovers(t, whole))
	require.Equal(t, records, requireRecovers(t, append(bytes.Clone(whole), make([]byte, 100)...)))
	for at := range whole {
		intact, _ := slices.BinarySearch(ends, int64(at+1))
		require.Equal(t, records[:intact], requireRecovers(t, whole[:at]), "cut at %d", at)
		damaged := bytes.Clone(whole)
		damaged[at] ^= 0x40
		require.Equal(t, records[:intact], requireRecovers(t, damaged), "damaged at %d", at)
	}
}

func TestAJournalKeepsEveryAppendAndResetThroughACrashAtAnyMoment(t *testing.T) {
	for seed := range uint64(300) {
		folder, rng, saved := memdisk.New(), rand.New(rand.NewPCG(seed, 0)), []string{}
		for life := range 4 {
			journal, _ := openJournal(t, folder)
			folder.FailAfter(rng.IntN(10))
			var possible [][]string
			for step := 0; possible == nil; step++ {
				if rng.IntN(4) == 0 {
					if journal.Reset() != nil {
						possible = [][]string{saved, {}}
					}
					saved = []string{}
					continue
				}
				a, b := fmt.Sprint("a", life, step), fmt.Sprint("b", life, step)
				if saved = append(saved, a, b); journal.Append([]byte(a), []byte(b)) != nil {
					possible = [][]string{saved, saved[:len(saved)-1], saved[:len(saved)-2]}
				}
			}
			folder.Crash(rng)
			_, saved = openJournal(t, folder)
			require.Contains(t, possible, saved, "seed %d", seed)
		}
	}
}

func TestAJournalFlushesOncePerAppendAndWhatAKilledProcessLeft(t *testing.T) {
	folder := memdisk.New()
	journal, _ := openJournal(t, folder)
	require.NoError(t, journal.Append([]byte("a"), []byte("b")))
	require.Equal(t, 1, folder.Flushes())

	folder.FailAfter(1)
	require.Error(t, journal.Append([]byte("written but not flushed")))
	folder.FailAfter(-1)
	_, seen := openJournal(t, folder)
	require.Len(t, seen, 3)
	for seed := range uint64(10) {
		folder.Crash(rand.New(rand.NewPCG(seed, 0)))
	}
	_, kept := openJournal(t, folder)
	require.Equal(t, seen, kept)
}

func TestAJournalOpenedAfterAFailedFlushKeepsAllThatItThenShowsOrTakes(t *testing.T) {
	for seed := range uint64(100) {
		folder, rng := memdisk.New(), rand.New(rand.NewPCG(seed, 0))
		journal, _ := openJournal(t, folder)
		require.NoError(t, journal.Append([]byte("before")))
		folder.FailFlush(rng)
		require.ErrorIs(t, journal.Append([]byte("in doubt")), syscall.EIO)

		journal, seen := openJournal(t, folder)
		require.Contains(t, seen, "before")
		require.NoError(t, journal.Append([]byte("after")))
		folder.Crash(rng)
		_, kept := openJournal(t, folder)
		require.Equal(t, append(seen, "after"), kept, "seed %d", seed)
	}
}

func TestAFullDiskStopsAJournalUntilItIsOpenedAgain(t *testing.T) {
	folder := memdisk.New()
	journal, _ := openJournal(t, folder)
	require.NoError(t, journal.Append([]byte("fits")))
	folder.SetCapacity(folder.Used() + 10)
	require.ErrorIs(t, journal.Append(make([]byte, 100)), syscall.ENOSPC)
	folder.SetCapacity(0)
	require.ErrorContains(t, journal.Append(nil), "free some space")
	require.NoError(t, journal.Close())
	require.Equal(t, []string{"fits"}, requireRecovers(t, read(t, folder, "journal")))
}

func TestAJournalOfAnotherVersionIsRefusedAndLeftAlone(t *testing.T) {
	folder, data := memdisk.New(), []byte("\x00\x00\x00\x10harbor journal 2")
	data = append(data, disk.Checksum(data, 0)...)
	write(t, folder, "journal", data)
	_, _, err := disk.OpenJournal(folder, "journal")
	require.ErrorContains(t, err, "harbor journal 2")
	require.Equal(t, data, read(t, folder, "journal"))
}

const journalVector = "00000010686172626f72206a6f75726e616c2031a0c953f600000004766f746534e6fa33"

func TestJournalBytesNeverChange(t *testing.T) {
	folder := memdisk.New()
	journal, _ := openJournal(t, folder)
	require.NoError(t, journal.Append([]byte("vote")))
	require.Equal(t, journalVector, hex.EncodeToString(read(t, folder, "journal")))
}

func FuzzOpenJournal(f *testing.F) {
	seed, err := hex.DecodeString(journalVector)
	require.NoError(f, err)
	f.Add(seed)
	f.Add([]byte{0xff, 0xff, 0xff, 0xff, 0, 0, 0, 0})
	f.Fuzz(func(t *testing.T, data []byte) {
		folder := memdisk.New()
		write(t, folder, "journal", data)
		if _, _, err := disk.OpenJournal(folder, "journal"); err == nil {
			require.True(t, bytes.HasPrefix(data, read(t, folder, "journal")))
			requireRecovers(t, data)
		}
	})
}
