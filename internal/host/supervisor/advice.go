package supervisor

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"harbor/chain"
	"harbor/internal/host/remotesigner"
	"harbor/internal/node"
)

// Condition says in a few words how a node from Status is doing.
func (n *Node) Condition() string {
	switch r := n.Report; {
	case n.HoldsLastState && n.Held:
		return "held, but needed until a validator in the set has its last state"
	case n.HoldsLastState:
		return "retired, and needed until a validator in the set has its last state"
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

// Advice returns what to try for the first node that cannot catch up or lacks a last state, or nothing.
func (s *Status) Advice() string {
	for _, n := range s.AllNodes() {
		if n.LacksLastState != "" {
			return fmt.Sprintf("this host lacks the last state of %s, on which that retired ledger's funds depend, so keep every old disk until it has come (%q)", n.Ledger, n.LacksLastState)
		}
		if n.Advice != "" {
			return fmt.Sprintf("the node of %s cannot catch up: %s", n.Ledger, n.Advice)
		}
	}
	return ""
}
