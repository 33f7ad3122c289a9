package devnet

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"golang.org/x/sync/errgroup"

	"harbor/internal/host/home"
	"harbor/internal/host/supervisor"
)

// Local returns the validators and standby hosts whose homes are on this machine: all, unless the plan is spread.
func (p *Plan) Local(h home.Home) []string {
	return slices.DeleteFunc(p.HostNames(), func(name string) bool {
		_, err := os.Stat(supervisor.ConfigPath(ValidatorHome(h, name)))
		return err != nil
	})
}

// Controls returns those of the named validators on this machine, or with no names of all. A home
// without a devnet is taken to be a real validator's.
func Controls(h home.Home, names []string) (controls []supervisor.Control, _ error) {
	plan, err := Load(h)
	if errors.Is(err, ErrNoDevnet) {
		return []supervisor.Control{{Home: h}}, nil
	} else if err != nil {
		return nil, err
	}
	local := plan.Local(h)
	if len(names) == 0 {
		names = local
	}
	for _, name := range names {
		if !slices.Contains(local, name) {
			return nil, fmt.Errorf("no validator %.40q runs on this host; `harbor devnet nodes` lists them", name)
		}
		controls = append(controls, Control(h, name))
	}
	return controls, nil
}

// Nodes lists the nodes on this machine, by validator and then ledger. One that is down has PID 0.
// A standby host counts as a validator of its own name.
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
			for j := range lists[i] {
				lists[i][j].Validator = name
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
