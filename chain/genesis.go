package chain

// A Genesis is everything that a ledger starts from, apart from the content of its first state.
// A consumer's is derived from its launch on the provider.
type Genesis struct {
	Domain
	Name string `json:"name" max:"32"`
	// Slot is the ledger's offset from each validator's base ports. The provider's is 0.
	Slot uint8 `json:"slot"`
	// Time and ProviderHeight are those of the provider block that launched the ledger. The provider
	// and the consumers that are founded with it have height 0.
	Time           Time   `json:"time"`
	ProviderHeight uint64 `json:"provider_height"`
	// Updates is the end of the provider's update log after that block.
	Updates    LogEnd      `json:"updates"`
	Validators []Validator `json:"validators" max:"256"`
	Settings   Settings    `json:"settings"`
	Terms      Terms       `json:"terms"`
	// FirstState is the root of the state that the ledger is given: balances and application data.
	FirstState Hash `json:"first_state"`
	// Rules is the version of Harbor's own rules that the ledger starts on, or 0 for the first.
	Rules uint32 `json:"rules,omitempty" codec:"added"`
	// StateTerms are a consumer's. The provider's are in its first state.
	StateTerms StateTerms `json:"state_terms,omitzero" codec:"added"`
	// BlockGap is a consumer's first gap between quick blocks, or 0.
	BlockGap Duration `json:"block_gap,omitempty" codec:"added"`
	// Module is the SHA-256 of the module that a consumer starts with, or zero if it runs a native program.
	Module Hash `json:"module,omitzero" codec:"added"`
}

// StartOn sets the version of Harbor's own rules that the ledger starts on.
func (g *Genesis) StartOn(rules uint32) {
	if g.Rules = 0; rules > FirstRules {
		g.Rules = rules
	}
}

// Hash returns the parent hash of the ledger's first block.
func (g *Genesis) Hash() Hash { return hashOf("genesis", g) }

// NetworkID derives a network's id from its provider's genesis, whatever its Network field holds.
// The first state records the rules, so they are left out, and clients of every release find one id.
func (g Genesis) NetworkID() Hash {
	g.Network, g.Rules = Hash{}, 0
	return hashOf("network", &g)
}
