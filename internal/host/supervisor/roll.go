package supervisor

import (
	"context"
	"errors"
	"fmt"
	"time"

	"harbor/internal/sleep"
)

const (
	// rollTimeout is how long a restarted node may take to be back at work.
	rollTimeout = 2 * time.Minute
	rollPoll    = 100 * time.Millisecond
)

// roll restarts nodes one at a time, and stops at the first that does not come back, so that a bad
// program or configuration takes down one ledger's node and not all. Only amid a rotation may a node
// come back without the published key, which is then about to be replaced.
func (s *supervisor) roll(ctx context.Context, ledgers []*ledger, rotating bool) error {
	if !s.rolling.TryLock() {
		return errors.New("the nodes are already being restarted; wait for that to finish")
	}
	defer s.rolling.Unlock()
	config, err := LoadConfig(s.Home)
	if err != nil {
		return err
	}
	old := s.config.Load()
	if config.Name != old.Name {
		return fmt.Errorf("a validator's name cannot change; set it back to %q in %s", old.Name, ConfigPath(s.Home))
	}
	if len(ledgers) < len(s.all()) && (config.apiListen() != old.apiListen() || config.Data != old.Data) {
		return errors.New("the API's address or the data folder has changed for all nodes; restart them all")
	}
	if _, err := SigningKeys(s.Home); err != nil {
		return err
	}
	s.config.Store(config)
	defer s.changed.Ring()
	if config.apiListen() != old.apiListen() {
		defer s.reconnect()
	}
	for _, l := range ledgers {
		if err := s.rollOne(ctx, l, rotating); err != nil {
			return fmt.Errorf("the node of %s %w; later ones were left running as they were", l.genesis.Name, err)
		}
	}
	return nil
}

func (s *supervisor) rollOne(ctx context.Context, l *ledger, rotating bool) error {
	before := l.state().process.ask(ctx)
	if err := l.restart(); err != nil {
		return fmt.Errorf("did not start (%w)", err)
	}
	ctx, cancel := context.WithTimeout(ctx, rollTimeout)
	defer cancel()
	// A node that was not at work before cannot be expected to be now, so it need only run.
	for p := l.state().process; p != nil; {
		report := p.ask(ctx)
		switch {
		case report.Working(), report != nil && (!before.Working() || report.CaughtUp && (report.Halted || report.Ended)):
			return nil
		case report != nil && report.WrongKey && rotating:
			return nil
		case report != nil && report.WrongKey:
			return fmt.Errorf("came back unable to sign (%s)", report.Problem)
		case p.ended():
			return fmt.Errorf("stopped at once (%s)", p.cause())
		case !sleep.For(ctx, rollPoll):
			return fmt.Errorf("was not back at work in time (%w)", ctx.Err())
		}
	}
	return nil
}
