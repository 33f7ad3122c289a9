package scenario

import (
	"cmp"
	"fmt"
	"time"

	"harbor/apps/payments"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/host/devnet"
	"harbor/internal/host/supervisor"
	"harbor/internal/lab/abuse"
	"harbor/internal/lab/fault"
	"harbor/internal/lab/netview"
)

var hostile = &Scenario{
	Name:    "hostile",
	Summary: "callers, peers and senders try outages that cost them almost nothing, one step after another",
	// The last validator comes to have a stake of 1, and the others must outlast one failure.
	sizes:           Sizes{Validators: 5, Consumers: 2, Rate: 2000, Duration: 20 * time.Second},
	leastValidators: 5,
	prepare: func(o *devnet.Options, sizes Sizes) {
		// A validator that is kept from its work for one step must show as punished, and an outage of 12 s must not.
		o.Settings.DowntimeWindow = max(uint64(sizes.Duration.Seconds()), 20)
	},
	Steps: stepNames(hostileSteps),
	play:  playHostile,
}

var hostileSteps = []step[*siege]{
	{"api-floods", floodAPI},
	{"idle-connections", holdIdleConnections},
	{"link-pings", floodLinks(abuse.Pings)},
	{"link-pieces", floodLinks(abuse.Pieces)},
	{"link-records", floodLinks(abuse.Records)},
	{"link-handshakes", floodLinks(abuse.Handshakes)},
	{"follower-forwards", repeatAsFollower},
	{"validator-forwards", repeatAsValidator},
	{"state-growth", growState},
	{"unapproved-launches", launchUnapproved},
	{"parked-after", parkBehindAfter},
	{"broke-senders", brokeSenders.play},
	{"drained-senders", drainedSenders.play},
	{"short-expiries", shortExpiries.play},
	{"chain-outage", chainAcrossOutage},
	{"no-peers", cutOffNode},
}

// A siege is the attacks on one ledger.
type siege struct {
	*stage
	victim netview.Ledger
}

// playHostile goes on after a step that fails, so that one run shows them all.
func playHostile(stage *stage) error {
	s := &siege{stage, stage.consumers[0]}
	s.traffic.Targets = nil
	if err := s.traffic.Aim(s.ctx, s.net, namesOf(s.victim), s.Rate); err != nil {
		return err
	}
	// Some steps raise the fee to that.
	s.traffic.Targets[0].Terms.Fee = 1
	defer func() { s.step = "" }()
	for _, step := range hostileSteps {
		if !s.enters(step.name) {
			continue
		}
		if _, err := s.awaitWork(fault.Selection{}); err != nil {
			return err
		}
		if err := s.playUnderLoad(step); err != nil {
			s.expect(false, "%v", err)
		}
	}
	s.step = ""
	return s.expectNoPenalty()
}

func (s *siege) playUnderLoad(step step[*siege]) error {
	if err := s.startLoad(); err != nil {
		return err
	}
	err := step.play(s)
	if s.run != nil {
		s.stopLoad()
	}
	whole := s.result.Load.Ledger(s.victim.Name())
	s.expect(whole.Saved == whole.Sent, "%d of %d honest transactions were saved, with a p99 of %d ms", whole.Saved, whole.Sent, whole.P99Ms)
	return err
}

// victimNode returns a validator's node of that ledger.
func (s *siege) victimNode(validator string) (supervisor.Node, error) {
	nodes, err := s.faults.Nodes(s.ctx, of(validator, s.victim))
	if err != nil {
		return supervisor.Node{}, err
	}
	return nodes[0], nil
}

// expectUnharmed compares the honest load under some trouble with the calm before. It ends the load.
func (s *siege) expectUnharmed(trouble func() error) error {
	calm := time.Now()
	if err := s.sleep(s.Duration); err != nil {
		return err
	}
	from := time.Now()
	s.result.Faults++
	err := trouble()
	to := time.Now()
	s.stopLoad()
	// The load's first seconds pay for its connections.
	s.expectLittleRise("attacked ledger", []netview.Ledger{s.victim}, s.over(calm.Add(2*time.Second), from), from, to)
	return err
}

// payments signs payments of 1 by one of the devnet's users. after gives what each must follow, from those so far.
func (s *siege) payments(user string, count int, lifetime time.Duration, after func(earlier []*chain.Tx) *chain.TxID) ([]*chain.Tx, error) {
	key, err := s.home.Key(user)
	txs := make([]*chain.Tx, 0, count)
	pay := []chain.Operation{payments.Pay.With(payments.Payment{To: s.operators[0].Address(), Amount: 1})}
	for err == nil && len(txs) < count {
		var tx *chain.Tx
		draft := client.Draft{Operations: pay, After: after(txs), MaxFee: s.victim.Record.Terms.Fee, Lifetime: min(lifetime, longestLifetime)}
		tx, err = client.Sign(s.victim.Domain(), key, draft)
		txs = append(txs, tx)
	}
	return txs, err
}

// longestLifetime leaves the nodes' clocks a margin.
const longestLifetime = 110 * time.Second

func afterNothing([]*chain.Tx) *chain.TxID { return nil }

func afterTheLast(earlier []*chain.Tx) *chain.TxID {
	if len(earlier) == 0 {
		return nil
	}
	return &earlier[len(earlier)-1].ID
}

// A sending is transactions on their way through one sender, as a user's are.
type sending struct {
	*client.Sender
	outcomes chan error
}

func send(ledger netview.Ledger, txs []*chain.Tx, options client.SenderOptions) sending {
	out := sending{ledger.NewSender(options), make(chan error, len(txs))}
	for _, tx := range txs {
		if err := out.Send(tx, client.AnyNode, out.note); err != nil {
			out.outcomes <- err
		}
	}
	return out
}

func (s sending) note(receipt *client.Receipt, err error) {
	if err == nil && receipt.Failure != "" {
		err = fmt.Errorf("a transaction failed with %s", receipt.Failure)
	}
	s.outcomes <- err
}

// awaitSuccess returns how many succeeded within a time, and what became of the first other one.
func (s *siege) awaitSuccess(out sending, within time.Duration) (saved int, first error) {
	defer out.Close()
	deadline := time.After(within)
	for range cap(out.outcomes) {
		select {
		case err := <-out.outcomes:
			if first = cmp.Or(first, err); err == nil {
				saved++
			}
		case <-deadline:
			return saved, cmp.Or(first, fmt.Errorf("there is no outcome after %v", within))
		case <-s.ctx.Done():
			return saved, s.ctx.Err()
		}
	}
	return saved, first
}

func rawOf(txs []*chain.Tx) (raw [][]byte) {
	for _, tx := range txs {
		raw = append(raw, tx.Raw)
	}
	return raw
}
