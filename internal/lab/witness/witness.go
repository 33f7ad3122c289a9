// Package witness checks Harbor's promises from the outside. It shares no code with the audit, the Go
// client or the rules of any ledger: it records what plain HTTP clients send and get while nodes
// fail (package crowd), and then holds that record against each promise (package verdict).
package witness

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"harbor/chain"
	"harbor/internal/lab/witness/crowd"
	"harbor/internal/lab/witness/record"
	"harbor/internal/lab/witness/verdict"
)

// Options say what to record.
type Options struct {
	crowd.Config
	// Folder gets the record, and a devnet. Empty means a new temporary one.
	Folder   string
	Duration time.Duration
	Progress func(format string, arguments ...any)

	// Guilty is for Watch: the validators that will be made to double-sign.
	Guilty []string

	// The rest is for Break. Programs is the folder with harbor and harbor-lab, and Short deals only
	// the faults that one run in a couple of minutes has room for.
	Programs         string
	Validators, Rate int
	Short            bool
	BlockGap         chain.Duration
}

// Break records a devnet of its own, under load and through every kind of fault. It returns the record's path.
func Break(ctx context.Context, o Options) (string, error) {
	if o.Validators < 4 || o.Rate < 0 {
		return "", errors.New("--validators must be 4 or more, and --rate 0 or more")
	}
	return makeRecord(ctx, o, breakDevnet)
}

// Watch records the network in o.Home, whose faults are someone else's. It returns the record's path.
func Watch(ctx context.Context, o Options) (string, error) { return makeRecord(ctx, o, watch) }

// Check holds a record against each promise, describes what it found, and counts the checks that failed.
func Check(path string, description io.Writer) (failed int, err error) {
	evidence, err := verdict.Load(path)
	if err != nil {
		return 0, err
	}
	return evidence.Report(description), nil
}

func makeRecord(ctx context.Context, o Options, fill func(context.Context, Options, *record.Writer) error) (path string, err error) {
	switch {
	case o.Clients < 1 || o.Pause < 0 || o.Duration < 0:
		err = errors.New("--clients must be 1 or more, and --pause and --duration 0 or more")
	case o.Folder == "":
		o.Folder, err = os.MkdirTemp("", "witness")
	default:
		err = os.MkdirAll(o.Folder, 0o700)
	}
	if err != nil {
		return "", err
	}
	path = filepath.Join(o.Folder, "record.jsonl.gz")
	out, err := record.Create(path)
	if err != nil {
		return "", err
	}
	o.Progress("Recording to %s", path)
	return path, errors.Join(fill(ctx, o, out), ctx.Err(), out.Close())
}

func watch(ctx context.Context, o Options, out *record.Writer) error {
	clients, err := crowd.Gather(ctx, o.Config, out)
	if err != nil {
		return fmt.Errorf("funding the clients: %w", err)
	}
	for _, name := range o.Guilty {
		out.Note(record.Note{Kind: record.NoteGuilty, Validator: name})
	}
	o.Progress("The clients are funded, and run for %v", o.Duration)
	running, stop := context.WithTimeout(ctx, o.Duration)
	defer stop()
	clients.Run(running)
	clients.Sweep(ctx)
	return nil
}
