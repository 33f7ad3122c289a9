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
	"harbor/internal/node"
	"harbor/internal/node/server"
)

// ServeSupervised is a node's process under a supervisor. It ends when the supervisor hangs up.
func (s Site) ServeSupervised() error {
	keepHeadroom()
	parent, err := child.Parent()
	if err != nil {
		return err
	}
	if err = s.serve(parent); err != nil {
		_ = parent.Send(notice{Failure: err.Error(), LacksState: errors.Is(err, upkeep.ErrFirstState)}) // If the supervisor has gone, only the log is left.
	}
	return err
}

func (s Site) serve(parent *child.Link) error {
	var first order
	if err := parent.Receive(&first); err != nil {
		return err
	}
	genesis, err := s.Home.Genesis(first.Ledger)
	if err != nil {
		return err
	}
	config, err := s.Validator(genesis, first.Config)
	if err != nil {
		return err
	}
	if first.Signs {
		config.OpenSigner = connectToSigner
	}
	cores := newCoreShare()
	config.Blocked, config.Cores, config.Retired = first.Blocked, cores.grant, first.retirement()
	running, err := s.Start(config)
	if err != nil {
		return err
	}
	if first.Ledger == chain.ProviderID {
		go announceChanges(running, first.Config.Name, parent)
	}
	go cores.report(parent, running.Done())
	hungUp := make(chan struct{})
	go func() {
		defer close(hungUp)
		var taken uint64
		for next := first; parent.Send(notice{Obeyed: next.Serial}) == nil; {
			running.Retire(next.retirement())
			if next = (order{}); parent.Receive(&next) != nil {
				return
			}
			running.Block(next.Blocked)
			running.Locate(next.Addresses)
			running.NoteUnread(next.Unread)
			running.NoteConcerns(next.Concerns)
			cores.hear(next.Machine)
			for _, q := range next.Questions {
				if q.ID > taken {
					taken = q.ID
					// If the supervisor has gone, this loop hears of it.
					go func() { _ = parent.Send(notice{Answer: answerOf(running, q)}) }()
				}
			}
		}
	}()
	select {
	case <-hungUp:
		return running.Close()
	case <-running.Done():
		return cmp.Or(running.Err(), running.Close(), errors.New("the node stopped by itself"))
	}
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
	return string(text)
}
