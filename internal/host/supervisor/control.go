package supervisor

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"harbor/chain"
	"harbor/internal/host/home"
	"harbor/internal/host/supervisor/restartplan"
	"harbor/internal/signer/shift"
)

// ErrNotRunning means that no supervisor runs in a home.
var ErrNotRunning = errors.New("is not running; start it with `harbor validator run`")

// A Node is one ledger's process.
type Node struct {
	Validator string         `json:"validator"`
	Ledger    string         `json:"ledger"`
	LedgerID  chain.LedgerID `json:"ledger_id"`
	// PID is 0 while the node is down.
	PID int `json:"pid"`
	// API is a URL that works on the node's own host, and Peer is the host and port that peers dial.
	API  string `json:"api"`
	Peer string `json:"peer"`
	// Dir holds all that the node stores, and none of its keys or configuration.
	Dir string `json:"dir"`

	// Retired means that the node runs only to keep the ledger readable.
	Retired     bool `json:"retired"`
	Held        bool `json:"held"`
	RelayPaused bool `json:"relay_paused"`
	// Elsewhere means that this host leaves the ledger to the validator's others, and runs no node of it.
	Elsewhere bool `json:"elsewhere,omitempty"`
	// Spared means that the last restart left the node on another program than the one that is installed.
	Spared bool `json:"spared,omitempty"`
	// Blocked counts the peers that the node was told to refuse.
	Blocked int `json:"blocked"`
	// Crashes counts the times that the process ended unasked, and LastCrash is why it last did.
	Crashes   int    `json:"crashes"`
	LastCrash string `json:"last_crash,omitempty"`
	// Failing means that the node is down, and has crashed at every start for about half a minute.
	Failing bool `json:"failing,omitempty"`
	// Waits means that a retired ledger's node has not been started, for want of what LastCrash says.
	Waits bool `json:"waits,omitempty"`

	// Only Status fills in the rest. Report is nil if the node is down, paused or still starting.
	Report *Report `json:"report,omitempty"`
	// Hosts are all those that the remote signer has for the ledger.
	Hosts []shift.Host `json:"hosts,omitempty"`
	// Attendance is there with or without a Report, unless the ledger is retired.
	Attendance Attendance `json:"attendance,omitzero"`
	// Lacks is an upgrade that has passed, and at which the node's program stops.
	Lacks *Upgrade `json:"lacks,omitempty"`
	// Advice is for a node that has long been unable to catch up.
	Advice string `json:"advice,omitempty"`
	// KeyOverdue means that the ledger has taken up the published key, and the node still lacks the one that it needs.
	KeyOverdue bool `json:"key_overdue,omitempty"`
	// OwesClosing means that the ledger makes no more blocks, and needs this node until the provider has recorded which was its last.
	OwesClosing bool `json:"owes_closing,omitempty"`
	// AwaitsEnd means that the ledger is retired, and that the provider has yet to settle its last block.
	AwaitsEnd bool `json:"awaits_end,omitempty"`
	// AwaitsLaunch means that the validator has left, and that this node of the provider is needed to start that of a new ledger.
	AwaitsLaunch bool `json:"awaits_launch,omitempty"`
	// LostData means that the record of what was signed on the ledger is lost or a copy, and the node has yet to get over that.
	LostData bool `json:"lost_data,omitempty"`
	// HoldsLastState means that the validator has left, and that nobody in the set serves this retired ledger's last state and block yet.
	HoldsLastState bool `json:"holds_last_state,omitempty"`
	// LacksLastState is why this host has no copy of the state that the retired ledger's successor must start from.
	LacksLastState string `json:"lacks_last_state,omitempty"`
	// SafeToStop means that the validator has left, and this ledger can never again count on it.
	SafeToStop bool `json:"safe_to_stop"`
}

// A Launch is a proposed ledger, and what this validator has done about it.
type Launch struct {
	Ledger string `json:"ledger"`
	// ID tells the launch from any other of its name.
	ID   chain.LedgerID `json:"id"`
	Step string         `json:"step"`
	// Attendance is set once the ledger runs without a node here.
	Attendance Attendance `json:"attendance,omitzero"`
}

// A Status is all that a supervisor knows.
type Status struct {
	Validator string `json:"validator"`
	// State is the validator's on the provider, such as "active" or "jailed", when that was last read. Slashes are oldest first.
	State   string  `json:"state,omitempty"`
	Slashes []Slash `json:"slashes,omitempty"`
	// PID, Started and Version are the supervisor's own. A planned restart keeps the PID.
	PID     int       `json:"pid"`
	Started time.Time `json:"started,omitzero"`
	Version string    `json:"version,omitempty"`
	// Links is that of the supervisor's Build. One of 0.5.0 does not say.
	Links int `json:"links,omitempty"`
	// Outdated means that the nodes have been restarted on another build than the supervisor's.
	Outdated bool              `json:"outdated,omitempty"`
	Restart  *restartplan.Plan `json:"restart,omitempty"`
	Nodes    []Node            `json:"nodes"`
	// Lodgers are the nodes of retired ledgers whose slots newer ones have taken.
	Lodgers  []Node   `json:"lodgers,omitempty"`
	Launches []Launch `json:"launches"`
	// Host is the remote signer's name for this one, and SignerFailure why that signer did not answer.
	Host          string `json:"host,omitempty"`
	SignerFailure string `json:"signer_failure,omitempty"`
	// Unread is why the supervisor has long been unable to read the provider, whose node is at work.
	Unread string `json:"unread,omitempty"`
	// Ready means that there is a node for every live ledger on the provider, and that each is at work.
	// A retired ledger's node answers, unless it has crashed, and the host has tried to get its last state.
	Ready bool `json:"ready"`
}

// AllNodes returns the Nodes and then the Lodgers.
func (s *Status) AllNodes() []Node { return slices.Concat(s.Nodes, s.Lodgers) }

// NodeOf returns a ledger's node, which may be a lodger, or nil. So it does for a nil Status.
func (s *Status) NodeOf(id chain.LedgerID) *Node {
	if s != nil {
		for _, node := range s.AllNodes() {
			if node.LedgerID == id {
				return &node
			}
		}
	}
	return nil
}

// A Control gives orders to the supervisor of one home. Where a method takes ledgers' names, none
// means all. What it sets outlives a node's restart, but not the supervisor's.
type Control struct{ Home home.Home }

// controlAccess is how to reach a supervisor: a loopback port, and a token that only the home's
// owner can read. A Unix socket's path would not fit in a deep folder.
type controlAccess struct {
	PID     int    `json:"pid"`
	Address string `json:"address"`
	Token   string `json:"token"`
}

func accessPath(h home.Home) string { return h.Path("run", "control.json") }

func lockPath(h home.Home) string { return h.Path("run", "lock") }

type controlRequest struct {
	Ledgers  []string          `json:"ledgers,omitempty"`
	Keys     []chain.PublicKey `json:"keys,omitempty"`
	Rotating bool              `json:"rotating,omitempty"`
	Await    bool              `json:"await,omitempty"`
	Brief    bool              `json:"brief,omitempty"`
	At       time.Time         `json:"at,omitzero"`
	Need     Need              `json:"need,omitzero"`
	Question *question         `json:"question,omitempty"`
}

type controlAnswer struct {
	Status *Status `json:"status,omitempty"`
	Data   []byte  `json:"data,omitempty"`
	Error  string  `json:"error,omitempty"`
	// staysOpen means that the order lasts until the caller hangs up.
	staysOpen bool
}

// controlClient keeps no connection open, and ignores any proxy in the environment.
var controlClient = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}

// Node returns a ledger's node or nil, without asking it anything.
func (c Control) Node(ctx context.Context, id chain.LedgerID) (*Node, error) {
	status, err := c.call(ctx, "nodes", controlRequest{})
	return status.NodeOf(id), err
}

// Nodes lists the nodes but for lodgers, in order of ledger id, without asking them anything.
func (c Control) Nodes(ctx context.Context) ([]Node, error) {
	status, err := c.call(ctx, "nodes", controlRequest{})
	if err != nil {
		return nil, err
	}
	return status.Nodes, nil
}

// Status also asks each node for its report, and waits some seconds for one that is late or paused.
func (c Control) Status(ctx context.Context) (*Status, error) {
	return c.call(ctx, "status", controlRequest{})
}

// Hold kills nodes at once and keeps them down. It returns when they are gone.
func (c Control) Hold(ctx context.Context, ledgers ...string) error {
	return c.order(ctx, "hold", controlRequest{Ledgers: ledgers})
}

// HoldDuring keeps a node down while work runs, and then releases it. The hold also ends with this process's connection,
// so a command that is killed leaves none. An operator's hold that comes meanwhile stays.
func (c Control) HoldDuring(ctx context.Context, ledger string, work func() error) error {
	// Hanging up alone would not wait for the node's start.
	release := sync.OnceValue(func() error {
		return c.order(context.WithoutCancel(ctx), "release", controlRequest{Ledgers: []string{ledger}, Await: true, Brief: true})
	})
	_, err := c.exchangeAnd(ctx, "hold", controlRequest{Ledgers: []string{ledger}, Brief: true}, func() error {
		err := work()
		_ = release() // Its result is returned below.
		return err
	})
	return errors.Join(err, release())
}

// Release starts nodes that are down, and leaves running ones alone. It returns once each that it has
// started answers, or has crashed.
func (c Control) Release(ctx context.Context, ledgers ...string) error {
	return c.order(ctx, "release", controlRequest{Ledgers: ledgers, Await: true})
}

// Start is Release without the wait.
func (c Control) Start(ctx context.Context, ledgers ...string) error {
	return c.order(ctx, "release", controlRequest{Ledgers: ledgers})
}

// Roll reads the configuration again and restarts the nodes one at a time, on the installed program. Each
// that was at work must be back before the next one stops, and all must be before it returns.
func (c Control) Roll(ctx context.Context, ledgers ...string) error {
	return c.order(ctx, "roll", controlRequest{Ledgers: ledgers})
}

// RollForRotation is Roll for all nodes, before a new signing key is published. The old one may be lost.
func (c Control) RollForRotation(ctx context.Context) error {
	return c.order(ctx, "roll", controlRequest{Rotating: true})
}

// PauseRelay stops the built-in relay of consumers, both ways. Naming the provider means all.
func (c Control) PauseRelay(ctx context.Context, ledgers ...string) error {
	return c.order(ctx, "pause-relay", controlRequest{Ledgers: ledgers})
}

// ResumeRelay undoes PauseRelay.
func (c Control) ResumeRelay(ctx context.Context, ledgers ...string) error {
	return c.order(ctx, "resume-relay", controlRequest{Ledgers: ledgers})
}

// Block makes the nodes of some ledgers refuse the peers with these signing keys, in place of
// those that they refused before. No keys lifts the block.
func (c Control) Block(ctx context.Context, keys []chain.PublicKey, ledgers ...string) error {
	return c.order(ctx, "block", controlRequest{Ledgers: ledgers, Keys: keys})
}

func (c Control) order(ctx context.Context, verb string, request controlRequest) error {
	_, err := c.call(ctx, verb, request)
	return err
}

func (c Control) call(ctx context.Context, verb string, request controlRequest) (*Status, error) {
	reply, err := c.exchange(ctx, verb, request)
	return reply.Status, err
}

func (c Control) exchange(ctx context.Context, verb string, request controlRequest) (controlAnswer, error) {
	return c.exchangeAnd(ctx, verb, request, func() error { return nil })
}

// exchangeAnd runs then once the order has been carried out, and before it hangs up.
func (c Control) exchangeAnd(ctx context.Context, verb string, request controlRequest, then func() error) (reply controlAnswer, _ error) {
	pid, err := home.Holder(lockPath(c.Home))
	if err != nil {
		return reply, err
	}
	// A file that a dead supervisor left names a port that may be anyone's by now.
	access, err := home.ReadJSON[controlAccess](accessPath(c.Home))
	if err != nil || access.PID != pid {
		return reply, fmt.Errorf("the validator in %s %w", c.Home, ErrNotRunning)
	}
	body, err := json.Marshal(request)
	if err != nil {
		return reply, err
	}
	ctx, stop := whileAnswering(ctx, access.Address, frozenAfter)
	defer stop()
	post, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+access.Address+"/"+verb, bytes.NewReader(body))
	if err != nil {
		return reply, err
	}
	post.Header.Set("Authorization", "Bearer "+access.Token)
	response, err := controlClient.Do(post)
	if err != nil {
		return reply, fmt.Errorf("the supervisor in %s did not answer (%w); see its log", c.Home, err)
	}
	defer func() { _ = response.Body.Close() }() // It has only been read.
	if err := json.NewDecoder(response.Body).Decode(&reply); err != nil {
		return reply, fmt.Errorf("the supervisor in %s gave no answer (%w); see its log", c.Home, err)
	}
	if reply.Status == nil {
		return reply, errors.New(reply.Error)
	}
	return reply, then()
}
