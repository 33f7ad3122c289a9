package witness

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"harbor/internal/lab/witness/crowd"
	"harbor/internal/lab/witness/record"
)

var devnetLedgers = []string{"provider", "quill", "tessel", "brightwater"}

// A saboteur injects faults. After a command has failed it does nothing more.
type saboteur struct {
	devnet     devnet
	clients    *crowd.Crowd
	out        *record.Writer
	rng        *rand.Rand
	validators []string
	began      time.Time
	offended   bool
	progress   func(format string, arguments ...any)
	err        error
}

func newSaboteur(d devnet, o Options, clients *crowd.Crowd, out *record.Writer) *saboteur {
	s := &saboteur{devnet: d, clients: clients, out: out, rng: rand.New(rand.NewPCG(o.Seed, 0)), began: time.Now(), progress: o.Progress}
	for i := range o.Validators + 1 {
		s.validators = append(s.validators, fmt.Sprint("v", i))
	}
	return s
}

// deck returns the faults. The short one still has a halt, a fork's chance, a loss of data and a slash.
func (s *saboteur) deck(short bool) []func(context.Context) {
	deck := []func(context.Context){
		func(ctx context.Context) { s.outage(ctx, "relay-stop", "relay-start", trustPeriod) },
		func(ctx context.Context) { s.partition(ctx, len(s.validators)/2) },
		func(ctx context.Context) { s.loseData(ctx, "wipe") },
		s.powerCuts, s.doubleSign,
	}
	if short {
		return deck
	}
	return append(deck,
		func(ctx context.Context) {
			s.outage(ctx, "kill", "restart", 4*time.Second, "--validator", s.anyValidator())
		},
		func(ctx context.Context) {
			s.outage(ctx, "pause", "resume", 5*time.Second, "--validator", s.anyValidator())
		},
		func(ctx context.Context) { s.outage(ctx, "pause", "resume", 4*time.Second) },
		func(ctx context.Context) { s.outage(ctx, "kill", "restart", trustPeriod, "--ledger", "provider") },
		// Long enough for one consumer to hold withdrawals whose period has passed.
		func(ctx context.Context) {
			s.outage(ctx, "relay-stop", "relay-start", 2*trustPeriod, "--ledger", devnetLedgers[1+s.rng.IntN(3)])
		},
		func(ctx context.Context) { s.partition(ctx, 1) },
		func(ctx context.Context) { s.loseData(ctx, "rollback") },
		s.stopAndStart,
	)
}

// run deals every fault once in a random order, and again while duration lasts.
func (s *saboteur) run(ctx context.Context, duration time.Duration, short bool) error {
	deck := s.deck(short)
	for dealt := 0; s.err == nil && (time.Since(s.began) < duration || duration == 0 && dealt < len(deck)); dealt++ {
		if dealt%len(deck) == 0 {
			s.rng.Shuffle(len(deck), func(i, j int) { deck[i], deck[j] = deck[j], deck[i] })
		}
		deck[dealt%len(deck)](ctx)
		s.wait(ctx, 4*time.Second)
	}
	return s.err
}

func (s *saboteur) anyValidator() string { return s.validators[s.rng.IntN(len(s.validators))] }

// wait lasts from least to half as long again.
func (s *saboteur) wait(ctx context.Context, least time.Duration) {
	if s.err != nil {
		return
	}
	select {
	case <-ctx.Done():
		s.err = ctx.Err()
	case <-time.After(least + time.Duration(s.rng.Int64N(int64(least/2)))):
	}
}

// try runs a command and notes it, whether or not it works.
func (s *saboteur) try(ctx context.Context, program string, arguments ...string) error {
	if s.err != nil {
		return s.err
	}
	text := strings.Join(arguments, " ")
	s.progress("%5.0fs  %s", time.Since(s.began).Seconds(), text)
	s.out.Note(record.Note{Kind: record.NoteFault, Text: text})
	return complete(s.devnet.command(ctx, program, arguments...))
}

func (s *saboteur) fault(ctx context.Context, verb string, arguments ...string) {
	s.err = s.try(ctx, "harbor-lab", append([]string{"fault", verb}, arguments...)...)
}

// hold lets a fault last, and in the middle of it crashes one more validator.
func (s *saboteur) hold(ctx context.Context, least time.Duration) {
	s.wait(ctx, least/2)
	s.fault(ctx, "restart", "--validator", s.anyValidator())
	s.wait(ctx, least/2)
}

func (s *saboteur) outage(ctx context.Context, do, undo string, least time.Duration, targets ...string) {
	s.fault(ctx, do, targets...)
	s.hold(ctx, least)
	s.fault(ctx, undo, targets...)
}

// powerCuts kills every node at once, and twice more while they are starting or just have.
func (s *saboteur) powerCuts(ctx context.Context) {
	for _, uptime := range []time.Duration{300 * time.Millisecond, 2 * time.Second, time.Second} {
		s.fault(ctx, "kill")
		s.wait(ctx, 500*time.Millisecond)
		s.fault(ctx, "restart")
		s.wait(ctx, uptime)
	}
}

func (s *saboteur) stopAndStart(ctx context.Context) {
	s.err = s.try(ctx, "harbor", "devnet", "down")
	s.err = s.try(ctx, "harbor", "devnet", "up", "--detach")
}

func (s *saboteur) partition(ctx context.Context, size int) {
	names := slices.Clone(s.validators)
	s.rng.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	s.fault(ctx, "partition", strings.Join(names[:size], ","), strings.Join(names[size:], ","))
	s.hold(ctx, 6*time.Second)
	s.fault(ctx, "heal")
}

// loseData stays within the promises' budget: one validator, who recovers before the next fault.
func (s *saboteur) loseData(ctx context.Context, verb string) {
	victim, start := s.anyValidator(), s.out.Now()
	s.fault(ctx, verb, "--validator", victim)
	s.out.Add(record.Entry{Start: start, Note: &record.Note{Kind: record.NoteDataLost, Validator: victim}})
	if s.rng.IntN(2) == 0 {
		s.fault(ctx, "restart") // Its peers forget all that they had not flushed.
	} else {
		s.fault(ctx, "restart", "--validator", victim)
	}
	if s.err == nil {
		s.clients.AwaitRecovery(ctx, victim)
	}
}

// doubleSign has one validator offend on the consumers while their relays are cut, so that the stake
// moves on before the provider hears of it. The provider then crashes with the slash under way, and
// gets the evidence once more afterwards.
func (s *saboteur) doubleSign(ctx context.Context) {
	if s.offended {
		return
	}
	s.offended = true
	first, file := s.rng.IntN(len(s.validators)), filepath.Join(s.devnet.home, "evidence.json")
	s.fault(ctx, "relay-stop")
	var refusal error
	// The drawn validator may have no seat just now, and then the next one offends.
	for _, offender := range slices.Concat(s.validators[first:], s.validators[:first]) {
		refusal = s.try(ctx, "harbor-lab", "fault", "double-sign", "--validator", offender, "--ledger", "quill", "--out", file)
		if refusal == nil {
			s.out.Note(record.Note{Kind: record.NoteGuilty, Validator: offender})
			for _, ledger := range devnetLedgers[2:] {
				// It may have lost its seat there, and the one offence is enough.
				_ = s.try(ctx, "harbor-lab", "fault", "double-sign", "--validator", offender, "--ledger", ledger)
			}
			break
		}
	}
	s.err = refusal
	s.wait(ctx, 5*time.Second)
	s.fault(ctx, "relay-start")
	s.wait(ctx, 2*time.Second)
	s.fault(ctx, "restart", "--ledger", "provider")
	s.wait(ctx, 8*time.Second)
	s.err = s.try(ctx, "harbor", "evidence", "submit", file)
}
