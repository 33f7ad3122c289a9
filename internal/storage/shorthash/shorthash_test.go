package shorthash

import (
	"crypto/sha256"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
)

func TestEverySizeAndMixGivesTheLibrarysDigests(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	messages := make([]Message, 9)
	for round := range 3000 {
		batch, want := messages[:round%(len(messages)+1)], []chain.Hash{}
		got := make([]chain.Hash, len(batch))
		for i := range batch {
			content := batch[i].Reset(int(random.Uint64() % (MaxBytes + 1)))
			_, _ = random.Read(content)
			batch[i].Digest, want = &got[i], append(want, sha256.Sum256(content))
		}
		SumAll(batch)
		require.Equal(t, want, got)
	}
}

func BenchmarkBranches(b *testing.B) {
	messages := make([]Message, 64)
	for i := range messages {
		messages[i].Reset(67)
		messages[i].Digest = new(chain.Hash)
	}
	for b.Loop() {
		SumAll(messages)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(messages)), "ns/message")
}
