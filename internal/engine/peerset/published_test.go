package peerset

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/p2p/peer"
)

type dialler struct {
	Network
	targets []peer.Target
}

func (*dialler) Know([]chain.PublicKey)       {}
func (d *dialler) Want(targets []peer.Target) { d.targets = targets }

func TestAMemberIsAlsoDialledWhereTheProviderNowHasIt(t *testing.T) {
	key := keyOf(0)[0]
	set, err := chain.NewSet([]chain.Validator{{Name: "v0", Power: 1, Key: key, Address: "old.example:7000"}})
	require.NoError(t, err)
	d := new(dialler)
	s := New(d, 0)
	s.Seat(set, -1)
	(&Dialer{Peers: s, Slot: 1, WholeSet: true}).Locate(map[string]string{"v0": "new.example:7000", "outsider": "other.example:7000"})
	require.Equal(t, []peer.Target{{Key: key, Address: "old.example:7001"}, {Key: key, Address: "new.example:7001"}}, d.targets)
}
