package supervisor

import (
	"cmp"
	"errors"
	"fmt"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/crosschain/provider/ledgers"
	"harbor/internal/crosschain/provider/votes"
	"harbor/internal/engine/upkeep"
	"harbor/internal/host/child"
	"harbor/internal/host/modules"
	rules "harbor/internal/ledger"
	"harbor/internal/node"
	"harbor/internal/node/server"
	"harbor/internal/signer/shift"
)

// ServeSupervised is a node's process under a supervisor. It ends when the supervisor hangs up.
func (s Site) ServeSupervised() error {
	saved := keepHeadroom()
	parent, err := child.Parent()
	if err != nil {
		return err
	}
	if err = s.serve(parent, saved); err != nil {
		// If the supervisor has gone, only the log is left.
		_ = parent.Send(notice{
			Failure: err.Error(), LacksState: errors.Is(err, upkeep.ErrFirstState),
			Outdated: errors.Is(err, rules.ErrUnsupportedVersion), NeedsConfinement: errors.Is(err, node.ErrNotConfined),
		})
	}
	return err
}

func (s Site) serve(parent *child.Link, saved *txMeter) error {
	var first order
	if err := parent.Receive(&first); err != nil {
		return err
	}
	s.Home = cmp.Or(first.Home, s.Home)
	genesis, err := s.Home.Genesis(first.Ledger)
	if err != nil {
		return err
	}
	standsIn := first.LastState != chain.Hash{}
	if standsIn {
		s.Application = func(name string) (*app.Application, error) { return &app.Application{Name: name, Version: 1}, nil }
	}
	config, err := s.Validator(genesis, first.Config)
	if err != nil {
		return err
	}
	if standsIn && first.Reached > 0 {
		config.LastState = publishedPath(s.Home, first.LastState)
	}
	if err := connectToSigner(&config, &first); err != nil {
		return err
	}
	s.guardModules(&config, &first)
	cores := newCoreShare()
	config.Blocked, config.Machine, config.Retired = first.Blocked, cores.describe, first.retirement()
	config.HostRules, config.OnSaved = first.Rules, saved.count
	running, err := s.Start(config)
	if err != nil {
		return err
	}
	ended := make(chan struct{})
	defer close(ended)
	go cores.report(parent, ended)
	o := &obedience{parent: parent, cores: cores, standing: first, orders: make(chan order)}
	go o.receiveAll(ended)
	for {
		if first.Ledger == chain.ProviderID {
			go announceChanges(running, first.Config.Name, parent)
		}
		if isHungUp := o.follow(running); isHungUp {
			return running.Close()
		}
		if !errors.Is(running.Err(), shift.ErrOver) {
			return cmp.Or(running.Err(), running.Close(), errors.New("the node stopped by itself"))
		}
		if running, err = running.Succeed(); err != nil {
			return err
		}
		running.NameBuild(s.Build.Version, s.Build.Commit)
	}
}

// An obedience holds each node of a process to the supervisor's newest order.
type obedience struct {
	parent   *child.Link
	cores    *coreShare
	orders   chan order
	standing order
	// answered is the last question that has been taken up.
	answered uint64
}

func (o *obedience) receiveAll(ended <-chan struct{}) {
	defer close(o.orders)
	for {
		var next order
		if o.parent.Receive(&next) != nil {
			return
		}
		select {
		case o.orders <- next:
		case <-ended:
			return
		}
	}
}

// follow returns when the node stops, or the supervisor hangs up.
func (o *obedience) follow(running *node.Node) (isHungUp bool) {
	for o.apply(running) == nil {
		select {
		case next, isOpen := <-o.orders:
			if o.standing = next; !isOpen {
				return true
			}
		case <-running.Done():
			return false
		}
	}
	return true
}

func (o *obedience) apply(running *node.Node) error {
	next := &o.standing
	running.Block(next.Blocked)
	running.Retire(next.retirement())
	running.Locate(next.Addresses)
	running.Lodge(next.Lodgers)
	running.NoteUnread(next.Unread)
	running.NoteConcerns(next.Concerns)
	o.cores.hear(next.Machine)
	for _, q := range next.Questions {
		if q.ID > o.answered {
			o.answered = q.ID
			// If the supervisor has gone, receiveAll hears of it.
			go func() { _ = o.parent.Send(notice{Answer: answerOf(running, q)}) }()
		}
	}
	return o.parent.Send(notice{Obeyed: next.Serial})
}

// announceChanges wakes the supervisor when a provider block changes something that it acts on.
// Reading the state here costs far less than a proof for every block would.
func announceChanges(running *node.Node, validator string, parent *child.Link) {
	for last := ""; ; {
		_, next := running.Service().Head()
		if now, err := summarize(running.Service(), validator); err == nil && now != last {
			if last = now; parent.Send(notice{Changed: true}) != nil {
				return
			}
		}
		select {
		case <-next:
		case <-running.Done():
			return
		}
	}
}

func summarize(running server.Node, validator string) (summary string, err error) {
	head, version, err := running.Pin()
	if err != nil {
		return "", err
	}
	err = version.Use(func() {
		summary = summaryOf(head.Settings, head.NextSigners, app.NewUnmeteredView(version, app.Namespace, head.Moment()), validator)
	})
	return summary, err
}

func summaryOf(settings chain.Settings, signers *chain.Set, view *app.View, validator string) string {
	// A validator that has not registered has no record, which is summary enough.
	self, _ := provider.ValidatorQuery.Answer(view, provider.ValidatorName{Validator: validator})
	text := fmt.Appendln(nil, self.Status, self.InSet, settings.TrustFor())
	for _, penalty := range self.Penalties {
		text = fmt.Appendln(text, penalty.Number, penalty.Amount)
	}
	for _, passed := range votes.Scheduled(view) {
		text = fmt.Appendln(text, passed.ID())
	}
	for _, member := range signers.Members() {
		text = append(text, member.Address...)
	}
	for id, record := range ledgers.From(view, 0) {
		text = fmt.Appendln(text, id, record.State, record.Terms.Version, len(record.Bid.Approvals), record.AwaitsEnd(view))
	}
	return string(append(text, modules.Summary(view, signers)...))
}
