package node

import (
	"fmt"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/genesis/firststate"
)

func TestAFirstStateIsFetchedOverPeerLinksAndCheckedAgainstTheGenesis(t *testing.T) {
	n := startAlone(t, func(c *Config) { c.PeerListen = "127.0.0.1:0" })
	genesis := *n.config.Genesis
	address, err := net.ResolveTCPAddr("tcp", n.mesh.Address())
	require.NoError(t, err)
	validators := []chain.Validator{{Address: fmt.Sprint("127.0.0.1:", address.Port-int(genesis.Slot))}}

	// A busy machine may take longer over a link than one try waits.
	var root chain.Hash
	await(t, func() bool {
		tree, err := FetchFirstState(t.Context(), &genesis, validators)
		if err == nil {
			root = tree.Root()
		}
		return err == nil
	})
	require.Equal(t, genesis.FirstState, root)

	other, err := firststate.Build([]firststate.Grant{{Account: aloneKey.Address(), Amount: 1001}})
	require.NoError(t, err)
	genesis.FirstState = other.Root()
	_, err = FetchFirstState(t.Context(), &genesis, validators)
	require.Error(t, err)
}
