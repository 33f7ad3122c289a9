package ledger_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/ledger"
	"harbor/internal/ledger/ledgertest"
)

// begin has the voter run the start of the block that was last built.
func (p *pair) begin(txs ...*chain.Tx) *ledger.Building {
	begun, err := p.voter.Begin(ledger.Offer{Time: p.now, Leader: "v0", Attendance: p.commit, Txs: txs}, len(txs))
	require.NoError(p.t, err)
	begun.Settle()
	return begun
}

func TestABlockThatWasBegunEarlyEqualsOneRunAfresh(t *testing.T) {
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
		built, parcel := p.build(txs...), slices.Clone(txs[:rng.IntN(len(txs)+1)])
		var kept []*chain.Tx
		for _, tx := range parcel {
			if built.Holds(tx.ID) && !slices.Contains(kept, tx) {
				kept = append(kept, tx)
			}
		}
		// A leader may leave out a valid transaction of its parcel.
		if rng.IntN(4) == 0 {
			parcel = append(parcel, p.pay(alice, bob.Address(), 7))
		}
		fresh, err := p.voter.Execute(built.Block, ledger.Trust{})
		require.NoError(t, err)
		early, err := p.voter.Execute(built.Block, ledger.Trust{Txs: kept, Begun: p.begin(parcel...)})
		require.NoError(t, err)
		require.Equal(t, fresh.Block, early.Block)
		require.Equal(t, fresh.Body, early.Body)
		require.Equal(t, fresh.Results, early.Results)
		p.finalize(built, early)
		require.Equal(t, p.leader.Head(), p.voter.Head())
	}
}

func TestABlockThatWasBegunEarlyIsNotRunAgain(t *testing.T) {
	p := newPair(t)
	p.block()
	// Only running it afresh would look at this signature, which Begun's maker vouches for.
	p.commit.Signatures[0][0]++
	first, second := p.pay(alice, bob.Address(), 1), p.pay(alice, bob.Address(), 2)
	built := p.build(first, second)
	_, err := p.voter.Execute(built.Block, ledger.Trust{Txs: []*chain.Tx{first}, Begun: p.begin(first)})
	require.NoError(t, err)
	require.Error(t, p.voter.CheckAttendance(p.commit, ledger.Trust{}))
}

func TestARefusedBlockEndsTheOneThatWasBegun(t *testing.T) {
	p := newPair(t)
	p.block()
	first, second, forged := p.pay(alice, bob.Address(), 1), p.pay(alice, bob.Address(), 2), p.pay(alice, bob.Address(), 3)
	forged.Raw[len(forged.Raw)-40] ^= 1
	repeat := (&chain.Body{Attendance: p.commit, Txs: [][]byte{first.Raw, second.Raw, second.Raw}}).Encode()
	for cause, spoil := range map[string]func(*chain.Block){
		"does not follow": func(b *chain.Block) { b.Header.Parent[0]++ },
		"malformed":       func(b *chain.Block) { b.Body = []byte{9} },
		"another result":  func(b *chain.Block) { b.Header.State[0]++ },
		"already saved":   func(b *chain.Block) { b.Body = repeat },
		"bad signature":   func(b *chain.Block) { *b = *p.build(first, forged).Block },
	} {
		block := *p.build(first, second).Block
		spoil(&block)
		begun := p.begin(first)
		_, err := p.voter.Execute(&block, ledger.Trust{Txs: []*chain.Tx{first}, Begun: begun})
		require.ErrorContains(t, err, cause)
		require.Panics(t, begun.Settle, "%s: its draft is still open", cause)
	}
}
