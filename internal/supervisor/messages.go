package supervisor

import "harbor/chain"

// An order goes from a supervisor to a node. Each one holds all that the supervisor wants, so only
// the newest matters and none need queue for a node that is paused.
type order struct {
	// Serial comes back with the node's report.
	Serial  uint64            `json:"serial"`
	Blocked []chain.PublicKey `json:"blocked,omitempty"`
	// Only the first order has a Config, and says which ledger to run.
	Config *Config        `json:"config,omitempty"`
	Ledger chain.LedgerID `json:"ledger,omitempty"`
}

// A notice goes from a node to its supervisor.
type notice struct {
	Serial uint64  `json:"serial,omitempty"`
	Report *Report `json:"report,omitempty"`
	// Changed means that the provider's ledgers or validators are no longer as they were.
	Changed bool `json:"changed,omitempty"`
	// Failure is why the node is about to exit.
	Failure string `json:"failure,omitempty"`
}

// A Report is what a node says of itself.
type Report struct {
	Height uint64     `json:"height"`
	Time   chain.Time `json:"time"`
	// ProviderHeight is the provider block whose stake signs this ledger's next block.
	ProviderHeight uint64 `json:"provider_height"`
	CaughtUp       bool   `json:"caught_up"`
	Halted         bool   `json:"halted"`
	Stalled        bool   `json:"stalled"`
	// Ended means that the ledger was given notice, and no more blocks can follow.
	Ended bool `json:"ended"`
	Peers int  `json:"peers"`
	// Key is the signing key that the ledger's set gives this validator. It is nil outside the set.
	Key     *chain.PublicKey `json:"key,omitempty"`
	Signing bool             `json:"signing"`
	// Missed counts the blocks in a row that the validator did not attend, against DowntimeWindow.
	Missed         uint64         `json:"missed"`
	DowntimeWindow uint64         `json:"downtime_window"`
	BlockInterval  chain.Duration `json:"block_interval"`
	Problem        string         `json:"problem,omitempty"`
}

// Working reports whether a node has caught up and, if it is in the set, votes.
func (r *Report) Working() bool { return r != nil && r.CaughtUp && (r.Key == nil || r.Signing) }
