package accountindex

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/codec"
)

func account(number uint64) (a chain.Address) {
	binary.BigEndian.PutUint64(a[:], (number+1)*0x9e3779b97f4a7c15)
	return a
}

func payment(from, to uint64) []byte {
	return codec.Encode(&chain.Result{Events: []chain.Event{{Kind: chain.EventTransfer, From: account(from), To: account(to), Amount: 1}}})
}

// extend adds blocks in which account n of 1 to 20 pays account 0 at each height that n divides.
func extend(t *testing.T, x *Index, through uint64) (added int) {
	for height := x.Through() + 1; height <= through; height = x.Through() + 1 {
		added++
		var results [][]byte
		for payer := uint64(1); payer <= 20; payer++ {
			if height%payer == 0 {
				results = append(results, payment(payer, 0))
			}
		}
		require.NoError(t, x.Add(results))
	}
	return added
}

func requireAllFound(t *testing.T, x *Index) {
	for _, payer := range []uint64{1, 7, 20, 21} {
		var want, got []uint64
		for height := payer; payer <= 20 && height <= x.Through(); height += payer {
			want = append(want, height)
		}
		for from := uint64(1); from <= x.Through(); {
			page, searched, err := x.Heights(account(payer), from, 100)
			require.NoError(t, err)
			got, from = append(got, page...), searched+1
		}
		require.Equal(t, want, got)
	}
}

func TestEveryBlockOfAnAccountIsFoundAcrossMergesAndRestarts(t *testing.T) {
	dir := t.TempDir()
	for _, through := range []uint64{10, 3000, 9000, 11_000} {
		x, err := Open(dir)
		require.NoError(t, err)
		extend(t, x, through)
		requireAllFound(t, x)
		require.Less(t, len(x.runs), mergedAtOnce)
		require.NoError(t, x.Close())
	}
}

func TestWhatACrashOrDamageLeavesIsDroppedAndMadeAgain(t *testing.T) {
	dir := t.TempDir()
	x, err := Open(dir)
	require.NoError(t, err)
	extend(t, x, 11_000)
	torn := x.runs[1]
	require.NoError(t, x.Close())
	require.NoError(t, os.Truncate(torn.file.Name(), 5))
	for _, leftover := range []string{span{1, mostRecentBlocks, 0}.name(), ".pending"} {
		require.NoError(t, os.WriteFile(filepath.Join(dir, leftover), nil, 0o600))
	}
	x, err = Open(dir)
	require.NoError(t, err)
	require.Equal(t, torn.first-1, x.Through())
	files, err := os.ReadDir(dir)
	require.NoError(t, err)
	require.Len(t, files, 2)
	require.Equal(t, mostRecentBlocks+1+11_000%mostRecentBlocks, extend(t, x, 11_000), "the file after the torn one is not made again")
	requireAllFound(t, x)
	require.NoError(t, x.Close())
}

func TestDamageThatASearchOrAMergeFindsIsRepaired(t *testing.T) {
	for name, find := range map[string]func(*Index) error{
		"search": func(x *Index) (err error) {
			for payer := uint64(0); payer <= 20 && err == nil; payer++ {
				_, _, err = x.Heights(account(payer), 1, int(x.Through()))
			}
			return err
		},
		"merge": func(x *Index) error { return x.Add(nil) },
	} {
		t.Run(name, func(t *testing.T) {
			x, err := Open(t.TempDir())
			require.NoError(t, err)
			extend(t, x, mergedAtOnce*mostRecentBlocks)
			path := x.runs[2].file.Name()
			data, err := os.ReadFile(path)
			require.NoError(t, err)
			data[len(data)/2] ^= 1
			require.NoError(t, os.WriteFile(path, data, 0o600))

			require.ErrorContains(t, find(x), path+" is damaged")
			require.Len(t, x.Damaged(), 1)
			require.ErrorContains(t, x.DropDamaged(), path+" is damaged")
			require.EqualValues(t, 2*mostRecentBlocks, x.Through())
			require.Less(t, extend(t, x, 9000), 3*mostRecentBlocks, "the later files are kept")
			requireAllFound(t, x)
			require.NoError(t, x.DropDamaged())
			require.NoError(t, x.Close())
		})
	}
}

func TestFilesOfTheTopLevelAreNotMerged(t *testing.T) {
	for level, want := range map[int]int{topLevel - 1: 1, topLevel: mergedAtOnce} {
		dir := t.TempDir()
		for height := uint64(1); height <= mergedAtOnce; height++ {
			r, err := writeRun(dir, span{height, height, level}, []posting{postingOf(account(1), height)})
			require.NoError(t, err)
			require.NoError(t, r.file.Close())
		}
		x, err := Open(dir)
		require.NoError(t, err)
		require.NoError(t, x.Add(nil))
		require.Len(t, x.runs, want)
		require.NoError(t, x.Close())
	}
}

func TestAFileMayEndAtAPagesEdge(t *testing.T) {
	for _, count := range []uint64{0, pagePostings - 1, pagePostings, pagePostings + 1, 2 * pagePostings} {
		var sorted []posting
		for height := range count {
			sorted = append(sorted, postingOf(account(1), height+1))
		}
		r, err := writeRun(t.TempDir(), span{1, mostRecentBlocks, 0}, sorted)
		require.NoError(t, err)
		for from := uint64(1); from <= count+1; from++ {
			heights, err := r.appendHeights(nil, account(1), from, mostRecentBlocks)
			require.NoError(t, err)
			require.Len(t, heights, int(count+1-from))
		}
		require.NoError(t, r.file.Close())
	}
}

// BenchmarkLoadedBlock then searches all that it has added. Set their number with -benchtime, such as 3600x.
func BenchmarkLoadedBlock(b *testing.B) {
	const accounts, payments = 1_000_000, 2000
	x, err := Open(b.TempDir())
	require.NoError(b, err)
	for results, next := make([][]byte, payments), uint64(0); b.Loop(); {
		for i := range results {
			results[i], next = payment(next%accounts, (next+1)%accounts), next+2
		}
		require.NoError(b, x.Add(results))
	}
	began := time.Now()
	_, _, err = x.Heights(account(1), 1, 256)
	require.NoError(b, err)
	b.ReportMetric(float64(time.Since(began)), "ns/search")
}

func TestNoFlippedBitOrCutGivesAShortHistory(t *testing.T) {
	dir := t.TempDir()
	x, err := Open(dir)
	require.NoError(t, err)
	extend(t, x, mostRecentBlocks+1)
	path := x.runs[0].file.Name()
	require.NoError(t, x.Close())
	whole, err := os.ReadFile(path)
	require.NoError(t, err)
	try := func(damaged []byte) {
		require.NoError(t, os.WriteFile(path, damaged, 0o600))
		x, err := Open(dir)
		require.NoError(t, err)
		for payer := uint64(1); payer <= 20; payer++ {
			heights, searched, err := x.Heights(account(payer), 1, 2*mostRecentBlocks)
			if err != nil {
				require.ErrorContains(t, err, path+" is damaged")
				continue
			}
			require.Equal(t, int(searched/payer), len(heights))
		}
		require.NoError(t, x.Close())
	}
	for at := 0; at < len(whole); at += 499 {
		flipped := slices.Clone(whole)
		flipped[at] ^= 1 << (at % 8)
		try(flipped)
	}
	for size := int64(0); size < int64(len(whole)); size += pageBytes {
		for _, more := range []int64{0, 4, 13, 17} {
			try(whole[:size+more])
		}
	}
}
