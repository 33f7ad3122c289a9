package light_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/codec"
	"harbor/internal/ledger/ledgertest"
	"harbor/light"
)

func (h *history) verify(readerAt int, packet *chain.Packet) ([]chain.Update, *chain.Set, error) {
	return light.VerifyUpdates(network, h.headers[readerAt].Header.Log, h.sets[readerAt], packet)
}

func TestApplyAddsChangesAndRemovesInOrder(t *testing.T) {
	set := setOf(t, validator("a", 1), validator("b", 2))
	next, err := light.Apply(set,
		chain.Update{Records: []chain.Validator{validator("c", 3)}, Powers: []chain.Power{{Name: "a"}}},
		chain.Update{Powers: []chain.Power{{Name: "c", Power: 9}}})
	require.NoError(t, err)
	require.Equal(t, []chain.Validator{validator("b", 2), validator("c", 9)}, next.Members())

	same, err := light.Apply(set, chain.Update{Notices: []chain.Notice{{Kind: chain.NoticeLaunched}}})
	require.NoError(t, err)
	require.Same(t, set, same)

	_, err = light.Apply(set, chain.Update{Powers: []chain.Power{{Name: "z", Power: 1}}})
	require.ErrorContains(t, err, "not in the set")
}

func TestAPacketGivesItsNewUpdatesAndTheSetAfterThem(t *testing.T) {
	h := drifting(t, 9, 3)
	for name, c := range map[string]struct{ readerAt, from, to, updates int }{
		"a heartbeat":                       {0, 0, 2, 0},
		"an update in the header's block":   {0, 0, 3, 1},
		"a backlog":                         {0, 0, 9, 3},
		"a backlog that is partly repeated": {6, 0, 9, 1},
	} {
		updates, set, err := h.verify(c.readerAt, h.packet(c.from, c.to))
		require.NoError(t, err, name)
		require.Len(t, updates, c.updates, name)
		require.Equal(t, h.sets[c.to].Hash(), set.Hash(), name)
	}
}

func TestAStepOfOneUpdateHoldsHoweverMuchItChanges(t *testing.T) {
	h := newHistory(equals(t, 0, 4), equals(t, 4, 4), equals(t, 8, 4))
	_, _, err := h.verify(0, h.packet(0, 2))
	require.ErrorIs(t, err, light.ErrTooFar)
	for p := range 2 {
		_, _, err = h.verify(p, h.packet(p, p+1))
		require.NoError(t, err)
	}
}

func TestAlteredOrIncompletePacketsAreRefused(t *testing.T) {
	h := drifting(t, 9, 3)
	for name, alter := range map[string]func(*chain.Packet){
		"a changed update":          func(p *chain.Packet) { p.Entries[1][50]++ },
		"a changed repeat":          func(p *chain.Packet) { p.Entries[0][50]++ },
		"a dropped update":          func(p *chain.Packet) { p.Entries = append(p.Entries[:1], p.Entries[2]) },
		"a dropped last update":     func(p *chain.Packet) { p.Entries = p.Entries[:2] },
		"no updates":                func(p *chain.Packet) { p.Entries = nil },
		"swapped updates":           func(p *chain.Packet) { p.Entries[1], p.Entries[2] = p.Entries[2], p.Entries[1] },
		"an extra update":           func(p *chain.Packet) { p.Entries = append(p.Entries, p.Entries[2]) },
		"a gap":                     func(p *chain.Packet) { *p = *h.packet(6, 9) },
		"another start":             func(p *chain.Packet) { p.After.Hash[0]++ },
		"a later time":              func(p *chain.Packet) { p.Header.Time++ },
		"a bad signature":           func(p *chain.Packet) { p.Certificate.Signatures[0][0]++ },
		"a prepare certificate":     func(p *chain.Packet) { p.Certificate.Kind = chain.KindPrepare },
		"too many bytes":            func(p *chain.Packet) { p.Entries[2] = make([]byte, chain.MaxPacketBytes) },
		"two thirds and no more":    func(p *chain.Packet) { p.CertifiedHeader = ledgertest.Certify(&p.Header, h.sets[8], "v6", "v7") },
		"the set after for signers": func(p *chain.Packet) { p.CertifiedHeader = ledgertest.Certify(&p.Header, h.sets[9]) },
		"a consumer's header": func(p *chain.Packet) {
			p.Header.Domain = quill
			p.CertifiedHeader = ledgertest.Certify(&p.Header, h.sets[8])
		},
		"another set next": func(p *chain.Packet) {
			p.Header.NextSigners[0]++
			p.CertifiedHeader = ledgertest.Certify(&p.Header, h.sets[8])
		},
	} {
		packet := h.packet(0, 9)
		alter(packet)
		_, _, err := h.verify(3, packet)
		require.Error(t, err, name)
	}
}

func TestOneValidatorCannotVoteItselfTheWholeSet(t *testing.T) {
	genuine, usurper := equals(t, 0, 4), setOf(t, validator("v0", 1000))
	forged := newHistory(genuine, usurper, usurper)
	_, _, err := forged.verify(0, forged.packet(0, 2))
	require.ErrorIs(t, err, light.ErrTooFar)
}

func FuzzVerifyUpdatesAcceptsOnlyTheProvidersSets(f *testing.F) {
	h := drifting(f, 9, 3)
	for to := 1; to <= 9; to++ {
		f.Add(codec.Encode(h.packet(0, to)))
	}
	f.Fuzz(func(t *testing.T, raw []byte) {
		packet, err := codec.Decode[chain.Packet](raw)
		if err != nil {
			return
		}
		if _, set, err := h.verify(0, &packet); err == nil {
			require.Equal(t, h.headers[packet.Header.Height].Header, packet.Header)
			require.Equal(t, h.sets[packet.Header.Height].Hash(), set.Hash())
		}
	})
}
