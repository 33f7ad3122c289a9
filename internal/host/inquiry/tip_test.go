package inquiry

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/client"
	"harbor/client/staking"
	"harbor/internal/crosschain/provider"
	"harbor/internal/host/home"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/node/server/servertest"
	"harbor/light"
)

func TestABlockThatHalfTheStakeHasClosedIsAsGoodAsTheTip(t *testing.T) {
	n := servertest.NewOf(t, ledgertest.Config{Start: chain.TimeOf(time.Now().Add(-time.Hour)), Stakes: ledgertest.Equal(4, 1000), Consumers: []string{"quill"}})
	h, checkpoint := home.Home(t.TempDir()), n.Checkpoint()
	require.NoError(t, home.WriteJSON(h.ProfilePath(), &client.Profile{Network: checkpoint.Network, Checkpoint: checkpoint, Providers: []string{n.Serve("provider").URL}}))
	var last light.Link
	n.Edit(func(n *ledgertest.Network) {
		quill := n.Consumer("quill")
		quill.Cut = true
		n.Run(3 * chain.Second)
		quill.Stopped, quill.Absent = true, []string{"v0", "v1"}
		n.Pass(provider.Motion{Retire: new(quill.ID())})
		n.RunUntil(30*chain.Minute, func() bool {
			return ledgertest.Ask(n.Provider, provider.EndingQuery, provider.LedgerRequest{ID: quill.ID()}).Awaited
		})
		n.Close("quill")
		last = light.LinkOf(&quill.Last().Header)
	})
	n.Step()
	c, err := h.Connect(client.Options{})
	require.NoError(t, err)
	defer func() { require.NoError(t, c.Close()) }()
	var tip light.Link
	require.NoError(t, updateTip(t.Context(), c.Client, 1, &tip))
	require.Equal(t, last, tip)
}

func TestAThirdOfTheStakeAndFormerKeysVouchForNoBlock(t *testing.T) {
	var validators []staking.Validator
	for i := range byte(4) {
		validators = append(validators, staking.Validator{Key: chain.PublicKey{i}, Stake: 10, InSet: i < 3})
	}
	closers := []provider.Closer{{Key: chain.PublicKey{0}, Height: 9}, {Key: chain.PublicKey{3}, Height: 9}, {Key: chain.PublicKey{7}, Height: 9}}
	require.Zero(t, vouchedBy(closers, validators))
}
