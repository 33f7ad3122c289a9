package state_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/internal/storage/state"
)

const (
	benchAccounts = 1_000_000
	benchUpdates  = 4_000
)

// accountKey has the shape of a balance's key: three bytes of prefix and an address.
func accountKey(account uint64) []byte {
	address := sha256.Sum256(binary.BigEndian.AppendUint64(nil, account))
	return append([]byte("b//"), address[:20]...)
}

// accountKeys packs the keys without pointers, so that they weigh on the collector no more than the tree.
func accountKeys() [][23]byte {
	keys := make([][23]byte, benchAccounts)
	for i := range keys {
		keys[i] = [23]byte(accountKey(uint64(i)))
	}
	return keys
}

func fundedTree(b *testing.B, keys [][23]byte) *state.Tree {
	builder := state.NewBuilder()
	for _, key := range slices.SortedFunc(slices.Values(keys), func(a, b [23]byte) int { return bytes.Compare(a[:], b[:]) }) {
		if err := builder.Add(key[:], []byte{1, 2, 3, 4, 5}); err != nil {
			b.Fatal(err)
		}
	}
	return builder.Tree()
}

func heapBytes() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}

// BenchmarkBlock reads and writes 4,000 balances among a million, hashes them and commits.
func BenchmarkBlock(b *testing.B) {
	keys, rng := accountKeys(), rand.New(rand.NewPCG(1, 2))
	for _, accounts := range []struct {
		name string
		pick func() uint64
	}{
		{"uniform", func() uint64 { return rng.Uint64N(benchAccounts) }},
		{"zipf", rand.NewZipf(rng, 1.1, 1, benchAccounts-1).Uint64},
	} {
		b.Run(accounts.name, func(b *testing.B) {
			before := heapBytes()
			tree, picked := fundedTree(b, keys), make([][23]byte, benchUpdates)
			var value, old []byte
			var hints [50][]byte
			var phases [3]time.Duration
			block := func() {
				start, draft := time.Now(), tree.Draft()
				for i := range picked {
					if i%len(hints) == 0 {
						for j := range hints {
							hints[j] = picked[i+j][:]
						}
						draft.Prefetch(hints[:])
					}
					held, _ := draft.Get(picked[i][:])
					value = append(value[:0], held...)
					value[0]++
					old, _ = draft.Set(picked[i][:], value, old[:0])
				}
				changed := time.Now()
				draft.Root()
				hashed := time.Now()
				draft.Commit()
				phases = [3]time.Duration{phases[0] + changed.Sub(start), phases[1] + hashed.Sub(changed), phases[2] + time.Since(hashed)}
			}
			pick := func() {
				for i := range picked {
					picked[i] = keys[accounts.pick()]
				}
			}
			// A new tree lies in order of key, which flatters it. Scatter it as a running ledger does.
			for range 200 {
				pick()
				block()
			}
			phases = [3]time.Duration{}
			for b.Loop() {
				b.StopTimer()
				pick()
				b.StartTimer()
				block()
			}
			for i, unit := range []string{"change-ms", "root-ms", "commit-ms"} {
				b.ReportMetric(phases[i].Seconds()*1e3/float64(b.N), unit)
			}
			b.ReportMetric((heapBytes()-before)/1e6, "tree-MB")
			runtime.KeepAlive(tree)
		})
	}
}

// BenchmarkFirstState funds a million accounts in one draft, in no order.
func BenchmarkFirstState(b *testing.B) {
	keys := accountKeys()
	for b.Loop() {
		draft := state.New().Draft()
		for i := range keys {
			draft.Set(keys[i][:], []byte{1, 2, 3, 4, 5}, nil)
		}
		draft.Commit()
	}
}

// BenchmarkProof proves and checks one balance among a million.
func BenchmarkProof(b *testing.B) {
	keys := accountKeys()
	version := fundedTree(b, keys).Pin()
	size, next := 0, 0
	for b.Loop() {
		recorder, key := version.Record(), keys[next%benchAccounts][:]
		recorder.Get(key)
		proof := recorder.Proof()
		partial, err := state.OpenProof(version.Root(), proof)
		require.NoError(b, err)
		partial.Get(key)
		size, next = size+len(proof), next+1
	}
	b.ReportMetric(float64(size)/float64(b.N), "proof-bytes")
}
