package ledger_test

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/ledger"
	"harbor/internal/ledger/ledgertest"
)

func TestABlockRunInPartsEqualsOneRunWhole(t *testing.T) {
	p, rng := newPair(t), rand.New(rand.NewPCG(1, 2))
	for range 60 {
		txs := []*chain.Tx{p.pay(alice, bob.Address(), 5)}
		for range rng.IntN(80) {
			earlier := txs[rng.IntN(len(txs))]
			txs = append(txs, []*chain.Tx{
				p.pay(alice, bob.Address(), 1), p.pay(bob, alice.Address(), 3), p.pay(alice, bob.Address(), chain.MaxAmount),
				p.pay(ledgertest.Key("stranger"), bob.Address(), 1), p.pay(alice, bob.Address(), 1, after(earlier)), earlier,
			}[rng.IntN(6)])
		}
		rng.Shuffle(len(txs)/4, func(i, j int) { txs[i], txs[j] = txs[j], txs[i] })
		built := p.build(txs...)
		whole, err := p.voter.Execute(built.Block)
		require.NoError(t, err)
		whole.Discard()

		building, err := p.voter.Begin(ledger.Offer{Time: p.now, Leader: "v0", Attendance: p.commit}, rng.IntN(100))
		require.NoError(t, err)
		for part := range slices.Chunk(txs, 1+rng.IntN(len(txs))) {
			if building.Add(part); rng.IntN(2) == 0 {
				building.Settle()
			}
		}
		inParts, err := building.Finish()
		require.NoError(t, err)
		require.Equal(t, whole.Block, inParts.Block)
		require.Equal(t, whole.Results, inParts.Results)
		p.finalize(built, inParts)
		require.Equal(t, p.leader.Head(), p.voter.Head())
	}
}

func TestABlockThatIsDiscardedOrRefusedLeavesNoTrace(t *testing.T) {
	p := newPair(t)
	p.block()
	first, second := p.pay(alice, bob.Address(), 1), p.pay(alice, bob.Address(), 2)
	repeat := (&chain.Body{Attendance: p.commit, Txs: [][]byte{first.Raw, second.Raw, second.Raw}}).Encode()
	for cause, spoil := range map[string]func(*chain.Block){
		"does not follow": func(b *chain.Block) { b.Header.Parent[0]++ },
		"malformed":       func(b *chain.Block) { b.Body = []byte{9} },
		"another result":  func(b *chain.Block) { b.Header.State[0]++ },
		"already saved":   func(b *chain.Block) { b.Body = repeat },
	} {
		block := *p.build(first, second).Block
		begun, err := p.voter.Begin(ledger.Offer{Time: p.now, Leader: "v0", Attendance: p.commit, Txs: []*chain.Tx{first}}, 1)
		require.NoError(t, err)
		begun.Settle()
		begun.Discard()
		spoil(&block)
		_, err = p.voter.Execute(&block)
		require.ErrorContains(t, err, cause)
		require.False(t, p.voter.Saved(first.ID))
	}
	require.Len(t, p.block(first, second), 2)
	require.EqualValues(t, 3, p.balance(bob.Address()))
}

// The race detector is this test's main judge.
func TestAGateMayBeUsedWhileBlocksAreCommitted(t *testing.T) {
	p := newPair(t)
	tx, stop := p.pay(alice, bob.Address(), 1), make(chan struct{})
	var clients sync.WaitGroup
	defer clients.Wait()
	defer close(stop)
	clients.Go(func() {
		for {
			gate := p.voter.OpenGate(ledgertest.Epoch)
			if _, err := gate.Admit(tx); err != nil || gate.Saved(tx.ID) {
				t.Errorf("at height %d: %v", gate.Head.Height, err)
			}
			gate.Close()
			select {
			case <-stop:
				return
			default:
			}
		}
	})
	for range 50 {
		require.Len(t, p.block(p.pay(alice, bob.Address(), 1)), 1)
	}
}
