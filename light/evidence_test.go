package light_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/codec"
	"harbor/internal/ledger/ledgertest"
	"harbor/light"
)

var errDropped = errors.New("that history is dropped")

// doubleSign is evidence against the first member of the set of a provider height.
func (h *history) doubleSign(height, anchor uint64) *chain.Evidence {
	statement := chain.Statement{Kind: chain.KindCommit, Position: chain.Position{Height: height, Round: 2}}
	evidence := &chain.Evidence{First: ledgertest.Sign(provider, h.sets[height-1], 0, statement)}
	statement.Block[0]++
	evidence.Second = ledgertest.Sign(provider, h.sets[height-1], 0, statement)
	if anchor > 0 {
		evidence.Anchor = copyOf(&h.headers[anchor])
	}
	return evidence
}

func (h *history) judge(evidence *chain.Evidence, horizon uint64) (*light.Charge, error) {
	charge, err := light.ReadEvidence(provider, 0, evidence, func(p uint64) (*chain.Set, error) {
		if p < horizon || p >= uint64(len(h.sets)) {
			return nil, errDropped
		}
		return h.sets[p], nil
	})
	if err != nil {
		return nil, err
	}
	return charge, charge.Verify()
}

func TestEitherAnchorOrTheGenesisNamesTheOffenderAndItsP(t *testing.T) {
	h := drifting(t, 5, 1)
	for _, c := range []struct{ height, anchor uint64 }{{4, 4}, {4, 3}, {1, 1}, {1, 0}} {
		charge, err := h.judge(h.doubleSign(c.height, c.anchor), 0)
		require.NoError(t, err)
		require.Equal(t, h.sets[c.height-1].Members()[0], charge.Offender)
		require.Equal(t, c.height, charge.Height)
		require.Equal(t, c.height-1, charge.ProviderHeight)
	}
}

func TestEvidenceNeedsEverySetThatItUses(t *testing.T) {
	h := drifting(t, 5, 1)
	_, err := h.judge(h.doubleSign(4, 4), 3)
	require.NoError(t, err)
	_, err = h.judge(h.doubleSign(4, 3), 3)
	require.ErrorIs(t, err, errDropped)
}

func TestFlawedEvidencePunishesNobody(t *testing.T) {
	h := drifting(t, 5, 1)
	resign := func(domain chain.Domain, votes ...*chain.Vote) {
		for _, vote := range votes {
			*vote = ledgertest.Sign(domain, h.sets[3], int(vote.Signer), vote.Statement)
		}
	}
	for name, alter := range map[string]func(*chain.Evidence){
		"one vote twice":   func(e *chain.Evidence) { e.Second = e.First },
		"two rounds":       func(e *chain.Evidence) { e.Second.Round++; resign(provider, &e.Second) },
		"two kinds":        func(e *chain.Evidence) { e.Second.Kind = chain.KindPrepare; resign(provider, &e.Second) },
		"two validators":   func(e *chain.Evidence) { e.Second.Signer++; resign(provider, &e.Second) },
		"two ledgers":      func(e *chain.Evidence) { resign(quill, &e.Second) },
		"another ledger":   func(e *chain.Evidence) { e.Ledger = quill.Ledger },
		"a junk signature": func(e *chain.Evidence) { e.First.Signature[0]++ },
		"another's name":   func(e *chain.Evidence) { e.First.Signer, e.Second.Signer = 1, 1 },
		"no member":        func(e *chain.Evidence) { e.First.Signer, e.Second.Signer = 6, 6 },
		"no anchor":        func(e *chain.Evidence) { e.Anchor = nil },
		"an early anchor":  func(e *chain.Evidence) { e.Anchor = &h.headers[2] },
		"a late anchor":    func(e *chain.Evidence) { e.Anchor = &h.headers[5] },
		"a junk anchor":    func(e *chain.Evidence) { e.Anchor.Certificate.Signatures[1][0]++ },
		"another P":        func(e *chain.Evidence) { e.Anchor.Header.ProviderHeight-- },
		"two skips": func(e *chain.Evidence) {
			e.First.Kind, e.Second.Kind = chain.KindSkip, chain.KindSkip
			resign(provider, &e.First, &e.Second)
		},
	} {
		evidence := h.doubleSign(4, 4)
		alter(evidence)
		_, err := h.judge(evidence, 0)
		require.Error(t, err, name)
	}
}

func FuzzEvidenceConvictsOnlyTheOffender(f *testing.F) {
	h := drifting(f, 5, 1)
	f.Add(codec.Encode(h.doubleSign(4, 4)))
	f.Add(codec.Encode(h.doubleSign(4, 3)))
	f.Fuzz(func(t *testing.T, raw []byte) {
		evidence, err := codec.Decode[chain.Evidence](raw)
		if err != nil {
			return
		}
		if charge, err := h.judge(&evidence, 0); err == nil {
			require.Equal(t, "v3", charge.Offender.Name)
			require.Equal(t, uint64(3), charge.ProviderHeight)
		}
	})
}
