package pen

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/signer"
)

type agreeable struct{}

func (agreeable) Do(*signer.Request) (*signer.Reply, error) { return new(signer.Reply), nil }

func TestAFewSealsOfARemoteSignerOverlapAndComeBackInOrder(t *testing.T) {
	var jobs []func()
	l := &line{config: &Config{Session: agreeable{}, IsRemote: true, Background: func(work, done func()) {
		jobs = append(jobs, func() { work(); done() })
	}}}
	var back []int
	for i := range 6 {
		l.ask(new(signer.Request), func(*signer.Reply) { back = append(back, i) })
	}
	l.advance()
	require.Len(t, jobs, mostOverlapping)
	for _, job := range slices.Backward(jobs) {
		require.Empty(t, back)
		job()
	}
	require.Equal(t, []int{0, 1, 2, 3, 4, 5}, back)
}
