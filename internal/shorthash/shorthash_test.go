package shorthash

import (
	"crypto/sha256"
	"math/rand/v2"
	"testing"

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
