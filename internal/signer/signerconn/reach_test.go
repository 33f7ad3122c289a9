package signerconn

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/signer"
	"harbor/internal/signer/shift"
)

func TestASignerThatKnowsNoReachIsSentNone(t *testing.T) {
	type olderCall struct {
		Shift   shift.Number
		Beat    *shift.Beat
		Request *signer.Request
	}
	for _, sendsReach := range []bool{false, true} {
		near, far := net.Pipe()
		go func() { _ = serveWith(far, func(*olderCall) (*shift.Answer, error) { return new(shift.Answer), nil }) }()
		client := NewClient(near)
		client.SendsReach = sendsReach
		_, err := client.Call(&shift.Call{Beat: new(shift.Beat), Reach: shift.Reach{Power: 1}})
		require.Equal(t, sendsReach, err != nil, err)
		require.NoError(t, client.Close())
	}
}
