package shift

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harbor/internal/signer"
)

type signerFunc func(*signer.Request) (*signer.Reply, error)

func (f signerFunc) Do(request *signer.Request) (*signer.Reply, error) { return f(request) }

// takeShift beats until the place is on shift.
func takeShift(p *Place) Session {
	for {
		if answer := p.beat(Beat{InTouch: true}, Reach{}); answer.Shift != 0 {
			return Session{Line: p, Number: answer.Shift}
		}
	}
}

func TestOnlyThePresentShiftIsServed(t *testing.T) {
	served := 0
	desk := &Desk{Roster: NewRoster(1), Signer: signerFunc(func(*signer.Request) (*signer.Reply, error) {
		served++
		return new(signer.Reply), nil
	})}
	a, b := desk.Join("a", false), desk.Join("b", true)
	first := takeShift(a)
	require.NoError(t, first.Confirm())
	require.Equal(t, "a", b.beat(Beat{}, Reach{}).Other)
	second := takeShift(b)
	third := takeShift(a)

	for _, over := range []Session{first, second, {Line: b, Number: third.Number}, {Line: b}} {
		_, err := over.Do(new(signer.Request))
		require.ErrorIs(t, err, ErrOver)
	}
	require.ErrorIs(t, first.Confirm(), ErrOver, "its host is on shift again, but another has signed in between")
	_, err := third.Do(new(signer.Request))
	require.NoError(t, err)
	require.Equal(t, 1, served)
}

func TestAShiftBeginsOnlyOnceTheLastOnesRequestsHaveEnded(t *testing.T) {
	begun, release := make(chan struct{}), make(chan struct{})
	var isStored atomic.Bool
	desk := &Desk{Roster: NewRoster(1), Signer: signerFunc(func(*signer.Request) (*signer.Reply, error) {
		close(begun)
		<-release
		isStored.Store(true)
		return new(signer.Reply), nil
	})}
	first, b := takeShift(desk.Join("a", false)), desk.Join("b", true)
	var hosts sync.WaitGroup
	hosts.Go(func() { _, _ = first.Do(new(signer.Request)) })
	<-begun
	hosts.Go(func() {
		takeShift(b)
		assert.True(t, isStored.Load())
	})
	require.Eventually(t, func() bool { return desk.Hosts()[1].Shift != 0 }, time.Minute, time.Millisecond)
	close(release)
	hosts.Wait()
}
