package devnet

import (
	"context"
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"harbor/internal/host/child"
	"harbor/internal/host/home"
)

// A Start says how to bring a devnet up.
type Start struct {
	// Options are used only if the home has no devnet yet.
	Options
	// Program is the path of harbor, or of a builder's program.
	Program string
	// Detach lets the devnet outlive the caller. Otherwise it ends with it, however that ends.
	Detach bool
	// Progress, if set, is told of each slow step.
	Progress func(step string)
}

// A Devnet is one that this process started. Its validators belong to a process of their own, the
// keeper, which is what lets it be detached.
type Devnet struct{ keeper *child.Process }

// A request goes to the keeper, and news come back.
type request struct {
	Options Options `json:"options"`
	Detach  bool    `json:"detach"`
}

type news struct {
	Progress string `json:"progress,omitempty"`
	Ready    bool   `json:"ready,omitempty"`
	Failure  string `json:"failure,omitempty"`
}

// The keeper gives its supervisors less time to stop than it is given, and they their nodes less still.
const (
	keeperGrace     = 30 * time.Second
	supervisorGrace = 20 * time.Second
)

func lockPath(h home.Home) string { return h.Path("devnet", "lock") }

// Up starts a home's devnet, making it first if there is none. It returns when every node of every
// ledger has a new block and takes transactions. If it fails, or ctx ends first, no process is left.
func Up(ctx context.Context, h home.Home, start Start) (*Devnet, error) {
	if _, err := Load(h); errors.Is(err, ErrNoDevnet) {
		if err := errors.Join(start.Check(), checkVacant(h)); err != nil {
			return nil, err
		}
	}
	log, err := openLog(h.Path("devnet"), "keeper.log")
	if err != nil {
		return nil, err
	}
	outcome := make(chan news, 2)
	command := child.Command{Program: start.Program, Args: []string{"devnet", "keep", "--home", string(h)}, Output: log, Detach: start.Detach}
	keeper, err := child.Start(command, func(n news) {
		if n.Progress == "" {
			outcome <- n
		} else if start.Progress != nil {
			start.Progress(n.Progress)
		}
	})
	_ = log.Close() // The keeper has its own copy.
	if err != nil {
		return nil, fmt.Errorf("the devnet's program cannot be started (%w); build it with `make build`", err)
	}
	_ = keeper.Send(request{start.Options, start.Detach}) // If it fails the keeper has ended, which shows below.

	var last news
	select {
	case last = <-outcome:
	case <-keeper.Done():
		if last.Failure = fmt.Sprintf("the devnet ended before it was ready; see %s", log.Name()); len(outcome) > 0 {
			last.Failure = (<-outcome).Failure
		}
	case <-ctx.Done():
		keeper.Stop(keeperGrace)
		return nil, fmt.Errorf("the devnet was stopped before it was ready: %w", ctx.Err())
	}
	if !last.Ready {
		keeper.Stop(keeperGrace)
		return nil, errors.New(last.Failure)
	}
	return &Devnet{keeper}, nil
}

// Wait returns when the devnet has been taken down, or stops it when ctx ends.
func (d *Devnet) Wait(ctx context.Context) error {
	select {
	case <-d.keeper.Done():
	case <-ctx.Done():
		d.Stop()
	}
	if err := d.keeper.Err(); err != nil {
		return fmt.Errorf("the devnet's process ended (%w); start it again with `harbor devnet up`", err)
	}
	return nil
}

// Stop ends a devnet that is not detached, and waits until all its processes are gone.
func (d *Devnet) Stop() { d.keeper.Stop(keeperGrace) }

// Keeper returns the id of the process that starts a devnet's supervisors and signers again, or 0 if the devnet is down.
func Keeper(h home.Home) (pid int, _ error) { return home.Holder(lockPath(h)) }

// Running reports whether a home's devnet is up, or on its way up or down.
func Running(h home.Home) (bool, error) {
	pid, err := Keeper(h)
	return pid != 0, err
}

// Down stops a home's devnet, whoever started it, and waits until all its processes are gone. Its
// data stays. It reports whether the devnet was running.
func Down(ctx context.Context, h home.Home) (wasRunning bool, err error) {
	pid, err := home.Holder(lockPath(h))
	if err != nil || pid == 0 {
		return false, err
	}
	// A signal fails only if the keeper has ended meanwhile.
	_ = syscall.Kill(pid, syscall.SIGTERM)
	_ = syscall.Kill(pid, syscall.SIGCONT)
	for patience := time.Now().Add(keeperGrace); ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		if holder, err := home.Holder(lockPath(h)); err != nil || holder != pid {
			return true, err
		}
		if time.Now().After(patience) {
			_ = syscall.Kill(pid, syscall.SIGKILL)
		}
	}
	return true, ctx.Err()
}

// LogPath returns the file that a devnet's validator and its nodes log to.
func LogPath(h home.Home, name string) string { return ValidatorHome(h, name).Path(validatorLog) }

const validatorLog = "validator.log"

func openLog(folder, name string) (*os.File, error) {
	if err := os.MkdirAll(folder, 0o700); err != nil {
		return nil, err
	}
	return os.OpenFile(home.Home(folder).Path(name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
}
