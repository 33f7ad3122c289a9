package devnet

import (
	"context"
	"errors"
	"os"
	"slices"

	"golang.org/x/sync/errgroup"

	"harbor/internal/host/home"
	"harbor/internal/host/supervisor"
)

// Local returns the validators whose homes are on this machine: all, unless the plan is spread.
func (p *Plan) Local(h home.Home) []string {
	return slices.DeleteFunc(p.Names(), func(name string) bool {
		_, err := os.Stat(supervisor.ConfigPath(ValidatorHome(h, name)))
		return err != nil
	})
}

// Nodes lists the nodes on this machine, by validator and then ledger. One that is down has PID 0.
func Nodes(ctx context.Context, h home.Home) ([]supervisor.Node, error) {
	plan, err := Load(h)
	if err != nil {
		return nil, err
	}
	names := plan.Local(h)
	lists := make([][]supervisor.Node, len(names))
	var group errgroup.Group
	group.SetLimit(askAtOnce)
	for i, name := range names {
		group.Go(func() (err error) {
			lists[i], err = Control(h, name).Nodes(ctx)
			if errors.Is(err, supervisor.ErrNotRunning) {
				lists[i], err = stoppedNodes(ValidatorHome(h, name))
			}
			return err
		})
	}
	err = group.Wait()
	return slices.Concat(lists...), err
}

func stoppedNodes(h home.Home) ([]supervisor.Node, error) {
	config, err := supervisor.LoadConfig(h)
	if err != nil {
		return nil, err
	}
	geneses, err := h.Ledgers()
	nodes := make([]supervisor.Node, len(geneses))
	for i, genesis := range geneses {
		nodes[i] = config.Node(h, genesis)
	}
	return nodes, err
}
