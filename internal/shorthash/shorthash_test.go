package shorthash

import (
	"crypto/sha256"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEverySizeAndMixGivesTheLibrarysDigests(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	messages := make([]Message, 9)
	for round := range 3000 {
		batch, want := messages[:round%(len(messages)+1)], [][sha256.Size]byte{}
		for i := range batch {
			content := batch[i].Reset(int(random.Uint64() % (MaxBytes + 1)))
			_, _ = random.Read(content)
			want = append(want, sha256.Sum256(content))
		}
		SumAll(batch)
		for i := range batch {
			require.Equal(t, want[i], batch[i].Digest)
		}
	}
}

// Every other test would accept the slower way.
func TestTheLibrarysSavedStateHoldsTheDigest(t *testing.T) { require.True(t, stateHoldsDigest()) }

func BenchmarkBranches(b *testing.B) {
	messages := make([]Message, 64)
	for i := range messages {
		messages[i].Reset(67)
	}
	for b.Loop() {
		SumAll(messages)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(messages)), "ns/message")
}

func TestLongMessagesGiveTheLibrarysDigests(t *testing.T) {
	message := make([]byte, 3*pieceBytes+1)
	_, _ = rand.NewChaCha8([32]byte{}).Read(message)
	for _, size := range []int{5, pieceBytes, pieceBytes + 1, len(message)} {
		require.Equal(t, sha256.Sum256(message[:size]), Sum(message[:size]))
		require.Equal(t, sha256.Sum256(message[:size]), SumAfter(message[:5], message[5:size]))
	}
}

// BenchmarkAfterPreemption hashes a block's ids after a loop that only a signal can interrupt, as running the block is.
func BenchmarkAfterPreemption(b *testing.B) {
	ids := make([]byte, 1<<20)
	for name, sum := range map[string]func([]byte) [sha256.Size]byte{"library": sha256.Sum256, "cleared": Sum} {
		b.Run(name, func(b *testing.B) {
			var hashing time.Duration
			for b.Loop() {
				for i := range 50_000_000 {
					ids[0] += byte(i)
				}
				began := time.Now()
				sum(ids)
				hashing += time.Since(began)
			}
			b.ReportMetric(hashing.Seconds()*1e3/float64(b.N), "ms/MiB")
		})
	}
}
