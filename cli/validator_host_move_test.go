package cli

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/host/console"
	"harbor/internal/host/supervisor"
)

func TestAPrivateAPIIsServedWhereItIsPublished(t *testing.T) {
	_, _, private := foundOffline(t)
	config, err := supervisor.LoadConfig(private)
	require.NoError(t, err)
	c := &validatorChange{program: &program{Console: &console.Console{Err: io.Discard}}, host: &host{private, config}}
	require.NoError(t, c.move("", "south.test:27100"))
	require.Zero(t, config.APIListen)
	require.Equal(t, "http://127.0.0.1:27100", config.Node(private, new(chain.Genesis)).API)

	behindProxy := supervisor.Endpoint{Host: "127.0.0.1", Port: 28100}
	config.APIListen = behindProxy
	require.NoError(t, c.move("", "south.test:29100"))
	require.Equal(t, behindProxy, config.APIListen)
}
