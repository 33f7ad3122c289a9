package crosschain

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/ledger/ledgertest"
)

// A provider on older rules cannot check bound prepares. If its consumer recorded them, they would keep sound evidence out of the outbox.
func TestBoundPreparesDoNotShieldADoubleSignFromAnOlderProvider(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Consumers: []string{"quill"}, Rules: chain.StrictRules})
	quill := n.Consumer("quill")
	quill.MoveTo = chain.ProvenRules
	n.Run(5 * chain.Second)
	require.EqualValues(t, chain.ProvenRules, quill.Head().Rules)
	require.EqualValues(t, chain.StrictRules, n.Provider.Head().Rules)

	quill.Offer(boundDoubleSign(quill), quill.DoubleSign("v1", quill.Head().Height))
	n.Run(10 * chain.Second)
	_, isSeated := n.Provider.Head().NextSigners.ByName("v1")
	require.False(t, isSeated)
}

func TestAQuickLedgerRecordsBoundPrepares(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Consumers: []string{"quill"}, BlockGap: 70 * chain.Millisecond})
	n.Run(5 * chain.Second)
	quill := n.Consumer("quill")
	require.NoError(t, quill.Try(boundDoubleSign(quill)))
}

func boundDoubleSign(l *ledgertest.Ledger) *chain.Delivery {
	last := l.Last()
	delivery := l.DoubleSign("v1", last.Header.Height)
	for _, vote := range []*chain.Vote{&delivery.Evidence.First, &delivery.Evidence.Second} {
		*vote = ledgertest.Sign(vote.DomainOn(l.Genesis.Domain, last.Header.Parent), last.Signers, int(vote.Signer), vote.Statement)
	}
	return delivery
}
