package supervisor

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/host/home"
)

func TestARestartTriesANewFolderAndNewPorts(t *testing.T) {
	h := home.Home(t.TempDir())
	require.NoError(t, home.WriteFile(h.Path("file"), nil))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, listener.Close()) })
	const slot = 3
	taken := Endpoint{"127.0.0.1", uint16(listener.Addr().(*net.TCPAddr).Port) - slot}
	move := func(from, to Config) error { return to.checkPlaces(h, map[uint8]*Config{slot: &from}) }

	require.ErrorContains(t, move(Config{}, Config{Data: "file/data"}), "data folder")
	require.NoError(t, move(Config{}, Config{Data: "new/data"}))
	require.NoDirExists(t, h.Path("new"))
	require.ErrorContains(t, move(Config{}, Config{APIListen: taken}), "in use")
	require.ErrorContains(t, move(Config{}, Config{PeerListen: taken}), "in use")
	require.NoError(t, move(Config{APIListen: taken}, Config{APIListen: taken}))
	require.NoError(t, move(Config{APIListen: taken}, Config{PeerListen: taken}), "the node itself has it")
}
