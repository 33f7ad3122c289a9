package supervisor

import (
	"cmp"
	"context"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"harbor/api/harborv1"
	"harbor/chain"
	"harbor/internal/engine/flow"
	"harbor/internal/host/child"
	"harbor/internal/host/home"
	"harbor/internal/node"
	"harbor/internal/sleep"
)

// An order goes from a supervisor to a node. Each one holds all that the supervisor wants, so only
// the newest matters and none need queue for a node that is paused.
type order struct {
	Serial  uint64            `json:"serial"`
	Blocked []chain.PublicKey `json:"blocked,omitempty"`
	// Retired is the provider's word on the ledger, and Reached the height up to which it has then read it.
	Retired bool   `json:"retired,omitempty"`
	Reached uint64 `json:"reached,omitempty"`
	// Ended means that the provider has recorded that block as the last.
	Ended bool `json:"ended,omitempty"`
	// Addresses is where the provider has each validator, by name.
	Addresses map[string]string `json:"addresses,omitempty"`
	// Lodgers are the retired ledgers that had this one's slot.
	Lodgers map[chain.LedgerID]node.Lodger `json:"lodgers,omitempty"`
	// Unread means that the supervisor cannot read this node, which is the provider's.
	Unread bool `json:"unread,omitempty"`
	// Concerns, by ledger, are for that node to serve as metrics.
	Concerns map[string]node.Concern `json:"concerns,omitempty"`
	// Machine is what the node shares its cores with.
	Machine flow.Machine `json:"machine,omitzero"`
	// Questions are those still open. A node answers each once.
	Questions []question `json:"questions,omitempty"`
	// Only the first order has a Config, and says which ledger to run.
	Config *Config        `json:"config,omitempty"`
	Ledger chain.LedgerID `json:"ledger,omitempty"`
	// Home, in the first order of a confined node, takes the place of the real one.
	Home home.Home `json:"home,omitempty"`
	// LastState, in the first order, is the root of the published state from which to serve an ended ledger without its application.
	LastState chain.Hash `json:"last_state,omitzero"`
	// Signs and TakesReach are set in the first order for a builder's program of 0.5.0, which needs them to use the signer.
	Signs      bool `json:"signs,omitempty"`
	TakesReach bool `json:"takes_reach,omitempty"`
	// Rules, in the first order, is the newest version that the supervisor's relay and signer know.
	Rules uint32 `json:"rules,omitempty"`
}

func (o *order) retirement() *node.Retirement {
	if !o.Retired {
		return nil
	}
	return &node.Retirement{Reached: o.Reached, Ended: o.Ended}
}

// A notice goes from a node to its supervisor.
type notice struct {
	// Obeyed is the serial of an order that is in force.
	Obeyed uint64 `json:"obeyed,omitempty"`
	// Changed means that the provider's ledgers, or this validator's standing, are not as they were.
	Changed bool `json:"changed,omitempty"`
	// Uses is how many cores the ledger's blocks take.
	Uses *float64 `json:"uses,omitempty"`
	// Failure is why the node is about to exit.
	Failure string `json:"failure,omitempty"`
	// LacksState means that the cause is its first state, which the supervisor can fetch.
	LacksState bool `json:"lacks_state,omitempty"`
	// Outdated means that the ledger has moved past the node's program.
	Outdated bool `json:"outdated,omitempty"`
	// NeedsConfinement means that the ledger is moving to a module, which this run of the node may not load.
	NeedsConfinement bool    `json:"needs_confinement,omitempty"`
	Answer           *answer `json:"answer,omitempty"`
}

// A process is the supervisor's view of one run of a node.
type process struct {
	*child.Process
	domain   chain.Domain
	api      harborv1.LedgerServiceClient
	started  time.Time
	onNotice func(notice)
	// otherHost is its signerService's.
	otherHost func() string
	// unsent wakes the sender. Only it ever blocks on a node that is paused.
	unsent sleep.Bell
	// used holds the bits of the node's newest Uses.
	used atomic.Uint64
	// isHandingOver means that the node ends so as to start again in confinement, which is no crash.
	isHandingOver atomic.Bool
	// silentSince is when the node was first asked in vain for a report, or nil if it has given one since.
	silentSince atomic.Pointer[time.Time]

	mu    sync.Mutex
	want  order
	heard notice
	// asked counts the questions so far.
	asked uint64
	// noticed is closed and replaced with each notice.
	noticed chan struct{}
}

// start gives the first order only if check passes once the process exists. A node touches nothing before that order.
func (p *process) start(command child.Command, first order, check func() error) (err error) {
	p.unsent, p.noticed = sleep.NewBell(), make(chan struct{})
	p.started, p.want.Blocked, p.want.Retired, p.want.Reached = time.Now(), first.Blocked, first.Retired, first.Reached
	if p.Process, err = child.Start(command, p.receive); err != nil {
		return err
	}
	if err := check(); err != nil {
		p.Kill()
		return err
	}
	go p.send(first)
	return nil
}

func (p *process) send(next order) {
	for p.Send(next) == nil {
		select {
		case <-p.unsent:
		case <-p.Done():
			return
		}
		p.mu.Lock()
		next = p.want
		p.mu.Unlock()
	}
}

func (p *process) receive(n notice) {
	p.onNotice(n)
	p.mu.Lock()
	defer p.mu.Unlock()
	if n.Answer != nil {
		p.deliver(n.Answer)
	}
	p.heard = notice{Obeyed: max(p.heard.Obeyed, n.Obeyed), Failure: cmp.Or(n.Failure, p.heard.Failure)}
	close(p.noticed)
	p.noticed = make(chan struct{})
}

// block orders the node to refuse some peers, and returns the order's serial at once.
func (p *process) block(keys []chain.PublicKey) (serial uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.want.Serial, p.want.Blocked = p.want.Serial+1, keys
	p.unsent.Ring()
	return p.want.Serial
}

func (p *process) retire(record *retirement) {
	p.mu.Lock()
	defer p.mu.Unlock()
	record.tell(&p.want)
	p.unsent.Ring()
}

// tellUnread has the provider's node serve the metric, since a supervisor serves none.
func (p *process) tellUnread(unread bool) {
	if p == nil {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.want.Unread != unread {
		p.want.Unread = unread
		p.unsent.Ring()
	}
}

// tellConcerns is like tellUnread.
func (p *process) tellConcerns(concerns map[string]node.Concern) {
	if p == nil {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if !maps.Equal(p.want.Concerns, concerns) {
		p.want.Concerns = concerns
		p.unsent.Ring()
	}
}

// awaitObeyed returns once an order is in force, or the process or ctx has ended.
func (p *process) awaitObeyed(ctx context.Context, serial uint64) {
	for {
		p.mu.Lock()
		obeyed, noticed := p.heard.Obeyed, p.noticed
		p.mu.Unlock()
		if obeyed >= serial {
			return
		}
		select {
		case <-noticed:
		case <-p.Done():
			return
		case <-ctx.Done():
			return
		}
	}
}

func (p *process) ended() bool {
	select {
	case <-p.Done():
		return true
	default:
		return false
	}
}

// cause waits for the process to end, and says why it did.
func (p *process) cause() string {
	err := p.Err()
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case p.heard.Failure != "":
		return p.heard.Failure
	case err != nil:
		return err.Error()
	default:
		return "it ended without a word"
	}
}
