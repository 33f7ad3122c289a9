package sim

import (
	"harbor/chain"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/p2p/wire"
)

// stuff sends, in place of each of its blocks, as much as a block can hold of well signed transactions
// whose sender has no account. It never proposes.
func stuff(w *world, v *validator) cheat {
	junk, stuffed := map[*chronicle][][]byte{}, map[showing]bool{}
	return func(e *end, m *wire.Message) bool {
		word, c, head := m.Part, e.owner.ledger, e.owner.engine.Head()
		if m.Shard != nil {
			word = &m.Shard.Of
		}
		if word == nil || word.Height != head.Height+1 || leaderOf(head.Schedule(0), word.Round) != v.name {
			return m.Proposal != nil && m.Proposal.Lock == nil
		}
		if junk[c] == nil {
			junk[c] = w.junkParts(head.Domain)
		}
		for _, each := range e.owner.ends {
			if at := (showing{each, word.Position}); !stuffed[at] {
				stuffed[at] = true
				for number, part := range junk[c] {
					each.post(&wire.Message{Part: &wire.BlockPart{Position: word.Position, Number: uint8(number), Whole: part}})
				}
			}
		}
		return true
	}
}

func (w *world) junkParts(domain chain.Domain) (parts [][]byte) {
	const partBytes = 256 << 10
	size, key := chain.MaxTxBytes/2, ledgertest.Key("nobody")
	if costs := w.plan.costs; costs != nil {
		size = costs.scale * paymentBytes
	}
	for range chain.MaxBlockTxBytes / partBytes {
		var contents wire.Contents
		for range partBytes / size {
			contents.Txs = append(contents.Txs, must(chain.SignTx(domain.Network, key, chain.TxBody{
				Ledger: domain.Ledger, Guard: chain.Guard{Expiry: ledgertest.Epoch.Add(chain.Day), Salt: w.rng.Uint32()},
				Operations: []chain.Operation{filler(size)},
			})).Raw)
		}
		parts = append(parts, contents.Encode(nil))
	}
	return parts
}
