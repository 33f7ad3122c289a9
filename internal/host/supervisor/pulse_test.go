package supervisor

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAnOrderEndsOnceItsSupervisorIsSilent(t *testing.T) {
	frozen, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	ctx, stop := whileAnswering(t.Context(), frozen.Addr().String(), 10*time.Millisecond)
	defer stop()
	require.Eventually(t, func() bool { return ctx.Err() != nil }, time.Minute, time.Millisecond)
	require.ErrorContains(t, context.Cause(ctx), "frozen")
	require.NoError(t, frozen.Close())
}
