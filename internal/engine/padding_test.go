package engine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/crosschain/transfer"
	"harbor/internal/ledger/ledgertest"
)

func TestABlockHoldsOnlyWhatIsNewInAPacket(t *testing.T) {
	c, n := newConsumerCluster(t)
	quill := n.Consumer("quill")
	// deliver brings the provider's whole log, with a proof of its whole state, and returns what a block keeps of that.
	deliver := func() (log *chain.Packet, proof, needed []byte) {
		n.Now = c.members[0].Now()
		n.Provider.Send("alice", ledgertest.Delegate("v0", 1))
		require.NoError(t, n.Provider.MakeBlock())
		entries, err := n.Provider.Entries(t.Context(), quill.Genesis.Updates.Length)
		require.NoError(t, err)
		head, version := n.Provider.Machine().PinHead()
		defer version.Release()
		everything := version.Record()
		for key, _, found := everything.Seek(nil, nil); found; {
			key, _, found = everything.Seek(nil, append(append([]byte{}, key...), 0))
		}
		padded := &chain.Packet{CertifiedHeader: n.Provider.Last().CertifiedHeader, After: quill.Genesis.Updates, Entries: append(entries, everything.Proof())}
		height := c.members[0].Head().Height + 1
		require.NoError(t, c.comingLeader().deliver(&chain.Delivery{Packet: padded}))
		_, body := c.requireBlock(height, 0, nil)
		log, proof = body.Deliveries[0].Packet.SplitTransfers()
		return log, proof, transfer.Prove(version, head.Moment(), transfer.Place{Ledger: quill.ID(), Rules: head.Rules}).Proof
	}
	deliver()
	log, proof, needed := deliver()
	require.Len(t, log.Entries, 1)
	require.Equal(t, needed, proof)
}
