package devnet

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"harbor/chain"
	"harbor/internal/host/child"
	"harbor/internal/host/home"
	"harbor/internal/host/supervisor"
	"harbor/internal/sleep"
)

// restartDelay is the wait before a supervisor that has died is started again, as systemd would.
const restartDelay = time.Second

// A keeper is the process that owns a devnet's supervisors.
type keeper struct {
	home    home.Home
	program string
	starter *child.Link
}

// Keep is the other end of Up. It runs the devnet until ctx ends or its starter does.
func Keep(ctx context.Context, h home.Home, program string) error {
	starter, err := child.Parent()
	if err != nil {
		return err
	}
	var asked request
	if err := starter.Receive(&asked); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ready := make(chan struct{})
	go func() {
		_ = starter.Receive(new(request)) // Nothing more comes but the link's end.
		select {
		case <-ready:
			if asked.Detach {
				return
			}
		default:
		}
		cancel()
	}()

	k := &keeper{home: h, program: program, starter: starter}
	err = k.run(ctx, asked.Options, ready)
	if err != nil {
		k.tell(news{Failure: err.Error()})
	}
	return err
}

// tell fails only if the starter has gone, which Keep sees for itself.
func (k *keeper) tell(n news) { _ = k.starter.Send(n) }

func (k *keeper) progress(format string, arguments ...any) {
	k.tell(news{Progress: fmt.Sprintf(format, arguments...)})
}

func (k *keeper) run(ctx context.Context, options Options, ready chan<- struct{}) error {
	lock, err := home.Lock(lockPath(k.home))
	if errors.Is(err, home.ErrLocked) {
		return fmt.Errorf("the devnet in %s is running already; use it, or stop it with `harbor devnet down`", k.home)
	} else if err != nil {
		return err
	}
	// The lock is never closed. It goes with this process, so Down waits for that too.
	defer runtime.KeepAlive(lock)
	var ports Reservation
	defer ports.Release()
	plan, err := k.plan(ctx, options, &ports)
	if err == nil {
		err = plan.confirmMove(k.home)
	}
	if err != nil {
		return err
	}

	ctx, cancel := context.WithCancel(ctx)
	var supervisors sync.WaitGroup
	defer supervisors.Wait()
	defer cancel()
	k.progress("Starting %d validators, each with a node for every ledger", plan.Operators())
	start := &startup{keeper: k, plan: plan, began: time.Now(), failures: make(chan error, 1)}
	command := child.Command{Program: k.program, Env: supervisor.Tuning(plan.processes()), TimerSlack: supervisor.TimerSlack(plan.processes())}
	for _, name := range plan.HostNames() {
		supervisors.Go(func() { k.supervise(ctx, name, "validator", command, start.failures) })
	}
	if plan.HasSigners() {
		for _, name := range plan.Names() {
			supervisors.Go(func() { k.supervise(ctx, signerName(name), "signer", command, start.failures) })
		}
	}
	if err := start.startNodes(ctx); err != nil {
		return err
	}
	close(ready)
	k.tell(news{Ready: true})
	<-ctx.Done()
	return nil
}

// plan returns the home's devnet, which it makes if there is none, with its ports reserved.
func (k *keeper) plan(ctx context.Context, options Options, ports *Reservation) (*Plan, error) {
	plan, err := Load(k.home)
	switch {
	case err == nil && plan.Spread:
		return nil, fmt.Errorf("the network in %s is spread over hosts; start this host's part with `harbor validator run`", k.home)
	case err == nil:
		if err := plan.checkCapacity(); err != nil {
			return nil, err
		}
		ledgers, err := ValidatorHome(k.home, Name(0)).Ledgers()
		if err != nil {
			return nil, err
		}
		return plan, ports.retake(ctx, slices.Concat(plan.Hosts, plan.Spare), ledgers, func(cause error) {
			k.progress("Waiting up to a minute for another program's connection to end (%v)", cause)
		})
	case !errors.Is(err, ErrNoDevnet):
		return nil, err
	}
	if err := options.checkCapacity(); err != nil {
		return nil, err
	}
	plan = &Plan{Options: options, Time: chain.TimeOf(time.Now()), Rules: chain.NewestRules}
	rand.Read(plan.Seed[:])
	blocks, err := ports.Choose(k.home, plan.Operators()+plan.spareBlocks())
	if err != nil {
		return nil, err
	}
	plan.Hosts, plan.Spare = blocks[:plan.Operators()], blocks[plan.Operators():]
	k.progress("Making the genesis, with %d accounts and %d delegations", plan.Accounts, plan.Delegations)
	all := make([]int, plan.Operators())
	for i := range all {
		all[i] = i
	}
	// The keeper lives on, and should not hold the memory of a million accounts meanwhile.
	defer debug.FreeOSMemory()
	return plan, plan.write(k.home, all)
}

// supervise keeps one validator or signer running until ctx ends. At its first start a validator holds its
// nodes, for startNodes to release.
func (k *keeper) supervise(ctx context.Context, name, group string, command child.Command, failures chan<- error) {
	command.Args = []string{group, "run", "--supervised", "--home", string(ValidatorHome(k.home, name))}
	for first := true; ctx.Err() == nil; first = false {
		err := k.runSupervisor(ctx, name, command, first)
		if ctx.Err() != nil {
			return
		}
		select {
		case failures <- fmt.Errorf("the supervisor of %s ended (%w); see %s", name, err, LogPath(k.home, name)):
		default:
		}
		sleep.For(ctx, restartDelay)
	}
}

func (k *keeper) runSupervisor(ctx context.Context, name string, command child.Command, held bool) error {
	h := ValidatorHome(k.home, name)
	log, err := openLog(string(h), validatorLog)
	if err != nil {
		return err
	}
	command.Output = log
	process, err := child.Start(command, func(struct{}) {})
	_ = log.Close() // The supervisor has its own copy.
	if err != nil {
		return err
	}
	_ = process.Send(held) // If it fails the supervisor has ended, which shows below.
	select {
	case <-process.Done():
	case <-ctx.Done():
		process.Stop(supervisorGrace)
	}
	if err := process.Err(); err != nil {
		return err
	}
	return errors.New("it was told to stop")
}
