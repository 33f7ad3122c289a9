// Package fault breaks a devnet on purpose. It has no hook inside a node: it uses the controls that
// an operator has, signals to the nodes' processes, their folders, and a validator's own key.
package fault

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/host/devnet"
	"harbor/internal/host/home"
	"harbor/internal/host/signingkeys"
	"harbor/internal/host/supervisor"
)

// A Devnet is the part of a network whose validators run on this host.
type Devnet struct {
	home          home.Home
	plan          *devnet.Plan
	sparesSigners bool
}

// Open finds a home's devnet.
func Open(h home.Home) (*Devnet, error) {
	plan, err := devnet.Load(h)
	return &Devnet{home: h, plan: plan, sparesSigners: err == nil && plan.HasSigners()}, err
}

// A Selection names nodes. An empty list means all.
type Selection struct{ Validators, Ledgers []string }

func chosen(names []string, name string) bool { return len(names) == 0 || slices.Contains(names, name) }

// Nodes returns the selected nodes, and refuses a name that matches none.
func (d *Devnet) Nodes(ctx context.Context, s Selection) ([]supervisor.Node, error) {
	all, err := devnet.Nodes(ctx, d.home)
	if err != nil {
		return nil, err
	}
	for _, name := range s.Validators {
		if !slices.ContainsFunc(all, func(n supervisor.Node) bool { return n.Validator == name }) {
			return nil, fmt.Errorf("no validator %.40q runs on this host; `harbor devnet nodes` lists them", name)
		}
	}
	for _, name := range s.Ledgers {
		if !slices.ContainsFunc(all, func(n supervisor.Node) bool { return provider.IsChosen([]string{name}, n.Ledger, n.LedgerID) }) {
			return nil, fmt.Errorf("there is no ledger %.40q; `harbor devnet nodes` lists them", name)
		}
	}
	return slices.DeleteFunc(all, func(n supervisor.Node) bool {
		return !chosen(s.Validators, n.Validator) || !provider.IsChosen(s.Ledgers, n.Ledger, n.LedgerID)
	}), nil
}

// An Action is a fault or its cure. It returns the nodes that it hit.
type Action func(*Devnet, context.Context, Selection) ([]supervisor.Node, error)

var errNotRunning = errors.New("the devnet is not running; start it with `harbor devnet up`")

// order gives one order to the supervisor of each selected validator, all at once.
func (d *Devnet) order(ctx context.Context, s Selection, give func(c supervisor.Control, validator string) error) ([]supervisor.Node, error) {
	nodes, err := d.Nodes(ctx, s)
	if err != nil {
		return nil, err
	}
	var group errgroup.Group
	for i, node := range nodes {
		if i == 0 || nodes[i-1].Validator != node.Validator {
			group.Go(func() error { return give(devnet.Control(d.home, node.Validator), node.Validator) })
		}
	}
	if err := group.Wait(); errors.Is(err, supervisor.ErrNotRunning) && !d.plan.Spread {
		return nil, errNotRunning
	} else if err != nil {
		return nil, err
	}
	return nodes, nil
}

// Kill ends nodes with SIGKILL, and keeps them down until Restart.
func (d *Devnet) Kill(ctx context.Context, s Selection) ([]supervisor.Node, error) {
	// Supervisors act one after another. Freezing first makes the nodes stop at one moment.
	if _, err := d.Pause(ctx, s); err != nil {
		return nil, err
	}
	return d.order(ctx, s, func(c supervisor.Control, _ string) error { return c.Hold(ctx, s.Ledgers...) })
}

// answerWithin bounds the wait for restarted nodes to open their API.
const answerWithin = 30 * time.Second

// Restart starts nodes afresh, killing those that run, and waits until they answer. They may not have
// caught up by then, and cannot while their ledger lacks a quorum.
func (d *Devnet) Restart(ctx context.Context, s Selection) ([]supervisor.Node, error) {
	if _, err := d.Kill(ctx, s); err != nil {
		return nil, err
	}
	if _, err := d.Revive(ctx, s); err != nil {
		return nil, err
	}
	deadline := time.Now().Add(answerWithin)
	return d.order(ctx, s, func(c supervisor.Control, _ string) error {
		for ; ; time.Sleep(50 * time.Millisecond) {
			status, err := c.Status(ctx)
			if err != nil {
				return err
			}
			i := slices.IndexFunc(status.Nodes, func(n supervisor.Node) bool {
				return provider.IsChosen(s.Ledgers, n.Ledger, n.LedgerID) && n.Report == nil
			})
			if i < 0 {
				return nil
			}
			if node := status.Nodes[i]; time.Now().After(deadline) {
				return fmt.Errorf("%s of %s does not answer after %v (%s); see its validator's log", node.Ledger, node.Validator, answerWithin, node.Condition())
			}
		}
	})
}

// Revive starts the nodes that are down, and leaves the others alone.
func (d *Devnet) Revive(ctx context.Context, s Selection) ([]supervisor.Node, error) {
	return d.order(ctx, s, func(c supervisor.Control, _ string) error { return c.Start(ctx, s.Ledgers...) })
}

// Pause freezes nodes with SIGSTOP. Their connections stay open.
func (d *Devnet) Pause(ctx context.Context, s Selection) ([]supervisor.Node, error) {
	return d.signal(ctx, s, syscall.SIGSTOP)
}

// Resume undoes Pause.
func (d *Devnet) Resume(ctx context.Context, s Selection) ([]supervisor.Node, error) {
	return d.signal(ctx, s, syscall.SIGCONT)
}

func (d *Devnet) signal(ctx context.Context, s Selection, signal syscall.Signal) ([]supervisor.Node, error) {
	// Only a live supervisor's word on a pid is current.
	nodes, err := d.order(ctx, s, func(c supervisor.Control, _ string) error {
		_, err := c.Nodes(ctx)
		return err
	})
	for _, node := range nodes {
		// A node that is down has pid 0, which would signal this whole process group.
		if node.PID <= 0 {
			continue
		}
		if failure := syscall.Kill(node.PID, signal); failure != nil && !errors.Is(failure, syscall.ESRCH) {
			err = errors.Join(err, fmt.Errorf("%s of %s cannot be signalled: %w", node.Ledger, node.Validator, failure))
		}
	}
	return nodes, err
}

// StopRelays cuts the path of packets and evidence between consumers and the provider, both ways.
func (d *Devnet) StopRelays(ctx context.Context, s Selection) ([]supervisor.Node, error) {
	return d.order(ctx, s, func(c supervisor.Control, _ string) error { return c.PauseRelay(ctx, s.Ledgers...) })
}

// StartRelays undoes StopRelays.
func (d *Devnet) StartRelays(ctx context.Context, s Selection) ([]supervisor.Node, error) {
	return d.order(ctx, s, func(c supervisor.Control, _ string) error { return c.ResumeRelay(ctx, s.Ledgers...) })
}

// Partition makes validators on different sides refuse each other, in place of any earlier
// partition. One that is on no side reaches all. Users still reach every node.
func (d *Devnet) Partition(ctx context.Context, sides [][]string, ledgers []string) ([]supervisor.Node, error) {
	sideOf, keys := map[string]int{}, map[string][]chain.PublicKey{}
	for side, names := range sides {
		for _, name := range names {
			if _, repeated := sideOf[name]; repeated {
				return nil, fmt.Errorf("%s is named twice; put each validator on one side", name)
			}
			own, err := d.signingKeys(name)
			if err != nil {
				return nil, err
			}
			for _, key := range own {
				keys[name] = append(keys[name], key.Public())
			}
			sideOf[name] = side
		}
	}
	return d.order(ctx, Selection{Ledgers: ledgers}, func(c supervisor.Control, validator string) error {
		var blocked []chain.PublicKey
		if own, taken := sideOf[validator]; taken {
			for name, side := range sideOf {
				if side != own {
					blocked = append(blocked, keys[name]...)
				}
			}
		}
		return c.Block(ctx, blocked, ledgers...)
	})
}

// Heal ends a partition.
func (d *Devnet) Heal(ctx context.Context, s Selection) ([]supervisor.Node, error) {
	return d.order(ctx, s, func(c supervisor.Control, _ string) error { return c.Block(ctx, nil, s.Ledgers...) })
}

// signingKeys returns a validator's keys: from its home if it runs here, and else from the plan.
func (d *Devnet) signingKeys(name string) ([]chain.PrivateKey, error) {
	names := d.plan.Names()
	index := slices.Index(names, name)
	if index < 0 {
		return nil, fmt.Errorf("there is no validator %.40q; they are %s", name, strings.Join(slices.Compact([]string{names[0], names[len(names)-1]}), " to "))
	}
	if slices.Contains(d.plan.Local(d.home), name) {
		return signingkeys.Read(d.plan.KeysHome(d.home, name))
	}
	return []chain.PrivateKey{d.plan.SigningKey(index)}, nil
}
