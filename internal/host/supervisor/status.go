package supervisor

import (
	"context"
	"os"
	"slices"
	"time"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/host/remotesigner"
	"harbor/internal/host/signed"
)

// adviseAfter is how long a node that has just started is given to find its peers.
const adviseAfter = 15 * time.Second

const lostAdvice = "too few of the validators that this node knows of can be reached. If they are running, check this host's network. " +
	"If they have left or moved while it was away, get a new file from `harbor network export`, and run `harbor network join` and `harbor validator restart`"

// describe completes a node that has its report, if any.
func (state runnerState) describe(node *Node) {
	node.Held, node.Crashes, node.LastCrash, node.Blocked = state.held, state.crashes, state.lastCrash, len(state.blocked)
	if node.Failing, node.Waits = state.failing(), state.waits; state.process == nil {
		return
	}
	node.PID = state.process.PID()
	if node.Report.lost() && !node.Retired && time.Since(state.process.started) > adviseAfter {
		node.Advice = lostAdvice
	}
}

func (s *supervisor) status(ctx context.Context, ask bool) *Status {
	config := s.setups.config.Load()
	status := &Status{Validator: config.Name, PID: os.Getpid(), Links: s.Build.Links, Launches: []Launch{}}
	status.Started, status.Version, status.Restart = s.started, s.Build.Version, s.restart.Plan()
	nodes := s.setups.program.Load()
	status.Outdated = nodes.Version != s.Build.Version || nodes.Commit != s.Build.Commit
	// A launch ends only after its ledger is listed, so in this order no ledger is missing from both.
	live, leftBy := s.outlook.describe(status)
	ledgers := s.fleet.all()

	var whole *remotesigner.Status
	if ask {
		var err error
		if whole, err = config.askSigner(ctx, s.Home); err != nil {
			status.SignerFailure = err.Error()
		} else if whole != nil {
			status.Host = whole.You
		}
	}
	record := s.outlook.record.Load()
	record.describe(status)
	for i, launch := range status.Launches {
		if ask && slices.Contains(live, launch.ID) && s.fleet.ledger(launch.ID) == nil {
			status.Launches[i].Attendance = s.drifts.judge(launch.ID, ledgers[0].genesis, nil, record)
		}
	}
	lacksNode := slices.ContainsFunc(live, func(id chain.LedgerID) bool {
		return !slices.ContainsFunc(ledgers, func(l *ledger) bool { return l.genesis.Ledger == id })
	})
	described := make([]Node, len(ledgers))
	_ = each(ledgers, func(i int, l *ledger) error {
		state, node := l.state(), s.setups.nodeOf(l)
		node.RelayPaused, node.Retired = l.relayPaused.Load(), l.retired.Load() != nil
		node.Spared, node.Elsewhere, node.Hosts = s.setups.keepsOldProgram(l), l.isElsewhere(), whole.Ledger(node.LedgerID).Hosts
		if ask {
			node.Report = state.process.ask(ctx)
			node.KeyOverdue = l.genesis.Ledger != chain.ProviderID && s.provider.isKeyOverdue(ctx, state.process, node.Report)
			node.OwesClosing = !node.Elsewhere && node.Report.owesClosing(state, node.Retired, l.isSettled())
			node.AwaitsEnd = node.Retired && !l.isSettled()
			node.AwaitsLaunch = leftBy > 0 && l.genesis.Ledger == chain.ProviderID && lacksNode
			node.LostData = whole.Ledger(node.LedgerID).Lost || config.Signer == "" && signed.Inspect(s.Home, node.LedgerID).Lost
			node.HoldsLastState = leftBy > 0 && s.retirees.mayHoldOnlyCopy(l, node.Report)
			isNeeded := node.OwesClosing || node.AwaitsLaunch || node.HoldsLastState
			node.SafeToStop = leftBy > 0 && !isNeeded && (node.Retired || node.Elsewhere || state.process.handedOver(ctx, node.Report, leftBy))
		}
		if ask && !node.Retired {
			if node.Attendance = s.drifts.judge(node.LedgerID, l.genesis, node.attending(l.genesis), record); !node.Elsewhere {
				node.Lacks = s.upgradeLacked(l, node.Report, record)
			}
		}
		if lack := l.lack.Load(); lack != nil {
			node.LacksLastState = *lack
		}
		state.describe(&node)
		described[i] = node
		return nil
	})
	isFetching := false
	for i, l := range ledgers {
		isFetching = isFetching || l.isAdopted.Load()
		if l.isLodger() {
			status.Lodgers = append(status.Lodgers, described[i])
		} else {
			status.Nodes = append(status.Nodes, described[i])
		}
	}
	status.Ready = !isFetching && status.isReady(live)
	return status
}

// isReady reports whether the provider has been read, no node is still starting, and each live ledger is seen to.
func (s *Status) isReady(live []chain.LedgerID) bool {
	if live == nil || s.Unread != "" || slices.ContainsFunc(s.Nodes, isStarting) {
		return false
	}
	for _, id := range live {
		seesToIt := func(node Node) bool {
			return node.LedgerID == id && (node.Report.Working() || node.Report != nil && node.Report.Ended || node.Elsewhere && node.isCovered())
		}
		if !slices.ContainsFunc(s.Nodes, seesToIt) {
			return false
		}
	}
	return true
}

// upgradeLacked returns the earliest upgrade that the program of a ledger's node lacks, or nil.
func (s *supervisor) upgradeLacked(l *ledger, report *Report, record *ownRecord) (lacked *Upgrade) {
	from := s.setups.of(l)
	runs, err := s.setups.programFor(from.installed, from.config, l.genesis)
	has := runs.Applications[l.genesis.Terms.Application]
	if l.genesis.Ledger == chain.ProviderID {
		has = provider.Application.Version
	}
	// A program that is missing altogether shows as a node that does not start.
	if record == nil || err != nil || has == 0 || s.outlook.runsModule(l.genesis) {
		return nil
	}
	// A node that crashed may have come back on a file that was overwritten since it was last asked.
	if report != nil {
		has = max(has, report.Version)
	}
	for _, upgrade := range record.upgrades[l.genesis.Ledger] {
		if upgrade.Version > has && (lacked == nil || upgrade.AtHeight < lacked.AtHeight) {
			lacked = &upgrade
		}
	}
	return lacked
}
