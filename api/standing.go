package api

import (
	"time"

	"harbor/api/harborv1"
	"harbor/chain"
	"harbor/light"
)

// StandingWait is how long GetStanding waits for a proof, besides two block intervals, unless the caller says.
const StandingWait = 5 * time.Second

// StandingProof shows a proof of a ledger's standing.
func StandingProof(proof *light.Proof) *harborv1.GetStandingResponse {
	m := &harborv1.GetStandingResponse{Block: CertifiedHeader(&proof.Block)}
	for _, step := range proof.Trail {
		m.Trail = append(m.Trail, &harborv1.Step{Before: step.Before, After: step.After})
	}
	for _, w := range proof.Whereabouts {
		m.Whereabouts = append(m.Whereabouts, &harborv1.Whereabouts{
			Key: w.Key.String(), Height: w.Height, Round: w.Round, Unlocked: w.Unlocked, Signature: w.Signature[:],
		})
	}
	return m
}

// ParseStandingProof reads a proof of standing, which light.Decide checks.
func ParseStandingProof(m *harborv1.GetStandingResponse) (*light.Proof, error) {
	block, err := ParseCertifiedHeader(m.GetBlock())
	if err != nil {
		return nil, err
	}
	var f fields
	if len(m.Trail) > chain.MaxTrailSteps || len(m.Whereabouts) > chain.MaxValidators {
		f.fail("standing", "has %d steps and %d whereabouts, over the limit of %d or %d",
			len(m.Trail), len(m.Whereabouts), chain.MaxTrailSteps, chain.MaxValidators)
		return nil, f.err
	}
	proof := &light.Proof{Block: *block}
	for _, step := range m.Trail {
		f.items("before", step.GetBefore(), 1, chain.MaxStepBytes)
		f.items("after", step.GetAfter(), 1, chain.MaxStepBytes)
		proof.Trail = append(proof.Trail, chain.Step{Before: step.GetBefore(), After: step.GetAfter()})
	}
	for _, each := range m.Whereabouts {
		w := chain.Whereabouts{Position: chain.Position{Height: each.GetHeight(), Round: each.GetRound()}, Unlocked: each.GetUnlocked()}
		f.parse("key", each.GetKey(), &w.Key)
		if copy(w.Signature[:], each.GetSignature()); len(each.GetSignature()) != len(w.Signature) {
			f.fail("signature", "has %d bytes, not %d", len(each.GetSignature()), len(w.Signature))
		}
		proof.Whereabouts = append(proof.Whereabouts, w)
	}
	return proof, f.err
}
