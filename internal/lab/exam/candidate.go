package exam

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"harbor/chain"
	"harbor/internal/host/home"
	"harbor/internal/sleep"
)

// A Candidate is one host's part in an exam.
type Candidate struct {
	Exam *Exam
	// Host is this one's name among the exam's hosts.
	Host string
	// Home must be new. Out takes the results.
	Home home.Home
	Out  string
	// Program is harbor.
	Program string
	// FaultCommand, if set, is run on each host that a fault hits: with the fault's action and what it
	// needs at its start, and with "mend" at its end.
	FaultCommand []string
	// SetClock steps the system's clock to the proctor's before the network starts.
	SetClock bool
	Progress func(format string, arguments ...any)

	line   *line
	result Result
	// start is by this host's clock. startsAt also has the monotonic reading, since a fault may step that clock.
	start    chain.Time
	startsAt time.Time
}

// A part is the work of one kind of host.
type part interface {
	// prepare returns once the host is ready for the start.
	prepare(ctx context.Context) error
	// sit does the work from the start until the results are written.
	sit(ctx context.Context) error
	close()
}

const (
	// prepareWithin bounds all that comes before the start, and auditWithin all that comes after the load.
	prepareWithin = 25 * time.Minute
	auditWithin   = 20 * time.Minute
	// linger lets the last word get through, though a few datagrams are lost.
	linger = 8 * callEvery
)

// Run takes the host through the whole exam, and leaves nothing running.
func (c *Candidate) Run(ctx context.Context) error {
	at := slices.IndexFunc(c.Exam.Hosts, func(h Host) bool { return h.Name == c.Host })
	if at < 0 {
		return fmt.Errorf("%.40q is not among the hosts; pass this host's name there to --as", c.Host)
	}
	for _, folder := range []string{string(c.Home), c.Out} {
		if entries, _ := os.ReadDir(folder); len(entries) > 0 {
			return fmt.Errorf("%s is not empty; an exam needs a new --home and a new --out", folder)
		}
	}
	if err := os.MkdirAll(c.Out, 0o755); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if c.Host == c.Exam.Proctor() {
		conn, err := startProctor(c.Exam, c.Home)
		if err != nil {
			return err
		}
		defer func() { _ = conn.Close() }()
	}
	var err error
	if c.line, err = openLine(ctx, c.Exam, c.Host); err != nil {
		return err
	}
	c.result = Result{Exam: c.Exam, Host: c.Exam.Hosts[at]}
	var own part = &validator{Candidate: c}
	if c.result.Host.Load {
		own = &sender{Candidate: c}
	}
	defer own.close()
	defer sleep.For(ctx, linger)
	restore, err := c.chooseCongestion()
	defer restore()
	if err == nil {
		err = c.prepare(ctx, own)
	}
	if err != nil {
		c.line.reach(joined, err)
		return errors.Join(err, c.save(err))
	}
	return c.sit(ctx, own)
}

func (c *Candidate) prepare(ctx context.Context, own part) error {
	ctx, cancel := context.WithTimeout(ctx, prepareWithin)
	defer cancel()
	heard, err := c.line.await(ctx, "the proctor", func(reply) bool { return true })
	if err == nil && c.SetClock && c.Host != c.Exam.Proctor() {
		err = c.setClock()
	}
	if err != nil {
		return err
	}
	plan, err := c.Exam.plan(heard.Genesis)
	if err != nil {
		return err
	}
	var local []int
	if index := slices.Index(names(c.Exam.validators), c.Host); index >= 0 {
		local, c.result.Validator = []int{index}, plan.Names()[index]
	}
	if err := plan.Prepare(c.Home, local...); err != nil {
		return err
	}
	c.Progress("laid out; waiting for the other hosts")
	// Fast hosts would otherwise make blocks that slow ones must catch up on.
	if _, err := c.line.awaitAll(ctx, laidOut); err != nil {
		return err
	}
	if err := own.prepare(ctx); err != nil {
		return err
	}
	c.Progress("ready; waiting for the start")
	c.line.reach(ready, nil)
	if heard, err = c.line.await(ctx, "the start", func(r reply) bool { return r.Start != 0 }); err != nil {
		return err
	}
	c.result.Start, c.result.AheadMs = heard.Start, c.line.ahead().Round(time.Millisecond).Milliseconds()
	c.start = heard.Start + chain.Time(c.result.AheadMs)
	c.startsAt = time.Now().Add(time.Until(c.start.Std()))
	return nil
}

func (c *Candidate) sit(ctx context.Context, own part) error {
	ctx, cancel := context.WithDeadline(ctx, second(c.start, c.Exam.length()).Std().Add(auditWithin))
	defer cancel()
	c.Progress("the exam starts at %v and lasts %d s", c.start, c.Exam.length())
	dealt := make(chan error, 1)
	go func() { dealt <- c.dealFaults(ctx) }()
	err := own.sit(ctx)
	err = errors.Join(err, <-dealt)
	c.result.AheadAtEndMs, c.result.Silences = c.line.ahead().Round(time.Millisecond).Milliseconds(), c.line.silent()
	err = errors.Join(err, c.save(err))
	// Validators serve the audit until the last host has finished. The results stand without this wait.
	if _, waited := c.line.awaitAll(ctx, finished); waited != nil {
		c.Progress("%v", waited)
	}
	return err
}

func (c *Candidate) save(failure error) error {
	if failure != nil {
		c.result.Failure = failure.Error()
	}
	return home.WriteJSON(filepath.Join(c.Out, resultFile), &c.result)
}

func (c *Candidate) until(seconds int) time.Duration {
	return time.Until(c.startsAt.Add(time.Duration(seconds) * time.Second))
}

// awaitSecond returns true at some second of the exam, or false once ctx has ended.
func (c *Candidate) awaitSecond(ctx context.Context, seconds int) bool {
	sleep.For(ctx, c.until(seconds))
	return ctx.Err() == nil
}

func (c *Candidate) dealFaults(ctx context.Context) (failures error) {
	for _, fault := range c.Exam.faults {
		if len(c.FaultCommand) == 0 || !slices.Contains(fault.Hosts, c.Host) || !c.awaitSecond(ctx, fault.At) {
			continue
		}
		failures = errors.Join(failures, c.runFaultCommand(ctx, c.Exam.arguments(fault, c.Host)...))
		c.awaitSecond(ctx, fault.Until)
		// An exam that is cut short must still mend its host.
		failures = errors.Join(failures, c.runFaultCommand(context.WithoutCancel(ctx), "mend"))
	}
	return failures
}

func (c *Candidate) runFaultCommand(ctx context.Context, arguments ...string) error {
	ctx, cancel := context.WithTimeout(ctx, goneAfter)
	defer cancel()
	command := exec.CommandContext(ctx, c.FaultCommand[0], slices.Concat(c.FaultCommand[1:], arguments)...)
	command.Env = append(os.Environ(), home.Variable+"="+string(c.Home))
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("the fault command failed to %s: %w: %.300s", arguments[0], err, output)
	}
	return nil
}

func (c *Candidate) setClock() error {
	ahead := c.line.ahead()
	now := syscall.NsecToTimeval(time.Now().Add(-ahead).UnixNano())
	if err := syscall.Settimeofday(&now); err != nil {
		return fmt.Errorf("the clock cannot be set (%w); run as root, or leave out --set-clock", err)
	}
	c.line.forgetClock()
	c.result.SteppedMs = -ahead.Milliseconds()
	return nil
}

const congestionSetting = "/proc/sys/net/ipv4/tcp_congestion_control"

// chooseCongestion sets what new connections use, until restore is called.
func (c *Candidate) chooseCongestion() (restore func(), _ error) {
	old, _ := os.ReadFile(congestionSetting) // Only Linux has it.
	c.result.Congestion = strings.TrimSpace(string(old))
	wanted := c.Exam.Congestion
	if wanted == "" || wanted == c.result.Congestion {
		return func() {}, nil
	}
	if err := os.WriteFile(congestionSetting, []byte(wanted), 0); err != nil {
		return func() {}, fmt.Errorf("TCP cannot be set to %.20q (%w); that takes root, and a kernel that has it", wanted, err)
	}
	c.result.Congestion = wanted
	return func() {
		if err := os.WriteFile(congestionSetting, old, 0); err != nil {
			c.Progress("TCP still uses %s: %v", wanted, err)
		}
	}, nil
}
