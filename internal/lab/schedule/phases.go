package schedule

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// A named phase has at most one fault, which lasts until the phase ends.
type named struct {
	name    string
	seconds int
	fault   Fault
}

// DefaultBurst is the transactions a second of the phase "burst".
const DefaultBurst = 50_000

// Options adapt the named phases to an exam.
type Options struct {
	// Rate is the usual transactions a second of a ledger, and Burst those of the phase "burst".
	Rate, Burst float64
	// LeadIn is how long a phase runs before its fault. A fault also delays what was sent just before it.
	LeadIn time.Duration
}

func (o Options) catalogue() []named {
	return []named{
		{"calm", 30, Fault{}},
		{"cut", 30, Fault{Kind: Cut, On: "v0"}},
		{"return", 15, Fault{}},
		{"freeze", 30, Fault{Kind: Freeze, On: Minority}},
		{"thaw", 15, Fault{}},
		{"region-cut", 20, Fault{Kind: Cut, On: "C"}},
		{"region-return", 32, Fault{}},
		{"cable-cut", 30, Fault{Kind: Cut, On: "A", Peers: "C"}},
		{"links-cut", 30, Fault{Kind: CutLinks, On: All, Amount: 25}},
		{"unheard", 20, Fault{Kind: Unheard, On: "B"}},
		{"healed", 30, Fault{}},
		{"wrong-clocks", 30, Fault{Kind: Clock, On: Minority, Amount: -700}},
		{"rest", 10, Fault{}},
		{"burst", 20, Fault{Kind: Burst, On: "quill", Amount: o.Burst}},
		{"overload", 30, Fault{Kind: Burst, On: All, Amount: 3 * o.Rate}},
		{"other-work", 30, Fault{Kind: OtherWork, On: All, Amount: 6}},
		{"cpu-limit", 30, Fault{Kind: CPULimit, On: All, Amount: 1}},
		{"leaders-freeze", 8, Fault{Kind: FreezeLeaders, On: "quill", Amount: 3}},
		{"crash", 20, Fault{Kind: Kill, On: Minority}},
		{"power-cut", 20, Fault{Kind: PowerCut, On: Minority}},
		{"slow-disk", 20, Fault{Kind: SlowDisk, On: "v0", Amount: 40}},
		{"thin-link", 20, Fault{Kind: ThinLink, On: "v0", Amount: 20}},
		{"loss", 20, Fault{Kind: Loss, On: All, Amount: 1}},
	}
}

// Usual are the phases of an exam for which none are chosen.
var Usual = []string{"calm", "cut", "return", "freeze", "thaw", "region-cut", "region-return"}

// PhaseNames returns all that Named takes.
func PhaseNames() (names []string) {
	for _, p := range (Options{}).catalogue() {
		names = append(names, p.name)
	}
	return names
}

// Named returns a series of named phases, which may repeat. One like "calm:60s" has another length than usual.
func Named(phases []string, o Options) (*Schedule, error) {
	s := new(Schedule)
	for _, phase := range phases {
		name, length, hasLength := strings.Cut(phase, ":")
		i := slices.Index(PhaseNames(), name)
		if i < 0 {
			return nil, fmt.Errorf("there is no phase %.40q; the phases are %s", name, strings.Join(PhaseNames(), ", "))
		}
		p := o.catalogue()[i]
		span := time.Duration(p.seconds) * time.Second
		if hasLength {
			var err error
			if span, err = time.ParseDuration(length); err != nil {
				return nil, fmt.Errorf("%.40q must be like calm or calm:60s", phase)
			}
		}
		if fault := p.fault; fault.Kind != "" {
			fault.At, fault.For = s.Length()+o.LeadIn, span
			s.Faults, span = append(s.Faults, fault), span+o.LeadIn
		}
		s.Phases = append(s.Phases, Phase{name, span})
	}
	return s, s.check()
}
