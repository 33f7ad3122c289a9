// Command witness checks Harbor's promises from the outside. It shares no code with the audit, the Go
// client or the rules of any ledger: it records what plain HTTP clients send and get while nodes
// fail, and then holds that record against each promise.
//
//	go run ./internal/lab/witness                      build, start a devnet, break it, record and check
//	go run ./internal/lab/witness -home DIR            record and check a network that someone else breaks
//	go run ./internal/lab/witness -check FILE          check a record again
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"harbor/internal/lab/witness/crowd"
	"harbor/internal/lab/witness/record"
	"harbor/internal/lab/witness/verdict"
)

type options struct {
	crowd.Config
	check, out, bin, guilty string
	duration                time.Duration
	validators, rate        int
}

func main() {
	var o options
	flag.StringVar(&o.check, "check", "", "only check this record")
	flag.StringVar(&o.out, "out", "", "the folder for the record, and for a devnet (default a new temporary one)")
	flag.Uint64Var(&o.Seed, "seed", 1, "fixes the faults and the clients' choices, but not the timing")
	flag.DurationVar(&o.duration, "duration", 0, "how long the clients run (default 5m with -home, else until each fault has come once)")
	flag.IntVar(&o.Clients, "clients", 8, "payers on each ledger, and as many readers")
	flag.DurationVar(&o.Pause, "pause", 100*time.Millisecond, "a reader's mean rest between calls")
	flag.IntVar(&o.Copies, "copies", 8, "how many nodes of each ledger hand over all their results in the end")
	flag.Func("consumers", "use only these consumers, as quill,tessel (default all)", func(list string) error {
		o.Consumers = strings.Split(list, ",")
		return nil
	})
	flag.StringVar(&o.Home, "home", "", "the home of a running network, which the witness then does not break")
	flag.StringVar(&o.Funder, "funder", "alice", "the key in the home that funds the clients")
	flag.BoolVar(&o.MayLoseData, "wipes", false, "with -home: disks will be wiped, replaced or rolled back")
	flag.StringVar(&o.guilty, "guilty", "", "with -home: the validators that will be made to double-sign, as v2,v5")
	flag.StringVar(&o.bin, "bin", "", "the folder with harbor and harbor-lab (default: build them)")
	flag.IntVar(&o.validators, "validators", 5, "the devnet's validators, besides one on standby; at least 4")
	flag.IntVar(&o.rate, "rate", 200, "the devnet's background load on each ledger, in transactions a second")
	flag.Parse()

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx, o)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "witness:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context, o options) (err error) {
	if flag.NArg() > 0 || o.Clients < 1 || o.Pause < 0 || o.validators < 4 {
		return errors.New("it takes only flags, at least 1 client and at least 4 validators; see -help")
	}
	if o.check == "" {
		if o.check, err = makeRecord(ctx, o); err != nil {
			return err
		}
	}
	evidence, err := verdict.Load(o.check)
	if err != nil {
		return err
	}
	if broken := evidence.Report(os.Stdout); broken > 0 {
		return fmt.Errorf("%d checks failed on %s", broken, o.check)
	}
	return nil
}

func makeRecord(ctx context.Context, o options) (path string, err error) {
	if o.out == "" {
		o.out, err = os.MkdirTemp("", "witness")
	} else {
		err = os.MkdirAll(o.out, 0o700)
	}
	if err != nil {
		return "", err
	}
	path = filepath.Join(o.out, "record.jsonl.gz")
	out, err := record.Create(path)
	if err != nil {
		return "", err
	}
	fmt.Println("Recording to", path)
	if o.Home == "" {
		err = breakDevnet(ctx, o, out)
	} else {
		err = watch(ctx, o, out)
	}
	return path, errors.Join(err, ctx.Err(), out.Close())
}

// watch records a network whose faults are someone else's.
func watch(ctx context.Context, o options, out *record.Writer) error {
	clients, err := crowd.Gather(ctx, o.Config, out)
	if err != nil {
		return err
	}
	for name := range strings.FieldsFuncSeq(o.guilty, func(r rune) bool { return r == ',' }) {
		out.Note(record.Note{Kind: record.NoteGuilty, Validator: name})
	}
	if o.duration == 0 {
		o.duration = 5 * time.Minute
	}
	fmt.Println("The clients are funded, and run for", o.duration)
	running, stop := context.WithTimeout(ctx, o.duration)
	defer stop()
	clients.Run(running)
	clients.Sweep(ctx)
	return nil
}
