package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/internal/signer"
)

// A frozenSigner answers no vote until it thaws.
type frozenSigner struct {
	Signer
	thawed chan struct{}
}

func (s frozenSigner) Do(request *signer.Request) (*signer.Reply, error) {
	if request.Vote != nil {
		<-s.thawed
	}
	return s.Signer.Do(request)
}

func TestANodeSaysThatItsSignerDoesNotAnswer(t *testing.T) {
	thawed := make(chan struct{})
	n := startAlone(t, func(c *Config) {
		open := c.OpenSigner
		c.OpenSigner = func(isRetired func() bool) (Signer, error) {
			opened, err := open(isRetired)
			return frozenSigner{opened, thawed}, err
		}
	})
	calls := &n.signer.(*timedSigner).calls
	require.Eventually(t, func() (isWaiting bool) {
		for request, since := range calls.Range {
			if request.(*signer.Request).Vote != nil {
				isWaiting = calls.CompareAndSwap(request, since, time.Now().Add(-time.Minute))
			}
		}
		return isWaiting
	}, time.Minute, time.Millisecond)
	frozen := n.Service().Status()
	close(thawed)
	require.Contains(t, frozen.Problem, "THE SIGNER DOES NOT ANSWER")
	require.False(t, frozen.Signing)
	require.Eventually(t, func() bool { return n.Service().Status().Signing }, time.Minute, time.Millisecond)
}
