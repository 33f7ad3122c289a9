package light_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/codec"
	"harbor/internal/ledger/ledgertest"
	"harbor/light"
)

var (
	network  = chain.Hash{7}
	provider = chain.Domain{Network: network}
	quill    = chain.Domain{Network: network, Ledger: 1}
)

func validator(name string, power uint64) chain.Validator {
	return chain.Validator{Name: name, Power: power, Key: ledgertest.SigningKey(name).Public()}
}

// equals returns the set of count validators with equal power, numbered from first.
func equals(t testing.TB, first, count int) *chain.Set {
	var members []chain.Validator
	for i := first; i < first+count; i++ {
		members = append(members, validator(fmt.Sprintf("v%d", i), 10))
	}
	return setOf(t, members...)
}

func setOf(t testing.TB, members ...chain.Validator) *chain.Set {
	set, err := chain.NewSet(members)
	require.NoError(t, err)
	return set
}

// A history is a provider's headers and log, with whatever sets a test gives it.
type history struct {
	// sets[p] is the set after block p, and headers[p] is block p; there is no block 0.
	sets    []*chain.Set
	headers []chain.CertifiedHeader
	entries []chain.Bytes
	fetches int
}

func newHistory(sets ...*chain.Set) *history {
	h := &history{sets: sets, headers: make([]chain.CertifiedHeader, 1)}
	var log chain.LogEnd
	for p := 1; p < len(sets); p++ {
		if sets[p].Hash() != sets[p-1].Hash() {
			update := chain.Update{Previous: log, Height: uint64(p), Records: sets[p].Members()}
			for _, member := range sets[p-1].Members() {
				if _, stays := sets[p].ByName(member.Name); !stays {
					update.Powers = append(update.Powers, chain.Power{Name: member.Name})
				}
			}
			h.entries = append(h.entries, codec.Encode(&update))
			log = log.Append(h.entries[log.Length])
		}
		h.headers = append(h.headers, ledgertest.Certify(&chain.Header{
			Version: chain.FormatVersion, Domain: provider, Height: uint64(p), Time: chain.Time(p) * 1000,
			Parent: h.headers[p-1].Header.Hash(), Log: log,
			Signers: sets[p-1].Hash(), ProviderHeight: uint64(p - 1), NextSigners: sets[p].Hash(), NextProviderHeight: uint64(p),
		}, sets[p-1]))
	}
	return h
}

// drifting returns a history of six validators, in which one is replaced every so many blocks.
func drifting(t testing.TB, blocks, every int) *history {
	var sets []*chain.Set
	for p := range blocks + 1 {
		sets = append(sets, equals(t, p/every, 6))
	}
	return newHistory(sets...)
}

func (h *history) fetch(height uint64) (*chain.CertifiedHeader, *chain.Set, error) {
	h.fetches++
	if height == 0 || height >= uint64(len(h.headers)) {
		return nil, nil, fmt.Errorf("no block %d", height)
	}
	return new(h.headers[height]), h.sets[height-1], nil
}

func (h *history) checkpoint(p uint64) light.Checkpoint {
	return light.Checkpoint{Network: network, ProviderHeight: p, Set: h.sets[p]}
}

// packet brings a reader from block from to block to.
func (h *history) packet(from, to int) *chain.Packet {
	after, end := h.headers[from].Header.Log, h.headers[to].Header.Log
	packet := chain.Packet{CertifiedHeader: h.headers[to], After: after, Entries: h.entries[after.Length:end.Length]}
	return copyOf(&packet)
}

// copyOf shares no memory with value, so that a test can alter it.
func copyOf[T any](value *T) *T {
	copied, err := codec.Decode[T](codec.Encode(value))
	if err != nil {
		panic(err)
	}
	return &copied
}

// consumerHeader is a block of Quill at a height, signed by the stake after provider block p.
func consumerHeader(height, p uint64, signers *chain.Set, absent ...string) *chain.CertifiedHeader {
	return new(ledgertest.Certify(&chain.Header{
		Version: chain.FormatVersion, Domain: quill, Height: height, Time: 5000, TxCount: 1,
		Signers: signers.Hash(), ProviderHeight: p, NextSigners: signers.Hash(), NextProviderHeight: p,
	}, signers, absent...))
}
