package exam

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"harbor/internal/engine/trace"
	"harbor/internal/host/child"
	"harbor/internal/host/devnet"
	"harbor/internal/host/supervisor"
	"harbor/internal/lab/schedule"
	"harbor/internal/lab/stages"
	"harbor/internal/lab/usage"
	"harbor/internal/sleep"
)

const (
	// settle is the seconds after the load in which its last blocks become final.
	settle = 3
	// maxProfiled and logTail keep a host's results to a few hundred kilobytes.
	maxProfiled = 4
	logTail     = 256 << 10
	stopGrace   = 15 * time.Second
)

// A validator is the part of a host that runs one.
type validator struct {
	*Candidate
	process *child.Process
	control supervisor.Control
}

func (v *validator) logPath() string { return v.Home.Path("validator.log") }

func (v *validator) prepare(ctx context.Context) error {
	// The layout held a million accounts.
	debug.FreeOSMemory()
	log, err := os.Create(v.logPath())
	if err != nil {
		return err
	}
	v.control = devnet.Control(v.Home, v.result.Validator)
	arguments := []string{"validator", "run", "--supervised", "--home", string(v.control.Home)}
	v.process, err = child.Start(child.Command{Program: v.Program, Args: arguments, Output: log}, func(struct{}) {})
	if err := errors.Join(err, log.Close()); err != nil {
		return err
	}
	// A supervisor that is started so ends with this process. It first asks whether to hold its nodes.
	if err := v.process.Send(false); err != nil {
		return err
	}
	for !v.atWork(ctx) {
		select {
		case <-v.process.Done():
			return errors.Join(fmt.Errorf("the validator ended (%w); see %s", v.process.Err(), logFile), v.saveLog())
		default:
		}
		// Asking the line as well hears of an exam that is called off.
		if _, err := v.line.await(ctx, "its nodes", func(reply) bool { return true }); err != nil || !sleep.For(ctx, 2*callEvery) {
			return errors.Join(err, ctx.Err(), v.saveLog())
		}
	}
	return nil
}

// atWork reports whether every node signs, on a ledger that makes blocks.
func (v *validator) atWork(ctx context.Context) bool {
	status, err := v.control.Status(ctx)
	return err == nil && status.Ready && !slices.ContainsFunc(status.Nodes, func(n supervisor.Node) bool {
		return n.Report == nil || n.Report.Height == 0 || n.Report.Halted || n.Report.Stalled
	})
}

func (v *validator) sit(ctx context.Context) error {
	var profiles errgroup.Group
	v.result.Usage = map[string]*usage.Report{}
	var failures error
	for _, phase := range v.Exam.Phases() {
		if !v.awaitSecond(ctx, phase.From) {
			break
		}
		left := v.until(phase.To)
		if left <= 0 || v.isKilledNear(phase) {
			continue
		}
		if phase.Name == v.Exam.ProfilePhase && slices.Contains(v.Exam.Profiled, v.result.Validator) {
			loaded := v.Exam.loaded()
			for _, ledger := range loaded[:min(len(loaded), maxProfiled)] {
				profiles.Go(func() error { return v.profile(ctx, ledger, left) })
			}
		}
		measured, err := usage.Measure(ctx, v.Home, nil, left)
		if failures = errors.Join(failures, err); err == nil {
			v.result.Usage[phase.Name] = measured
		}
	}
	v.awaitSecond(ctx, v.Exam.length()+settle)
	return errors.Join(failures, profiles.Wait(), v.saveTraces(ctx), v.saveNodes(ctx), v.saveLog())
}

// isKilledNear reports whether the nodes are down in some of a phase or at either end, and so cannot be measured.
func (v *validator) isKilledNear(p Phase) bool {
	return slices.ContainsFunc(v.Exam.faults, func(f *Fault) bool {
		return f.Action == schedule.Kill && slices.Contains(f.Hosts, v.Host) && f.At <= p.To && f.Until >= p.From
	})
}

func (v *validator) profile(ctx context.Context, ledger string, duration time.Duration) error {
	data, err := v.control.Profile(ctx, ledger, supervisor.CPUProfile, min(duration, time.Minute))
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(v.Out, ledger+".pprof"), data, 0o644)
}

// saveTraces keeps the blocks of the loaded ledgers since the start. Idle ones would hide their figures.
func (v *validator) saveTraces(ctx context.Context) error {
	nodes, err := stages.Collect(ctx, v.Home, v.result.Host.Region, v.result.AheadMs)
	nodes = slices.DeleteFunc(nodes, func(n stages.Node) bool { return v.Exam.Rates[n.Ledger] == 0 })
	for i := range nodes {
		nodes[i].Blocks = slices.DeleteFunc(nodes[i].Blocks, func(b trace.Block) bool { return b.Stamp < v.result.Start })
	}
	return errors.Join(err, stages.Save(filepath.Join(v.Out, tracesFile), nodes))
}

// saveNodes counts the nodes' crashes, and keeps their metrics.
func (v *validator) saveNodes(ctx context.Context) error {
	nodes, failures := v.control.Nodes(ctx)
	var all []byte
	for _, node := range nodes {
		if node.Crashes > 0 {
			failures = errors.Join(failures, fmt.Errorf("the node of %s crashed %d times, last with: %s", node.Ledger, node.Crashes, node.LastCrash))
		}
		text, err := usage.Metrics(ctx, node.API)
		all, failures = append(all, text...), errors.Join(failures, err)
	}
	return errors.Join(failures, v.saveZipped(metricsFile, bytes.NewReader(all)))
}

func (v *validator) saveLog() error {
	log, err := os.Open(v.logPath())
	if err != nil {
		return err
	}
	size, err := log.Seek(0, io.SeekEnd)
	return errors.Join(err, v.saveZipped(logFile, io.NewSectionReader(log, max(size-logTail, 0), logTail)), log.Close())
}

func (v *validator) saveZipped(name string, content io.Reader) error {
	var file bytes.Buffer
	zipped := gzip.NewWriter(&file)
	_, err := io.Copy(zipped, content)
	return errors.Join(err, zipped.Close(), os.WriteFile(filepath.Join(v.Out, name), file.Bytes(), 0o644))
}

func (v *validator) close() {
	if v.process != nil {
		v.process.Stop(stopGrace)
	}
}
