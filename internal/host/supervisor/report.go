package supervisor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/chain"
	"harbor/internal/host/remotesigner"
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
	return r.Problem != "" && !strings.HasPrefix(r.Problem, node.IncompatiblePeers) && !strings.HasPrefix(r.Problem, node.NoSigner)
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

// Condition says in a few words how a node from Status is doing.
func (n *Node) Condition() string {
	switch r := n.Report; {
	case n.Elsewhere && n.Retired:
		return "retired, and left to other hosts"
	case n.Elsewhere && n.OnShift() == nil:
		return "left to other hosts, of which none is seen to run it"
	case n.Elsewhere:
		return "on " + n.OnShift().Name + ": " + remotesigner.Condition(n.OnShift())
	case n.Held && n.OwesClosing:
		return "held, but needed to close the ledger"
	case n.Held:
		return "held"
	case n.PID == 0 && n.Retired:
		return "retired, and down: " + n.LastCrash
	case n.PID == 0:
		return "down: " + n.LastCrash
	case r == nil:
		return "starting or paused"
	case r.Problem != "":
		return r.Problem
	case n.AwaitsLaunch:
		return "needed until a ledger that has launched has its node here"
	case n.OwesClosing && n.LostData:
		return "needed to close the ledger, but yet to get over the loss of its data"
	case n.OwesClosing && !n.Retired:
		return "ended, and needed to close the ledger once it is retired"
	case n.OwesClosing:
		return "retired, and needed until the provider has recorded its last block"
	case n.Retired && n.LostData && r.InSet:
		return "retired; it has signed no closing since the loss of its data"
	case n.Retired || r.Ended:
		return "retired"
	case !r.CaughtUp && r.Peers == 0:
		return "catching up, but no peer answers"
	case !r.CaughtUp && n.LostData:
		return "catching up" + recordInDoubt
	case !r.CaughtUp:
		return "catching up"
	case r.Halted:
		return "halted"
	case r.Stalled:
		return "stalled"
	case r.OtherHost != "":
		return "standing by for " + r.OtherHost
	case !r.InSet:
		return "following"
	case !r.Signing && n.LostData:
		return "waiting to sign" + recordInDoubt
	case !r.Signing:
		return "waiting to sign"
	case r.drifting():
		return fmt.Sprintf("signing, but missed %d blocks; the penalty comes after %d", max(r.Missed, r.WindowMissed), r.missedLimit())
	default:
		return "signing"
	}
}

// Problem returns what an operator must act on, or nil.
func (s *Status) Problem() error {
	lasting, passing := s.problems()
	return cmp.Or(lasting, passing)
}

// NeedsOperator reports whether there is a problem that no waiting will end.
func (s *Status) NeedsOperator() bool {
	lasting, _ := s.problems()
	return lasting != nil
}

// problems returns the first that only this operator can end, and the first that may pass by itself.
func (s *Status) problems() (lasting, passing error) {
	if s.Restart != nil && s.Restart.Failure != "" {
		return fmt.Errorf("%s; put that right, and run `harbor validator restart --at now`", s.Restart.Failure), nil
	}
	// Once the provider has the key, a consumer that lacks it may only await that update.
	rotated := slices.ContainsFunc(s.Nodes, func(n Node) bool {
		return n.LedgerID == chain.ProviderID && n.Report != nil && n.Report.CaughtUp && !n.Report.WrongKey
	})
	for _, n := range s.Nodes {
		switch r := n.Report; {
		case n.Retired:
		case n.Lacks != nil:
			return errors.New(n.Lacks.warning(n.Ledger)), nil
		case s.Host != "" && len(n.Hosts) == 0 && (n.Elsewhere || r != nil && r.OtherHost != ""):
			passing = cmp.Or(passing, fmt.Errorf("NO HOST SIGNS ON %s: start the one that should, or change `only` or `except` in validator.toml", n.Ledger))
		case n.Failing:
			passing = cmp.Or(passing, fmt.Errorf("the node of %s does not start: %s", n.Ledger, n.LastCrash))
		case r == nil, r.Problem == "", r.Ended, r.WrongKey && rotated && !n.KeyOverdue:
		case r.needsOperator():
			return fmt.Errorf("the node of %s: %s", n.Ledger, r.Problem), nil
		default:
			passing = cmp.Or(passing, fmt.Errorf("the node of %s: %s", n.Ledger, r.Problem))
		}
	}
	if s.SignerFailure != "" {
		passing = errors.New(node.NoSigner + ": " + s.SignerFailure)
	}
	if s.Unread != "" {
		passing = cmp.Or(passing, errors.New(providerUnread+": "+s.Unread))
	}
	return nil, cmp.Or(passing, s.absence())
}

// absence returns the first ledger on which the validator nears a penalty because no node answers for it.
func (s *Status) absence() error {
	warning := func(ledger, condition string, a Attendance) error {
		return fmt.Errorf("%s: about %d blocks of %s are missed, and the penalty comes after %d; its node is %s", penaltyAhead, a.Missed, ledger, a.PenaltyAfter, condition)
	}
	for _, n := range s.Nodes {
		if n.Report == nil && n.Attendance.AtRisk {
			return warning(n.Ledger, n.Condition(), n.Attendance)
		}
	}
	for _, launch := range s.Launches {
		if launch.Attendance.AtRisk {
			return warning(launch.Ledger, "not started", launch.Attendance)
		}
	}
	return nil
}

const providerUnread = "THE PROVIDER CANNOT BE READ, so no new ledger gets a node"

// Advice returns what to try for the first node that cannot catch up, or nothing.
func (s *Status) Advice() string {
	for _, n := range s.Nodes {
		if n.Advice != "" {
			return fmt.Sprintf("the node of %s cannot catch up: %s", n.Ledger, n.Advice)
		}
	}
	return ""
}
