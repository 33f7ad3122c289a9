package supervisor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"time"

	"harbor/chain"
	"harbor/internal/genesis/network"
	"harbor/internal/host/child"
	"harbor/internal/host/confine"
	"harbor/internal/node"
)

// This file confines a follower whose ledger runs a module. The user's own process then runs no node. It starts its
// command again as a confined child, and keeps the profile fresh for that.

// ConfinedFlag is the hidden flag of `node run` that makes it call ServeConfinedFollower.
const ConfinedFlag = "as-confined-child"

// followerGrace is how long a confined follower may take to close its data.
const followerGrace = time.Minute

// A followerOrder has what the parent has settled. The child answers with a followerNotice once it runs, or has failed.
type followerOrder struct {
	Ledger     chain.LedgerID
	Dir, API   string
	Seeds      []string
	KeepBlocks uint64
	Index      bool
}

type followerNotice struct{ Failure string }

// FollowConfined runs a follower in a child process until ctx ends. It calls started once the API is served.
func (s Site) FollowConfined(ctx context.Context, config node.Config, started func() error) error {
	command, err := s.followerCommand(config)
	if err != nil {
		return err
	}
	var failure error
	process, err := child.Start(command, func(n followerNotice) {
		if n.Failure != "" {
			failure = errors.New(n.Failure)
		} else {
			failure = started()
		}
	})
	if err != nil {
		return err
	}
	// If the child has ended already, Done says so.
	_ = process.Send(followerOrder{config.Genesis.Ledger, config.Dir, config.APIListen, config.Seeds, config.KeepBlocks, config.Index})
	for {
		select {
		case <-ctx.Done():
			process.Stop(followerGrace)
			return failure
		case <-process.Done():
			return cmp.Or(failure, explainEnd(config.Genesis.Name, process.Err()))
		case <-time.After(network.RenewEvery(config.TrustFor) / 2):
			if err := refreshPublicHome(s.Home); err != nil {
				s.Log.Warn("the confined node's profile could not be renewed", "cause", err)
			}
		}
	}
}

// explainEnd is for a child that failed without a word.
func explainEnd(ledger string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("the confined process that ran %s has ended (%w); unless somebody killed it, it may have lacked memory, of which it gets %d MiB at most; "+
		"its data is kept, so run this command again", ledger, err, defaultConfinedMiB)
}

func (s Site) followerCommand(config node.Config) (command child.Command, _ error) {
	if err := confine.Check(); err != nil {
		return command, fmt.Errorf("%s runs a builder's module, and this host cannot confine its node (%w); to run it all the same, pass --unconfined", config.Genesis.Name, err)
	}
	api, err := netip.ParseAddrPort(config.APIListen)
	if err != nil {
		return command, err
	}
	command = child.Command{Program: "/proc/self/exe", Args: slices.Concat(os.Args[1:], []string{"--" + ConfinedFlag}), Env: withoutSecrets(os.Environ()), Output: os.Stderr}
	err = (&Config{Data: DefaultData}).confineNode(s.Home, &command, config.Genesis, config.Dir, api.Port())
	return command, err
}

// ServeConfinedFollower is the child of FollowConfined. It ends when its parent hangs up.
func (s Site) ServeConfinedFollower() error {
	parent, err := child.Parent()
	if err != nil {
		return err
	}
	s.Home = publicHome(s.Home)
	if err := s.followFor(parent); err != nil {
		return parent.Send(followerNotice{err.Error()})
	}
	return nil
}

func (s Site) followFor(parent *child.Link) error {
	var wanted followerOrder
	if err := parent.Receive(&wanted); err != nil {
		return err
	}
	genesis, err := s.Home.Genesis(wanted.Ledger)
	if err != nil {
		return err
	}
	config, err := s.Follower(genesis, nil)
	if err != nil {
		return err
	}
	config.Dir, config.APIListen, config.Seeds, config.KeepBlocks, config.Index = wanted.Dir, wanted.API, wanted.Seeds, wanted.KeepBlocks, wanted.Index
	s.loadConfined(&config)
	running, err := s.Start(config)
	if err != nil {
		return err
	}
	hungUp := make(chan struct{})
	go func() {
		defer close(hungUp)
		_, _ = parent.Send(followerNotice{}), parent.Receive(new(followerOrder)) // Nothing more comes but the link's end.
	}()
	select {
	case <-hungUp:
		return running.Close()
	case <-running.Done():
		return cmp.Or(running.Err(), running.Close())
	}
}
