package home

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRootIsKeptOutOfAnotherUsersHome(t *testing.T) {
	h := Home(t.TempDir())
	require.NoError(t, h.checkUser(0), "a home that is still empty is anyone's")
	require.NoError(t, os.Mkdir(h.Path("signing"), 0o700))
	_, err := Find(string(h))
	require.NoError(t, err)
	owner := os.Geteuid()
	if owner == 0 {
		owner = 65534
		require.NoError(t, os.Chown(h.Path("signing"), owner, owner))
		_, err := Find(string(h))
		require.ErrorContains(t, err, "sudo -u")
	}
	require.ErrorContains(t, h.checkUser(0), "sudo -u")
	require.NoError(t, h.checkUser(owner))
}
