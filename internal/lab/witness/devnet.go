package witness

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"time"

	"harbor/internal/lab/witness/crowd"
	"harbor/internal/lab/witness/record"
)

// trustPeriod and the other periods are short, so that a run sees halts and payouts.
const trustPeriod = 12 * time.Second

var devnetSettings = []string{"trust_period=" + trustPeriod.String(), "maturity_period=15s", "unbonding_period=30s"}

// A devnet is reached through its two programs alone.
type devnet struct{ bin, home string }

func (d devnet) command(ctx context.Context, program string, arguments ...string) *exec.Cmd {
	return exec.CommandContext(ctx, filepath.Join(d.bin, program), append([]string{"--home", d.home}, arguments...)...)
}

func complete(command *exec.Cmd) error {
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%v: %w: %s", command, err, strings.TrimSpace(string(output)))
	}
	return nil
}

func startDevnet(ctx context.Context, o Options) (devnet, error) {
	d := devnet{bin: o.Programs, home: filepath.Join(o.Folder, "home")}
	if _, err := os.Stat(d.home); err == nil {
		return d, fmt.Errorf("%s is left from another run; choose another --out", d.home)
	}
	up := []string{"devnet", "up", "--detach", "--standby", "1", "--validators", fmt.Sprint(o.Validators)}
	if o.BlockGap > 0 {
		up = append(up, "--block-gap", o.BlockGap.String())
	}
	for _, setting := range devnetSettings {
		up = append(up, "--set", setting)
	}
	return d, complete(d.command(ctx, "harbor", up...))
}

// breakDevnet records a devnet of its own, under load and through a schedule of faults.
func breakDevnet(ctx context.Context, o Options, out *record.Writer) (err error) {
	d, err := startDevnet(ctx, o)
	if err != nil {
		return err
	}
	defer func() {
		err = errors.Join(err, complete(d.command(context.WithoutCancel(ctx), "harbor", "devnet", "down")))
	}()
	o.Home, o.OwnNetwork, o.MayLoseData = d.home, true, false
	clients, err := crowd.Gather(ctx, o.Config, out)
	if err != nil {
		return err
	}
	running, stop := context.WithCancel(ctx)
	var background sync.WaitGroup
	var loadErr error
	background.Go(func() { clients.Run(running) })
	if o.Rate > 0 {
		background.Go(func() {
			load := d.command(running, "harbor-lab", "load", "--duration", (o.Duration + time.Hour).String(),
				"--rate", fmt.Sprint(o.Rate), "--lifetime", "20s")
			if err := complete(load); running.Err() == nil {
				loadErr = errors.Join(errors.New("the background load ended early"), err)
			}
		})
	}
	err = newSaboteur(d, o, clients, out).run(ctx, o.Duration, o.Short)
	stop()
	background.Wait()
	if err = errors.Join(err, loadErr); err == nil {
		clients.Sweep(ctx)
	}
	return errors.Join(err, d.notePanics(out))
}

var panicLine = regexp.MustCompile(`(?m)(panic: |panic serving|fatal error: ).*$`)

// notePanics reads the validators' logs, since a supervisor hides a crash from clients.
func (d devnet) notePanics(out *record.Writer) error {
	logs, err := filepath.Glob(filepath.Join(d.home, "devnet", "*", "validator.log"))
	for _, path := range logs {
		text, readErr := os.ReadFile(path)
		err = errors.Join(err, readErr)
		if line := panicLine.Find(text); line != nil {
			out.Note(record.Note{Kind: record.NotePanic, Text: fmt.Sprintf("%s: %s", path, line)})
		}
	}
	return err
}
