package sockopt

import (
	"context"
	"errors"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const frozen = time.Hour

// timesToGreeting dials a name until it is greeted, and then once more. Each of its addresses greets after some time.
func timesToGreeting(t *testing.T, delays ...time.Duration) (took [2]time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		r := &Rotation{dial: func(_ context.Context, _, _ string, silent int) (net.Conn, int, error) {
			near, far := net.Pipe()
			time.AfterFunc(delays[silent%len(delays)], func() { _, _ = far.Write([]byte{1}) })
			return near, len(delays), nil
		}}
		for i := range took {
			for began := time.Now(); took[i] == 0; {
				conn, err := r.Dial(t.Context(), "tcp", "north:1")
				require.NoError(t, err)
				if _, err := conn.Read(make([]byte, 1)); err == nil {
					took[i] = time.Since(began)
				} else {
					require.Equal(t, time.Since(began) == greetingWithin, errors.Is(err, ErrTryNext), "only the first of two has a next")
				}
			}
		}
	})
	return took
}

func TestARotationPassesOverAFrozenHostAndRemembers(t *testing.T) {
	require.Equal(t, [2]time.Duration{3 * time.Second, time.Second}, timesToGreeting(t, frozen, time.Second))
}

func TestARotationGrowsPatientIfEveryHostIsSlow(t *testing.T) {
	require.Equal(t, 7*time.Second, timesToGreeting(t, 3*time.Second, 3*time.Second)[0])
}

func TestARotationWaitsForANamesOnlyHost(t *testing.T) {
	require.Equal(t, frozen, timesToGreeting(t, frozen)[0])
}
