// Package schedule says which faults strike a network in three regions, and when. The simulator and
// the exam on real hosts both play it, and report by its phases.
//
// As text, a schedule has a line for each phase and each fault, so that a failure can be cut down by
// deleting lines:
//
//	phase calm 10s
//	phase trouble 30s
//	at 10s for 20s cut A C
//	at 15s for 5s slow-disk v0,v3 40
package schedule

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A Schedule is a series of phases, and the faults that strike meanwhile. Faults may overlap.
type Schedule struct {
	Phases []Phase `json:"phases"`
	Faults []Fault `json:"faults"`
}

// A Phase is a span that is reported by itself. Each begins as the one before it ends.
type Phase struct {
	Name string        `json:"name"`
	For  time.Duration `json:"for_ns"`
}

// A Fault lasts for a while, from a time since the start of the first phase.
type Fault struct {
	At   time.Duration `json:"at_ns"`
	For  time.Duration `json:"for_ns"`
	Kind Kind          `json:"kind"`
	// On is a group, as Layout.Members reads it. For Burst and FreezeLeaders it is a ledger.
	On string `json:"on"`
	// Peers is the other side of Cut, Unheard and Muted. Empty is everyone else.
	Peers string `json:"peers,omitempty"`
	// Amount is in the unit of the kind.
	Amount float64 `json:"amount,omitempty"`
}

// End is when the fault is over.
func (f *Fault) End() time.Duration { return f.At + f.For }

// A Kind is what a fault does.
type Kind string

// The kinds. A cut drops packets without a reset, and Unheard drops only those that leave the group. Muted and
// MuteLinks let bare acknowledgements pass, so the other direction works on.
const (
	Cut           Kind = "cut"
	Unheard       Kind = "unheard"
	CutLinks      Kind = "cut-links"
	Muted         Kind = "muted"
	MuteLinks     Kind = "mute-links"
	Loss          Kind = "loss"
	ThinLink      Kind = "thin-link"
	Freeze        Kind = "freeze"
	FreezeLeaders Kind = "freeze-leaders"
	Kill          Kind = "kill"
	PowerCut      Kind = "power-cut"
	SlowDisk      Kind = "slow-disk"
	Clock         Kind = "clock"
	OtherWork     Kind = "other-work"
	CPULimit      Kind = "cpu-limit"
	Burst         Kind = "burst"
)

// amounts has the range of each kind's amount. A kind without a unit takes none.
var amounts = map[Kind]struct {
	unit        string
	least, most float64
}{
	Cut: {}, Unheard: {}, Muted: {}, Freeze: {}, Kill: {}, PowerCut: {},
	CutLinks:      {"percent of the group's links", 1, 100},
	MuteLinks:     {"percent of the directions of the group's links", 1, 100},
	Loss:          {"percent of packets", 1, 50},
	ThinLink:      {"Mbit/s", 1, 100_000},
	FreezeLeaders: {"leaders in a row", 1, 8},
	SlowDisk:      {"operations a second", 1, 100_000},
	Clock:         {"milliseconds ahead", -60_000, 60_000},
	OtherWork:     {"threads a core", 0.1, 100},
	CPULimit:      {"cores", 0.05, 256},
	Burst:         {"transactions a second", 1, 1_000_000},
}

const (
	maxLength    = 2 * time.Hour
	maxLines     = 1000
	maxFileBytes = 256 << 10
)

// Length is that of all phases together.
func (s *Schedule) Length() (length time.Duration) {
	for _, p := range s.Phases {
		length += p.For
	}
	return length
}

func (s *Schedule) check() error {
	if len(s.Phases) == 0 || len(s.Phases)+len(s.Faults) > maxLines {
		return fmt.Errorf("a schedule needs a phase, as in \"phase calm 30s\", and has at most %d phases and faults", maxLines)
	}
	for _, p := range s.Phases {
		if p.For <= 0 || p.For > maxLength || s.Length() > maxLength {
			return fmt.Errorf("phase %.40q must take some time, and all phases together at most %v", p.Name, maxLength)
		}
	}
	for _, f := range s.Faults {
		amount, known := amounts[f.Kind]
		switch inRange := f.Amount >= amount.least && f.Amount <= amount.most; {
		case !known:
			return fmt.Errorf("there is no fault %.40q; they are %v", f.Kind, slices.Sorted(maps.Keys(amounts)))
		case !inRange:
			return fmt.Errorf("%.80q needs an amount from %g to %g %s", &f, amount.least, amount.most, amount.unit)
		case f.At < 0 || f.For <= 0 || f.For > s.Length()-f.At:
			return fmt.Errorf("%.80q must lie within the %v of the phases", &f, s.Length())
		}
	}
	return nil
}

func (f *Fault) String() string {
	text := fmt.Sprintf("at %gs for %gs %s %s %s", seconds(f.At), seconds(f.For), f.Kind, f.On, f.Peers)
	if f.Amount != 0 {
		text += strconv.FormatFloat(f.Amount, 'f', -1, 64)
	}
	return strings.TrimSpace(text)
}

// seconds divides once, so that it prints as few digits as the span has.
func seconds(span time.Duration) float64 { return float64(span) / float64(time.Second) }

// String returns what Parse reads.
func (s *Schedule) String() string {
	var text strings.Builder
	for _, p := range s.Phases {
		fmt.Fprintf(&text, "phase %s %gs\n", p.Name, seconds(p.For))
	}
	for _, f := range s.Faults {
		fmt.Fprintln(&text, &f)
	}
	return text.String()
}

// Load reads a schedule from a file.
func Load(path string) (*Schedule, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("the schedule cannot be read: %w", err)
	}
	text, err := io.ReadAll(io.LimitReader(file, maxFileBytes+1))
	if err := errors.Join(err, file.Close()); err != nil {
		return nil, fmt.Errorf("the schedule cannot be read: %w", err)
	}
	if len(text) > maxFileBytes {
		return nil, fmt.Errorf("%s is no schedule, which has at most %d KiB", path, maxFileBytes>>10)
	}
	return Parse(string(text))
}

// Parse reads a schedule's text. A # begins a comment.
func Parse(text string) (*Schedule, error) {
	s := new(Schedule)
	for number, words := range Lines(text) {
		if err := s.add(words); err != nil {
			return nil, fmt.Errorf("line %d of the schedule: %.200w", number, err)
		}
	}
	return s, s.check()
}

// Lines yields the number and the words of each line that holds more than a comment.
func Lines(text string) func(yield func(int, []string) bool) {
	return func(yield func(int, []string) bool) {
		for i, line := range strings.Split(strings.TrimPrefix(text, "\ufeff"), "\n") {
			line, _, _ = strings.Cut(line, "#")
			if words := strings.Fields(line); len(words) > 0 && !yield(i+1, words) {
				return
			}
		}
	}
}

func (s *Schedule) add(words []string) error {
	if len(words) == 3 && words[0] == "phase" {
		span, err := time.ParseDuration(words[2])
		s.Phases = append(s.Phases, Phase{words[1], span})
		return err
	}
	if len(words) < 6 || len(words) > 7 || words[0] != "at" || words[2] != "for" {
		return errors.New(`it must be like "phase calm 30s", "at 5s for 20s cut A C" or "at 5s for 20s slow-disk v0 40"`)
	}
	f := Fault{Kind: Kind(words[4]), On: words[5]}
	var badAt, badFor, badAmount error
	f.At, badAt = time.ParseDuration(words[1])
	f.For, badFor = time.ParseDuration(words[3])
	amount, known := amounts[f.Kind]
	switch {
	case len(words) == 6 || !known:
	case f.Kind == Cut || f.Kind == Unheard || f.Kind == Muted:
		f.Peers = words[6]
	case amount.unit == "":
		return fmt.Errorf("%s takes no amount", f.Kind)
	default:
		f.Amount, badAmount = strconv.ParseFloat(words[6], 64)
	}
	s.Faults = append(s.Faults, f)
	return errors.Join(badAt, badFor, badAmount)
}
