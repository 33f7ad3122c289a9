package wire

import "harbor/chain"

// A Nonce asks a coming leader to have its block commit to a hash, in place of the sender's last.
type Nonce struct{ Hash chain.Hash }

// WantWhereabouts asks a validator to sign how far it has got. Only another validator may ask.
type WantWhereabouts struct{ Nonce chain.Hash }

// Whereabouts answers WantWhereabouts, for one of the sender's keys.
type Whereabouts struct {
	Nonce  chain.Hash
	Signed chain.Whereabouts
}

// WantStanding asks a validator for the proof that its own callers would get.
type WantStanding struct{ Nonce chain.Hash }

// Standing answers WantStanding with a light.Proof. The block is named by its height, since the asker fetches it anyway.
type Standing struct {
	Nonce       chain.Hash
	Height      uint64
	Trail       chain.Trail         `max:"96"`
	Whereabouts []chain.Whereabouts `max:"256"`
}

// MaxStandingSteps leaves the asker room for its own fold, within chain.MaxTrailSteps.
const MaxStandingSteps = 96
