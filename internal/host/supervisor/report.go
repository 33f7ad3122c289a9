package supervisor

import (
	"cmp"
	"context"
	"strings"
	"time"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/chain"
	"harbor/internal/engine/recovery"
	"harbor/internal/node"
	"harbor/internal/sleep"
)

const (
	// pausedAfter is how long a node must be silent to count as paused. A restart passes over its checks of such a
	// node, so one that is merely late on a busy host must not be taken for it.
	pausedAfter = 6 * time.Second
	// askTimeout is how long a node that counts as paused has to report.
	askTimeout = time.Second
)

// A Report is what a node says of itself.
type Report struct {
	Height uint64 `json:"height"`
	// NetworkHeight is the height that over a third of the power claims.
	NetworkHeight uint64     `json:"network_height"`
	Rules         uint32     `json:"rules"`
	Time          chain.Time `json:"time"`
	// Version is that of the application which is in force.
	Version uint32 `json:"version,omitempty"`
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
	// OtherHost is the validator's host that signs on this ledger, while this node stands by.
	OtherHost string `json:"other_host,omitempty"`
	// WrongKey means that the node lacks the signing key that the ledger has under the validator's name.
	WrongKey bool `json:"wrong_key"`
	// Missed counts the blocks in a row that the validator did not attend. WindowMissed and
	// WindowAttended are what the penalty has counted so far, against DowntimeWindow.
	Missed         uint64         `json:"missed"`
	WindowMissed   uint64         `json:"window_missed"`
	WindowAttended uint64         `json:"window_attended"`
	DowntimeWindow uint64         `json:"downtime_window"`
	BlockInterval  chain.Duration `json:"block_interval"`
	Problem        string         `json:"problem,omitempty"`
}

// Working reports whether a node has caught up and, if it is in the set, votes or stands by.
func (r *Report) Working() bool {
	return r != nil && r.CaughtUp && !r.WrongKey && (!r.InSet || r.Signing || r.OtherHost != "")
}

// settled reports whether a node does all that its ledger allows.
func (r *Report) settled() bool {
	return r.Working() || r != nil && (r.Ended || r.CaughtUp && r.Halted && !r.WrongKey)
}

// lost reports whether a node has not caught up, and knows of no block to catch up on and of no other cause.
func (r *Report) lost() bool {
	return r != nil && !r.CaughtUp && !r.Ended && r.Problem == "" && r.NetworkHeight <= r.Height
}

// needsOperator reports whether a node has a problem that only its own operator can end.
func (r *Report) needsOperator() bool {
	return r.Problem != "" && !strings.HasPrefix(r.Problem, node.IncompatiblePeers) && !strings.HasPrefix(r.Problem, node.NoSigner) &&
		!strings.HasPrefix(r.Problem, node.HungDisk) && !strings.HasPrefix(r.Problem, recovery.UnsureDisks)
}

// warnAfterBlocks is long enough that a restart says nothing, and a sliver of a real window.
const warnAfterBlocks = 30

// missedLimit is the number of a window's blocks after which a validator can be punished.
func (r *Report) missedLimit() uint64 { return r.DowntimeWindow - r.DowntimeWindow/20 }

// drifting reports whether the validator is on its way to a downtime penalty: it has stopped, or it
// misses most of its window. One that has come back is soon neither, though its window stays open.
func (r *Report) drifting() bool {
	enough := max(min(warnAfterBlocks, r.missedLimit()/4), 1)
	return r.Missed >= enough || r.WindowMissed >= enough && r.WindowMissed > r.WindowAttended
}

// past reports whether a ledger will ask no further vote of a validator that had left by a provider height. To
// be outside its set is not enough, since an update on the way may still bring the validator in.
func (r *Report) past(leftBy uint64) bool {
	return r != nil && r.CaughtUp && (r.Ended || !r.InSet && r.ProviderHeight >= leftBy)
}

// owesClosing reports whether a ledger that makes no more blocks still needs this node, and the key of its seat, to
// close it. That comes only with the retirement. From then on a node that keeps crashing or has a problem that keeps it from closing
// is not waited for, since it may stay so for ever, and neither is one whose program may know no closings.
// A held one can be released. isSettled means that the provider has settled the ledger's last block.
func (r *Report) owesClosing(state runnerState, isRetired, isSettled bool) bool {
	if r == nil {
		return isRetired && !state.failing() && !isSettled
	}
	if !r.InSet || r.Rules < chain.StrictRules {
		return false
	}
	if !isRetired {
		return r.Ended
	}
	return node.MayCloseDespite(r.Problem) && !isSettled
}

// handedOver reports whether a ledger can do without such a validator. The old set signs the block that
// hands over, so only a block that the new set has signed shows that anyone in it holds the ledger.
func (p *process) handedOver(ctx context.Context, r *Report, leftBy uint64) bool {
	if !r.past(leftBy) {
		return false
	}
	if r.Ended {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	newest, err := p.api.GetHeader(ctx, &harborv1.GetHeaderRequest{})
	if err != nil {
		return false
	}
	block, err := api.ParseCertifiedHeader(newest.Block)
	return err == nil && block.Header.ProviderHeight >= leftBy
}

// ask returns nil if there is no process, or it does not answer. It asks the public API, so a report
// also shows that users are being served.
func (p *process) ask(ctx context.Context) *Report {
	if p == nil {
		return nil
	}
	status, err := p.askStatus(ctx)
	if err != nil || status.Network != p.domain.Network.String() || chain.LedgerID(status.LedgerId) != p.domain.Ledger {
		return nil
	}
	node, settings := status.GetNode(), status.GetSettings()
	return &Report{
		Height: status.Height, Time: chain.Time(status.TimeMs), ProviderHeight: status.ProviderHeight, CaughtUp: node.GetCaughtUp(),
		Halted: status.State == api.StateHalted, Stalled: status.State == api.StateStalled, Ended: status.State == api.StateRetired,
		Peers: int(node.GetPeers()), InSet: node.GetValidator() != "", Signing: node.GetSigning(), Missed: node.GetMissed(),
		DowntimeWindow: settings.GetDowntimeWindow(), BlockInterval: chain.Duration(settings.GetBlockIntervalMs()), Problem: node.GetProblem(),
		WindowMissed: node.GetWindowMissed(), WindowAttended: node.GetWindowAttended(), WrongKey: node.GetWrongKey(),
		NetworkHeight: node.GetNetworkHeight(), Rules: status.Rules, Version: status.GetTerms().GetVersion(), OtherHost: p.otherHost(),
	}
}

// askStatus waits out one silence only once, so a node that stays paused does not slow every later question.
func (p *process) askStatus(ctx context.Context) (*harborv1.GetStatusResponse, error) {
	since := cmp.Or(p.silentSince.Load(), new(time.Now()))
	ctx, cancel := context.WithTimeout(ctx, max(askTimeout, pausedAfter-time.Since(*since)))
	defer cancel()
	status, err := p.api.GetStatus(ctx, &harborv1.GetStatusRequest{})
	if err == nil {
		p.silentSince.Store(nil)
	} else if ctx.Err() != nil {
		p.silentSince.CompareAndSwap(nil, since)
	}
	return status, err
}

// awaitAnswer returns once a process that has just started serves its API, or has ended. One that takes
// longer than rollTimeout is left for the status to show.
func (p *process) awaitAnswer(ctx context.Context) {
	for p != nil && !p.ended() && time.Since(p.started) < rollTimeout && p.ask(ctx) == nil {
		if !sleep.For(ctx, rollPoll) {
			return
		}
	}
}

// isStarting reports whether a node from Status has yet to answer, and has not failed.
func isStarting(n Node) bool { return n.Report == nil && n.PID != 0 && n.Crashes == 0 }

const recordInDoubt = "; its record of what it has signed is lost or a copy, so it needs answers from the other validators"
