package supervisor

import (
	"context"
	"time"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/chain"
)

// askTimeout is how long a node has to report before it counts as paused or still starting.
const askTimeout = time.Second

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
	Ended   bool `json:"ended"`
	Peers   int  `json:"peers"`
	InSet   bool `json:"in_set"`
	Signing bool `json:"signing"`
	// Missed counts the blocks in a row that the validator did not attend, against DowntimeWindow.
	Missed         uint64         `json:"missed"`
	DowntimeWindow uint64         `json:"downtime_window"`
	BlockInterval  chain.Duration `json:"block_interval"`
	Problem        string         `json:"problem,omitempty"`
}

// Working reports whether a node has caught up and, if it is in the set, votes.
func (r *Report) Working() bool { return r != nil && r.CaughtUp && (!r.InSet || r.Signing) }

// past reports whether a ledger has done with a validator that had left by a provider height. To
// be outside its set is not enough, since an update on the way may still bring the validator in.
func (r *Report) past(leftBy uint64) bool {
	return r != nil && r.CaughtUp && (r.Ended || !r.InSet && r.ProviderHeight >= leftBy)
}

// ask returns nil if there is no process, or it does not answer. It asks the public API, so a report
// also shows that users are being served.
func (p *process) ask(ctx context.Context) *Report {
	if p == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	status, err := p.api.GetStatus(ctx, &harborv1.GetStatusRequest{})
	if err != nil || status.Network != p.domain.Network.String() || chain.LedgerID(status.LedgerId) != p.domain.Ledger {
		return nil
	}
	node, settings := status.GetNode(), status.GetSettings()
	return &Report{
		Height: status.Height, Time: chain.Time(status.TimeMs), ProviderHeight: status.ProviderHeight, CaughtUp: node.GetCaughtUp(),
		Halted: status.State == api.StateHalted, Stalled: status.State == api.StateStalled, Ended: status.State == api.StateRetired,
		Peers: int(node.GetPeers()), InSet: node.GetValidator() != "", Signing: node.GetSigning(), Missed: node.GetMissed(),
		DowntimeWindow: settings.GetDowntimeWindow(), BlockInterval: chain.Duration(settings.GetBlockIntervalMs()), Problem: node.GetProblem(),
	}
}

// Condition says in a few words how a node from Status is doing.
func (n *Node) Condition() string {
	switch r := n.Report; {
	case n.Held:
		return "held"
	case n.PID == 0:
		return "down: " + n.LastCrash
	case r == nil:
		return "starting or paused"
	case r.Problem != "":
		return r.Problem
	case n.Retired || r.Ended:
		return "retired"
	case !r.CaughtUp:
		return "catching up"
	case r.Halted:
		return "halted"
	case r.Stalled:
		return "stalled"
	case !r.InSet:
		return "following"
	case !r.Signing:
		return "waiting to sign"
	default:
		return "signing"
	}
}
